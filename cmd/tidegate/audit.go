package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"example.com/tidegate/internal/console"
	"example.com/tidegate/internal/directory"
)

func init() {
	register("audit", "Operate", "List incidents and changes, and who acted.", new(auditCommand))
}

type auditCommand struct {
	Last  time.Duration `help:"Only those of the last hours or minutes, such as 12h."`
	Limit int           `help:"At most this many, the latest." default:"100"`
	clientFlags
}

func (c *auditCommand) Run(ctx context.Context) error {
	path := fmt.Sprint("/v1/audit?limit=", c.Limit)
	if c.Last > 0 {
		path += "&since=" + time.Now().Add(-c.Last).UTC().Format(time.RFC3339)
	}
	var records []directory.Record
	if err := c.call(ctx, http.MethodGet, path, nil, &records); err != nil {
		return err
	}
	return c.print(records, func(w io.Writer) { console.Audit(w, records) })
}
