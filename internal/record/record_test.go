package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const ms = time.Millisecond

// samples has every kind of record but Packets and End, with times counted from origin.
func samples(origin time.Duration) []Record {
	seq := Seq{Generation: 1, Term: 1 << 63, Index: 7}
	rates := [Rungs]int32{8000, 4000, 2000, 900, 400, 300}
	lives := [Rungs]time.Duration{350 * ms, 350 * ms, 350 * ms, time.Second, time.Second, 3 * time.Second}
	expiries := lives
	for i := range expiries {
		expiries[i] += origin
	}
	shares := []Share{{Camera: 1, Rates: rates}, {Camera: 9, Request: 4}}
	return []Record{
		&Power{At: origin + 1, Camera: 1, On: true},
		&Mute{At: origin + 2, Camera: 1, Muted: true},
		&Freeze{At: origin + 2, Camera: 1, Frozen: true},
		&Grant{At: origin + 3, Camera: 1, Seq: seq, Rates: rates, Expiries: expiries, Applied: true, Request: 4, Heading: 8000},
		&Grant{At: origin + 2, Camera: 70000, Expiries: expiries},
		&Brake{At: origin + 4, Camera: 1, Limit: 90000, Pause: true},
		&Request{At: origin + 5, Camera: 9, ID: 4},
		&Answer{At: origin + 6, Camera: 9, ID: 4, Outcome: Refused, Reason: NoLeader},
		&Path{At: origin + 7, RoundTrip: 20 * ms, LostPermille: 1},
		&Takeover{At: origin + 8, Clock: time.Hour, Estimate: 5, Max: 6, Shares: shares, Holds: []Hold{{1, 900, time.Minute}}},
		&Entry{Stamp: origin + 9, Seq: seq, Clock: time.Hour, Estimate: 5, Committed: 6, Max: 7, Lives: lives, Shares: shares},
		&Entry{Stamp: origin + 10, Shares: shares[1:]},
		&Node{At: origin + 11, Name: "n1", Running: true, CutFromCameras: true, SyncDelay: ms, LostDisk: true},
		&Replicas{At: origin + 12, Placed: []string{"n1", "n4"}, Voters: []string{"n1"}},
	}
}

type buffer struct{ bytes.Buffer }

func (*buffer) Close() error { return nil }

// sampleLog writes each sample in a block of its own.
func sampleLog(tb testing.TB, origin time.Duration) []byte {
	var out buffer
	w := NewWriter(&out)
	for _, r := range samples(origin) {
		w.Write(r)
		if err := w.Flush(); err != nil {
			tb.Fatal(err)
		}
	}
	return out.Bytes()
}

// readSamples returns how many records a log yields, and fails the test if they are not the samples.
func readSamples(t *testing.T, log []byte, origin time.Duration) (int, error) {
	t.Helper()
	reader, want := NewReader(bytes.NewReader(log), origin), samples(0)
	for count := 0; ; count++ {
		got, err := reader.Next()
		if err != nil {
			return count, err
		}
		if !reflect.DeepEqual(got, want[count]) {
			t.Fatalf("record %d is %+v, want %+v", count, got, want[count])
		}
	}
}

func TestRecordsComeBackOnTheRunsClock(t *testing.T) {
	count, err := readSamples(t, sampleLog(t, 400*time.Hour), 400*time.Hour)
	if count != len(samples(0)) || !errors.Is(err, io.EOF) {
		t.Fatalf("read %d records, then %v", count, err)
	}
}

func TestATornTailLosesOnlyItsBlock(t *testing.T) {
	log := sampleLog(t, 0)
	for size := range log {
		if _, err := readSamples(t, log[:size], 0); !errors.Is(err, io.EOF) {
			t.Fatalf("cut to %d bytes: %v", size, err)
		}
	}
	if count, _ := readSamples(t, log[:len(log)-1], 0); count != len(samples(0))-1 {
		t.Fatalf("read %d records", count)
	}
}

func TestAFlippedBitNeverYieldsAWrongRecord(t *testing.T) {
	log := sampleLog(t, 0)
	for bit := range 8 * len(log) {
		damaged := slices.Clone(log)
		damaged[bit/8] ^= 1 << (bit % 8)
		if count, _ := readSamples(t, damaged, 0); count == len(samples(0)) {
			t.Fatalf("bit %d went unnoticed", bit)
		}
	}
}

func TestPacketsComeBackExactly(t *testing.T) {
	var out buffer
	random, w := rand.New(rand.NewPCG(1, 1)), NewWriter(&out)
	want, got := map[uint32][]Packet{}, map[uint32][]Packet{}
	for at := time.Duration(0); at < 5*time.Second; at += time.Duration(random.IntN(200_000)) {
		camera, size := 1+random.Uint32N(40), 100+random.IntN(1101)
		w.Packet(at, camera, size)
		want[camera] = append(want[camera], Packet{at, int32(size)})
	}
	if err := w.Close(5 * time.Second); err != nil {
		t.Fatal(err)
	}
	reader, previous := NewReader(&out, 0), time.Duration(0)
	for r, err := reader.Next(); err == nil; r, err = reader.Next() {
		if packets, ok := r.(*Packets); ok {
			for _, burst := range packets.Cameras {
				if slices.ContainsFunc(burst.Packets, func(p Packet) bool { return p.At < previous || p.At > packets.At }) {
					t.Fatalf("camera %d has a packet outside %s to %s", burst.Camera, previous, packets.At)
				}
				got[burst.Camera] = append(got[burst.Camera], burst.Packets...)
			}
			previous = packets.At
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatal("the packets differ")
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestExportMergesMachinesAndRestarts(t *testing.T) {
	store := Folder(t.TempDir())
	near, far := Machine{store, "near"}, Machine{store, "far"}
	cameras, first, second := must(near.Cameras(1)), must(far.Ledger(1, "n1")), must(far.Ledger(1, "n1"))
	cameras.Write(&Power{At: time.Hour + 2*ms, Camera: 1, On: true})
	first.Write(&Entry{Stamp: time.Minute + 1*ms})
	second.Write(&Takeover{At: time.Minute + 3*ms})
	err := errors.Join(WriteManifest(store, Manifest{Stations: []Station{{ID: 1, Name: "harbour"}}}),
		near.WriteClock(Clock{Origin: time.Hour, Error: ms}), far.WriteClock(Clock{Origin: time.Minute, Error: 2 * ms}),
		cameras.Close(time.Hour+4*ms), first.Flush(), second.Flush())
	if err != nil {
		t.Fatal(err)
	}
	run := must(Open(store))
	if run.ClockError() != 3*ms {
		t.Errorf("the clock error is %s", run.ClockError())
	}
	var out bytes.Buffer
	if err := run.Export(&out, "harbour"); err != nil {
		t.Fatal(err)
	}
	var got []string
	for text := range bytes.Lines(out.Bytes()) {
		var line struct {
			Type   string
			Record struct {
				At time.Duration `json:"at_ns"`
			}
		}
		if err := json.Unmarshal(text, &line); err != nil {
			t.Fatal(err)
		}
		got = append(got, line.Type+" "+line.Record.At.String())
	}
	if want := []string{"run 0s", "entry 1ms", "power 2ms", "takeover 3ms", "end 4ms"}; !slices.Equal(got, want) {
		t.Errorf("exported %q, want %q", got, want)
	}
	if err := run.Export(&out, "harbor"); err == nil || !strings.Contains(err.Error(), `"harbour"`) {
		t.Errorf("an unknown station gave %v", err)
	}
}

// FuzzReader takes its input both as a whole file and, to get past the checksum, as the contents of a block.
func FuzzReader(f *testing.F) {
	f.Add(sampleLog(f, 0))
	w := NewWriter(new(buffer))
	for _, r := range append(samples(0), &Packets{Cameras: []Burst{{1, []Packet{{1, 1200}, {5, 80}}}}}) {
		w.Write(r)
	}
	f.Add(w.codec.buf)
	f.Fuzz(func(t *testing.T, data []byte) {
		var framed buffer
		w := NewWriter(&framed)
		w.codec.buf = slices.Clone(data)
		w.writeBlock()
		for _, log := range [][]byte{data, framed.Bytes()} {
			reader := NewReader(bytes.NewReader(log), 0)
			for r, err := reader.Next(); err == nil; r, err = reader.Next() {
				var out buffer
				w := NewWriter(&out)
				w.Write(r)
				w.writeBlock()
				again, err := NewReader(&out, 0).Next()
				if err != nil || again.kind() != r.kind() || again.Time() != r.Time() {
					t.Fatalf("%+v came back as %+v, %v", r, again, err)
				}
			}
		}
	})
}
