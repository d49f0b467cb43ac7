package node

import (
	"path/filepath"
	"time"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/history"
)

// historySlices spreads each second's recording, so that no grant waits for all stations to be read.
const historySlices = 4

func newHistory(settings config.Controller) *history.Store {
	return history.New(filepath.Join(settings.Data, "history"), history.Limits{
		Age: time.Duration(settings.History.Days * float64(24*time.Hour)), Bytes: int64(settings.History.MaxGB * 1e9),
	})
}

// keepHistory records every station once in each second of the wall clock, until the node stops.
func (n *Node) keepHistory() {
	const slice = time.Second / historySlices
	for failing := false; ; {
		wall := n.Wall()
		next := wall.Truncate(slice).Add(slice)
		select {
		case <-n.life.Done():
			if err := n.History.Close(); err != nil {
				n.Log.Error("the last minute of history is lost", "error", err)
			}
			return
		case <-time.After(next.Sub(wall)):
		}
		n.Post(n.recordHistory)
		err := n.History.Save(next)
		if err != nil && !failing {
			n.Log.Error("history cannot be written, so this node's will have gaps", "error", err)
		}
		failing = err != nil || failing && next.Minute() != 0 // says so again each hour
	}
}

// recordHistory takes the stations whose slice of this second has come, and so any that an earlier call missed.
func (n *Node) recordHistory(now time.Duration, core *controller.Core) {
	wall := n.Wall()
	slice := uint32(wall.Nanosecond() / (1e9 / historySlices))
	for id, replica := range core.Stations() {
		if id%historySlices <= slice {
			n.History.Record(wall, core.Local(now), id, replica)
		}
	}
}
