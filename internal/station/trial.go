package station

import (
	"os"
	"strconv"
	"strings"
	"time"
)

// The environment overrides the epoch and the ladder, so that their designs can be compared.
func init() {
	if ms, err := strconv.Atoi(os.Getenv("TRIAL_EPOCH")); err == nil {
		Epoch = time.Duration(ms) * time.Millisecond
		leaderSilence = Epoch + 30*time.Millisecond
	}
	for rung, field := range strings.Fields(os.Getenv("TRIAL_LIVES")) {
		ms, _ := strconv.Atoi(field)
		rungLives[rung] = time.Duration(ms) * time.Millisecond
	}
	for rung, field := range strings.Fields(os.Getenv("TRIAL_SHARES")) {
		rungShares[rung], _ = strconv.ParseFloat(field, 64)
	}
}
