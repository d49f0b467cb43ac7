package console

import (
	"cmp"
	"fmt"
	"io"

	"example.com/tidegate/internal/api"
)

var recoveryOutcomes = map[string]string{
	"healthy":    "works, and was left alone",
	"recovered":  "recovered",
	"no_replica": "none of its nodes answers: replace them with tidegate node add --replaces, then recover it again",
	"failed":     "has no leader yet: see tidegate status",
}

// Recoveries shows what became of each group.
func Recoveries(w io.Writer, results []api.Recovery) {
	table(w, "GROUP\tLEADER\tOUTCOME", func(w io.Writer) {
		for _, r := range results {
			fmt.Fprintf(w, "%s\t%s\t%s\n", cmp.Or(r.Station, "(directory)"), cmp.Or(r.Leader, "none"), recoveryOutcomes[r.Outcome])
		}
	})
}
