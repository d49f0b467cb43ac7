package wire

import (
	"bytes"
	"errors"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
)

type message interface {
	Append(dst []byte, key *Key) []byte
	Open(datagram []byte, key *Key) error
}

var (
	testSecret = func() (secret Secret) {
		for i := range secret {
			secret[i] = byte(i)
		}
		return secret
	}()
	testKey  = testSecret.CameraKey(7, 300, 0)
	relayKey = testSecret.RelayKey(7)
)

const testBoot = 0x1122334455667788

// examples are the messages whose bytes docs/protocol.md gives.
func examples() map[string]message {
	const ms = time.Millisecond
	seq := lease.Seq{Generation: 0, Term: 3, Index: 1500}
	return map[string]message{
		"first-report": &Report{Boot: testBoot, Clock: 40 * ms, Starved: true, Demand: 8000},
		"challenge":    &Challenge{Boot: testBoot, Nonce: 0x0102030405060708},
		"report": &Report{
			Boot: testBoot, Clock: 5000 * ms, Echo: 0x0102030405060708, Newest: seq, Placement: 2, Demand: 8000,
			Incident: Incident{ID: 1, Age: 50 * ms, Remaining: 20 * time.Second},
			Samples:  []Sample{{Rate: 1200, Accuracy: 0.75, Age: 10 * ms}, {Rate: 400, Accuracy: -0.125, Age: 900 * ms}},
		},
		"grant": &Grant{
			Boot: testBoot, Seq: seq, Stamp: 5020 * ms, Ladder: lease.Ladder{4000, 3000, 2000, 1500, 1000, 500},
			Lives:  lease.Lives{349 * ms, 349 * ms, 349 * ms, 349 * ms, 999 * ms, 2998 * ms},
			Levels: lease.Ladder{500_000, 425_000, 350_000, 275_000, 200_000, 125_000}, Floors: 120_000,
			Request: 1, Heading: 6000,
		},
		"brake":   &Brake{Boot: testBoot, Seq: seq, Stamp: 5100 * ms, Limit: 300_000},
		"refusal": &Refusal{Boot: testBoot, Request: 1, Reason: ReasonNoLeader},
		"placement": &Placement{Boot: testBoot, Version: 2, Replicas: []netip.AddrPort{
			netip.MustParseAddrPort("192.0.2.1:7400"), netip.MustParseAddrPort("[2001:db8::2]:7400"),
		}},
	}
}

func blank(like message) message {
	return reflect.New(reflect.TypeOf(like).Elem()).Interface().(message)
}

func TestMessagesSurviveTheWire(t *testing.T) {
	for name, sent := range examples() {
		prefix := []byte("kept")
		got := blank(sent)
		if err := got.Open(bytes.TrimPrefix(sent.Append(prefix, &testKey), prefix), &testKey); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if !reflect.DeepEqual(got, sent) {
			t.Errorf("%s: got %+v, want %+v", name, got, sent)
		}
	}
}

func TestAnyChangeToADatagramVoidsIt(t *testing.T) {
	for name, sent := range examples() {
		datagram := sent.Append(nil, &testKey)
		for bit := range 8 * len(datagram) {
			changed := bytes.Clone(datagram)
			changed[bit/8] ^= 1 << (bit % 8)
			if blank(sent).Open(changed, &testKey) == nil || blank(sent).Open(datagram[:bit/8], &testKey) == nil {
				t.Fatalf("%s opened with bit %d flipped, or cut there", name, bit)
			}
		}
	}
}

func TestOnlyItsOwnKeyAndKindOpenAMessage(t *testing.T) {
	others := []Key{
		testSecret.CameraKey(7, 300, 1), testSecret.CameraKey(7, 301, 0), testSecret.CameraKey(8, 300, 0),
		Secret{1}.CameraKey(7, 300, 0), relayKey, testSecret.MeterKey(7),
	}
	for name, sent := range examples() {
		for _, other := range others {
			other.Station, other.Camera = testKey.Station, testKey.Camera
			if err := blank(sent).Open(sent.Append(nil, &other), &testKey); !errors.Is(err, ErrForged) {
				t.Errorf("%s sealed with another key: %v", name, err)
			}
		}
		for as, other := range examples() {
			if reflect.TypeOf(other) != reflect.TypeOf(sent) && blank(other).Open(sent.Append(nil, &testKey), &testKey) == nil {
				t.Errorf("%s opened as %s", name, as)
			}
		}
	}
}

func TestTimesRoundDown(t *testing.T) {
	for sent, want := range map[time.Duration]time.Duration{1999: 1000, -1: -1000, -1000: -1000} {
		var got Brake
		if err := got.Open((&Brake{Stamp: sent}).Append(nil, &testKey), &testKey); err != nil || got.Stamp != want {
			t.Errorf("%v became %v (%v), want %v", sent, got.Stamp, err, want)
		}
	}
}

func TestSealingAndOpeningDoNotAllocate(t *testing.T) {
	room := make([]byte, 0, MaxDatagram)
	for name, sent := range examples() {
		got := blank(sent)
		if n := testing.AllocsPerRun(10, func() { _ = got.Open(sent.Append(room, &testKey), &testKey) }); n != 0 {
			t.Errorf("%s: %v allocations", name, n)
		}
	}
}

func TestKeyAsText(t *testing.T) {
	text, _ := testKey.MarshalText()
	var got Key
	if err := got.UnmarshalText([]byte("\ufeff" + string(bytes.ToUpper(text)) + "\r\n")); err != nil || got != testKey {
		t.Errorf("%s came back as %v (%v)", text, got, err)
	}
	for _, bad := range []string{"", "7-300", string(text[:len(text)-2]), string(text) + "00", "x" + string(text)} {
		if got.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q was taken for a key", bad)
		}
	}
}

func TestBundlesCarryEveryItemUnchanged(t *testing.T) {
	var sent, got []Item
	var writer BundleWriter
	bundles := 0
	flush := func() {
		bundles++
		var reader BundleReader
		bundle := writer.Seal(&relayKey)
		if reader.Open(KindGathered, bundle, &relayKey) == nil {
			t.Fatal("a bundle opened as one going the other way")
		}
		if err := reader.Open(KindFanOut, bundle, &relayKey); err != nil {
			t.Fatal(err)
		}
		for item, ok := reader.Next(); ok; item, ok = reader.Next() {
			got = append(got, Item{item.Addr, item.Held, bytes.Clone(item.Datagram)})
		}
	}
	for camera := range uint32(400) {
		key, kind := testSecret.CameraKey(7, camera, 0), "grant"
		if camera%50 == 0 {
			kind = "challenge"
		}
		item := Item{netip.AddrPortFrom(netip.MustParseAddr("10.0.0.1"), uint16(camera)), 0, examples()[kind].Append(nil, &key)}
		sent = append(sent, item)
		for !writer.Add(KindFanOut, &relayKey, item) {
			flush()
		}
	}
	flush()
	if !reflect.DeepEqual(got, sent) {
		t.Error("the items changed on the way")
	}
	if bundles > 18 {
		t.Errorf("400 cameras took %d bundles, so shared bytes were repeated", bundles)
	}
}

// FuzzOpen seals what it is given, since a fuzzer would never get past the tag, and tries it unsealed too.
func FuzzOpen(f *testing.F) {
	var writer BundleWriter
	for _, example := range examples() {
		datagram := example.Append(nil, &testKey)
		f.Add(datagram)
		writer.Add(KindFanOut, &testKey, Item{Datagram: datagram})
	}
	f.Add(writer.Seal(&testKey))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if _, err := Peek(datagram); err != nil {
			return
		}
		datagram = testKey.seal(bytes.Clone(datagram), 0)
		for name, example := range examples() {
			first, second := blank(example), blank(example)
			if first.Open(datagram, &testKey) != nil {
				continue
			}
			if err := second.Open(first.Append(nil, &testKey), &testKey); err != nil || !reflect.DeepEqual(first, second) {
				t.Errorf("%s %+v came back as %+v (%v)", name, first, second, err)
			}
		}
		var reader BundleReader
		_ = reader.Open(KindFanOut, datagram, &testKey)
		for item, ok := reader.Next(); ok; item, ok = reader.Next() {
			if len(item.Datagram) > MaxItem {
				t.Errorf("an item of %d bytes", len(item.Datagram))
			}
		}
	})
}

func BenchmarkSealGrant(b *testing.B) {
	grant, room := examples()["grant"], make([]byte, 0, MaxDatagram)
	for b.Loop() {
		grant.Append(room, &testKey)
	}
}
