package history_test

import (
	"testing"
	"time"

	"example.com/tidegate/internal/history"
)

func TestParseSpan(t *testing.T) {
	now := time.Date(2027, 1, 5, 12, 0, 0, 0, time.FixedZone("", 3600))
	for text, want := range map[string]string{
		"9:42":                 "05 08:42:00 to 05 08:42:59",
		"18:42":                "04 17:42:00 to 04 17:42:59",
		"11:59:10":             "05 10:59:10 to 05 10:59:10",
		" 2027-01-02 18:42":    "02 17:42:00 to 02 17:42:59",
		"2027-01-02":           "01 23:00:00 to 02 22:59:59",
		"2027-01-02t18:42:10z": "02 18:42:10 to 02 18:42:10",
		"01/02/2027 18:42":     "",
	} {
		got := ""
		if first, last, err := history.ParseSpan(text, now); err == nil {
			got = first.UTC().Format("02 15:04:05 to ") + last.UTC().Format("02 15:04:05")
		}
		if got != want {
			t.Errorf("%q is %q, want %q", text, got, want)
		}
	}
}
