package replica

import (
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func storedLog(t testing.TB) [][]byte {
	logs := running(t, 3, 1).node(2).disk.Load()
	return logs[1]
}

func TestLogReaderNoticesDamage(t *testing.T) {
	records := storedLog(t)
	if _, err := readLog(records); err != nil {
		t.Fatal(err)
	}
	for i := range len(records) - 1 {
		missing := slices.Delete(slices.Clone(records), i, i+1)
		flipped := slices.Clone(records)
		flipped[i] = slices.Clone(records[i])
		flipped[i][len(flipped[i])-1] ^= 1
		for _, damaged := range [][][]byte{missing, flipped} {
			if _, err := readLog(damaged); !errors.Is(err, errDamaged) {
				t.Fatalf("record %d: %v", i, err)
			}
		}
	}
}

// FuzzLogReader seals its input, so that it gets past the checksum. Raft must accept whatever the reader does.
func FuzzLogReader(f *testing.F) {
	records := storedLog(f)
	first, _ := unseal(records[0])
	second, _ := unseal(records[1])
	f.Add(first, second)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		stored, err := readLog([][]byte{seal(first), seal(second)})
		if err != nil {
			return
		}
		if log := stored.log; log.applied > log.commit || !log.holds(log.commit) {
			t.Fatalf("accepted %+v", log)
		}
		stored.log.commit = stored.log.applied // entries' contents are the machine's business
		stored.snapshot = make([]byte, 8)
		if err := newCluster(t, 1, 1, 0).node(1).host.open(1, stored.member).resume(stored); err != nil {
			t.Fatal(err)
		}
	})
}

func FuzzFrame(f *testing.F) {
	frame := make([]byte, headerSize)
	header{flags: flagHears, life: 1, echo: 2}.put(frame)
	frame = item{group: 1, standing: &standing{Member: 5, Voters: []uint64{5, 6}}}.append(frame)
	f.Add(item{group: 1, message: &pb.Message{Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{Data: []byte("x")}}}}.append(frame))
	f.Fuzz(func(t *testing.T, frame []byte) {
		said, items, err := parseFrame(frame, nil)
		if err != nil {
			return
		}
		again := make([]byte, headerSize)
		said.put(again)
		for _, it := range items {
			again = it.append(again)
		}
		if _, parsed, err := parseFrame(again, nil); err != nil || len(parsed) != len(items) {
			t.Fatalf("%d items came back as %d: %v", len(items), len(parsed), err)
		}
	})
}
