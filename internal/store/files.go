package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// keySize is that of a group's id followed by a record's number.
	keySize = 4 + 8
	// reserve is the free space below which writes fail. Pebble itself would end the process on a full disk.
	reserve = 64 << 20
	// damagedSuffix names the place beside the store to which a damaged one is moved.
	damagedSuffix = ".damaged"
	// damageMark is a file that says, for the next start, that a compaction has found damage.
	damageMark = "DAMAGED"
)

var errDamaged = errors.New("the log store is damaged; restart the node, which then sets it aside and rejoins")

// Files keeps logs in a directory.
type Files struct {
	fs      vfs.FS
	dir     string
	lock    io.Closer
	db      *pebble.DB
	next    uint64 // above the number of every stored record
	damaged atomic.Bool
}

// Open opens the store in dir, creating it if need be, and reads all of it. A damaged store is moved aside, in place
// of any earlier one, and an empty one is made: the node's peers have the data.
func Open(dir string, log *slog.Logger) (*Files, Logs, error) { return openOn(vfs.Default, dir, log) }

func openOn(fs vfs.FS, dir string, log *slog.Logger) (*Files, Logs, error) {
	if err := fs.MkdirAll(fs.PathDir(dir), 0o700); err != nil {
		return nil, nil, err
	}
	// This lock stands beside the store, so that one which is in use is never moved.
	lock, err := fs.Lock(dir + ".lock")
	if err != nil {
		return nil, nil, fmt.Errorf("lock %s, which another controller may be using: %w", dir, err)
	}
	f := &Files{fs: fs, dir: dir, lock: lock}
	logs, err := f.open(log)
	if isDamage(err) {
		log.Error("the log store is damaged, so the node starts with an empty one", "error", err, "moved_to", dir+damagedSuffix)
		if err = errors.Join(fs.RemoveAll(dir+damagedSuffix), fs.Rename(dir, dir+damagedSuffix)); err == nil {
			f = &Files{fs: fs, dir: dir, lock: lock}
			logs, err = f.open(log)
		}
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open the log store in %s: %w", dir, err), lock.Close())
	}
	return f, logs, nil
}

// isDamage tells what is wrong with the stored bytes from what the system refuses, such as a permission or
// space. Pebble marks only some damage as such.
func isDamage(err error) bool {
	_, refused := errors.AsType[syscall.Errno](err)
	return err != nil && (!refused || errors.Is(err, syscall.ENOENT))
}

func (f *Files) open(log *slog.Logger) (_ Logs, err error) {
	if _, err := f.fs.Stat(f.fs.PathJoin(f.dir, damageMark)); err == nil {
		return nil, errDamaged
	}
	f.db, err = pebble.Open(f.dir, &pebble.Options{FS: f.fs, Logger: pebbleLogger{log},
		EventListener: &pebble.EventListener{DataCorruption: f.markDamaged}})
	if err != nil {
		return nil, err
	}
	logs, err := f.load()
	if err != nil {
		return nil, errors.Join(err, f.db.Close())
	}
	return logs, nil
}

func (f *Files) markDamaged(pebble.DataCorruptionInfo) {
	f.damaged.Store(true)
	if mark, err := f.fs.Create(f.fs.PathJoin(f.dir, damageMark), vfs.WriteCategoryUnspecified); err == nil {
		_ = mark.Close() // without the mark, the damage is found again
	}
}

func (f *Files) load() (Logs, error) {
	iter, err := f.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	logs := Logs{}
	for iter.First(); iter.Valid(); iter.Next() {
		group := binary.BigEndian.Uint32(iter.Key())
		logs[group] = append(logs[group], slices.Clone(iter.Value()))
		f.next = max(f.next, binary.BigEndian.Uint64(iter.Key()[4:])+1)
	}
	return logs, iter.Close()
}

// Write stores all of the batch or none of it, and returns once it is synced. One goroutine calls it at a time.
func (f *Files) Write(batch []Record) (err error) {
	if f.damaged.Load() {
		return errDamaged
	}
	if usage, err := f.fs.GetDiskUsage(f.dir); err == nil && usage.AvailBytes < reserve {
		return fmt.Errorf("%w: %s has less than %d MiB free", syscall.ENOSPC, f.dir, reserve>>20)
	}
	b := f.db.NewBatch()
	for _, record := range batch {
		if record.Reset {
			err = errors.Join(err, b.DeleteRange(key(record.Group, 0), key(record.Group, math.MaxUint64), nil))
		}
		if record.Data != nil {
			err = errors.Join(err, b.Set(key(record.Group, f.next), record.Data, nil))
			f.next++
		}
	}
	if err == nil {
		err = b.Commit(pebble.Sync)
	}
	return errors.Join(err, b.Close())
}

// Close releases the directory.
func (f *Files) Close() error { return errors.Join(f.db.Close(), f.lock.Close()) }

func key(group uint32, number uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(make([]byte, 0, keySize), group), number)
}

type pebbleLogger struct{ log *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }

func (pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
