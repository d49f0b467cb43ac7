package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var quiet = slog.New(slog.DiscardHandler)

func mustOpen(t *testing.T, fs vfs.FS, dir string) (*Files, Logs) {
	t.Helper()
	disk, logs, err := openOn(fs, dir, quiet)
	if err != nil {
		t.Fatal(err)
	}
	return disk, logs
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal(a, b Logs) bool {
	return maps.EqualFunc(a, b, func(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) })
}

// fill writes the same random batches to both.
func fill(t *testing.T, random *rand.Rand, disk *Files, model *Memory) {
	for range 30 {
		var batch []Record
		for range 1 + random.IntN(4) {
			record := Record{Group: random.Uint32N(5) - 1, Reset: random.IntN(8) == 0}
			if !record.Reset || random.IntN(3) > 0 {
				record.Data = fmt.Append(nil, random.Uint64())
			}
			batch = append(batch, record)
		}
		must(t, errors.Join(disk.Write(batch), model.Write(batch)))
	}
}

func TestPowerLossKeepsEveryWrite(t *testing.T) {
	fs, model, random := vfs.NewCrashableMem(), &Memory{}, rand.New(rand.NewPCG(1, 1))
	for round := range 10 {
		disk, logs := mustOpen(t, fs, "log")
		if !equal(logs, model.Load()) {
			t.Fatalf("round %d: read %v, want %v", round, logs, model.Load())
		}
		fill(t, random, disk, model)
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		must(t, disk.Close())
	}
}

func TestDamageToAnyFileLeavesAWorkingStore(t *testing.T) {
	original, random := filepath.Join(t.TempDir(), "log"), rand.New(rand.NewPCG(2, 2))
	for range 2 { // the second start turns the first one's write-ahead log into a table
		disk, _ := mustOpen(t, vfs.Default, original)
		fill(t, random, disk, &Memory{})
		must(t, disk.Close())
	}
	harms := map[string]func(data []byte) []byte{
		"emptied": func([]byte) []byte { return nil },
		"halved":  func(data []byte) []byte { return data[:len(data)/2] },
		"noise":   func(data []byte) []byte { return bytes.Repeat([]byte{0xa5}, len(data)) },
		"flipped": func(data []byte) []byte {
			return append(data[:len(data)/3], append([]byte{0xff}, data[len(data)/3:]...)...)
		},
		"deleted": nil,
	}
	files, err := os.ReadDir(original)
	must(t, err)
	for _, file := range files {
		for name, harm := range harms {
			t.Run(file.Name()+" "+name, func(t *testing.T) {
				dir := filepath.Join(t.TempDir(), "log")
				must(t, os.CopyFS(dir, os.DirFS(original)))
				path := filepath.Join(dir, file.Name())
				data, err := os.ReadFile(path)
				must(t, errors.Join(err, os.Remove(path)))
				if harm != nil {
					must(t, os.WriteFile(path, harm(data), 0o600))
				}
				disk, _ := mustOpen(t, vfs.Default, dir)
				must(t, errors.Join(disk.Write([]Record{{Group: 9, Data: []byte("after")}}), disk.Close()))
				disk, logs := mustOpen(t, vfs.Default, dir)
				if must(t, disk.Close()); len(logs[9]) != 1 {
					t.Fatalf("read %q", logs[9])
				}
			})
		}
	}
}

func TestDamageFoundWhileRunningFailsWritesUntilARestart(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "log")
	disk, _ := mustOpen(t, vfs.Default, dir)
	batch := []Record{{Data: []byte("x")}}
	must(t, disk.Write(batch))
	disk.markDamaged(pebble.DataCorruptionInfo{})
	if err := disk.Write(batch); !errors.Is(err, errDamaged) {
		t.Fatalf("got %v", err)
	}
	must(t, disk.Close())
	disk, logs := mustOpen(t, vfs.Default, dir)
	_, err := os.Stat(dir + damagedSuffix)
	if must(t, errors.Join(err, disk.Write(batch), disk.Close())); len(logs) > 0 {
		t.Fatalf("read %v", logs)
	}
}

func TestStoreInUseIsNotTakenForDamaged(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "log")
	disk, _ := mustOpen(t, vfs.Default, dir)
	defer disk.Close()
	if _, _, err := Open(dir, quiet); err == nil {
		t.Fatal("it was opened twice")
	}
	if _, err := os.Stat(dir + damagedSuffix); err == nil {
		t.Fatal("it was moved aside")
	}
}

type crampedFS struct {
	vfs.FS
	free uint64
}

func (c *crampedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: c.free}, nil
}

func TestNearlyFullDiskFailsWritesUntilThereIsRoom(t *testing.T) {
	fs := &crampedFS{FS: vfs.NewMem(), free: reserve - 1}
	disk, _ := mustOpen(t, fs, "log")
	defer disk.Close()
	batch := []Record{{Data: []byte("x")}}
	if err := disk.Write(batch); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("got %v", err)
	}
	fs.free = reserve
	must(t, disk.Write(batch))
}
