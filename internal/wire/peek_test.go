package wire_test

import (
	"testing"

	"example.com/tidegate/internal/wire"
)

func TestPlacementIsPeekedWhateverFollowsIt(t *testing.T) {
	key := new(wire.Secret).CameraKey(1, 1, 0)
	for _, report := range []wire.Report{{Boot: 1, Placement: 1 << 40}, {Boot: 1, Placement: 7, VideoLost: true}} {
		if got := wire.PeekPlacement(report.Append(nil, &key), new(wire.Report)); got != report.Placement {
			t.Errorf("%+v: got %d", report, got)
		}
	}
}
