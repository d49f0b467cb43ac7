package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/console"
	"example.com/tidegate/internal/history"
)

func init() {
	register("history", "Operate", "Say what rate a camera had, and why.", new(historyCommand))
}

type historyCommand struct {
	cameraFlags
	At  string `help:"The day, minute or second to show, or the first of them, in local time. The default is the last minute." placeholder:"18:42" aliases:"from"`
	To  string `help:"The last one to show." placeholder:"18:50"`
	CSV bool   `help:"Print one CSV row for each second."`
	clientFlags
}

func (c *historyCommand) Run(ctx context.Context) error {
	if c.CSV && c.JSON {
		return errors.New("choose one of --csv and --json")
	}
	from, to, err := c.span(time.Now())
	if err != nil {
		return err
	}
	var answer api.History
	query := url.Values{"station": {c.Station}, "camera": {c.Camera}, "from": {from.Format(time.RFC3339)}, "to": {to.Format(time.RFC3339)}}
	if err := c.call(ctx, http.MethodGet, "/v1/history?"+query.Encode(), nil, &answer); err != nil {
		return err
	}
	if c.CSV {
		return console.HistoryCSV(os.Stdout, answer)
	}
	return c.print(answer, func(w io.Writer) { console.History(w, answer) })
}

func (c *historyCommand) span(now time.Time) (from, to time.Time, err error) {
	if c.At == "" && c.To != "" {
		return from, to, errors.New("--to needs --from")
	}
	from, to = now.Add(-time.Minute), now.Add(-time.Second)
	if c.At != "" {
		from, to, err = history.ParseSpan(c.At, now)
	}
	if err == nil && c.To != "" {
		_, to, err = history.ParseSpan(c.To, from.AddDate(0, 0, 1).Add(-time.Second)) // the first such time after from
	}
	return from, to, err
}
