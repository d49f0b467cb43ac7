package torture

import (
	"context"
	"fmt"
	"log/slog"
	"time"
)

// timedHandler stamps a node's log lines with the trial's time, in place of the wall clock's.
type timedHandler struct {
	slog.Handler
	game *game
}

func (h timedHandler) Handle(ctx context.Context, r slog.Record) error {
	r.Time = time.Time{}
	if h.game.World != nil {
		r.Message = fmt.Sprintf("%.6f %s", h.game.Now().Seconds(), r.Message)
	}
	return h.Handler.Handle(ctx, r)
}

func (h timedHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return timedHandler{h.Handler.WithAttrs(attrs), h.game}
}

func (h timedHandler) WithGroup(name string) slog.Handler {
	return timedHandler{h.Handler.WithGroup(name), h.game}
}
