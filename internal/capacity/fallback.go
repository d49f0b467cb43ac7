package capacity

import (
	"time"
)

const (
	// fallbackRound is the least time over which the delays of cameras' reports are averaged.
	fallbackRound = 20 * time.Millisecond
	// transitGain is the share of its error by which each report corrects its camera's offset, which follows drift.
	transitGain = 16
	// longestRoundTrip is taken for the round trip until a shorter one is seen.
	longestRoundTrip = 100 * time.Millisecond
	// lanRoundTrip is more than a round trip takes within a station.
	lanRoundTrip = 1500 * time.Microsecond
)

// fallback stands in for a silent meter. It makes up readings for a Tracker of its own: cameras' reports wait in the
// same queue as the video, and what arrives is what cameras were allowed, stretched as that wait grows.
// Its rates are allowances.
type fallback struct {
	tracker *Tracker // nil while the meter reports
	report  Report
	ceiling ceiling

	capacity   float64       // as last known from elsewhere; 0 if never
	metered    bool          // from a meter
	meterQueue time.Duration // as last reported
	base       time.Duration // the delay of reports when no queue stands
	roundTrip  time.Duration // the shortest seen

	delay     time.Duration // of the last round, plus an unknown offset
	sum       time.Duration // of this round's differences from that
	count     int
	roundFrom time.Duration
	sentUntil time.Duration // the time of the last round, less its delay
	allowed   [32]allowance // by round
	rounds    int
}

// Transit places one boot of a camera's clock on the scale of delay that all its station's reports share.
// The zero Transit is not placed yet.
type Transit struct {
	offset time.Duration
	strays int8 // reports in a row that did not fit
	placed bool

	complainedIn time.Duration // the start of the last count of lost video that includes the camera
}

type allowance struct {
	from time.Duration
	rate float64
}

// yield takes the meter's word, and stands down.
func (f *fallback) yield(capacity float64, queue time.Duration) {
	f.tracker, f.capacity, f.metered, f.meterQueue = nil, capacity, true, queue
	f.ceiling = ceiling{}
}

// sample takes a report's apparent delay, and returns the mean delay if that ends a round.
func (f *fallback) sample(now time.Duration, camera *Transit, apparent time.Duration) (mean time.Duration, ended bool) {
	if !camera.placed {
		*camera = Transit{placed: true, offset: apparent - f.delay}
	}
	// A queue moves no faster than time passes. A report that says otherwise was held up on its own.
	reach := now - f.roundFrom + fallbackRound
	change := apparent - camera.offset - f.delay
	if change.Abs() > 2*reach {
		if camera.strays++; camera.strays > 2 {
			camera.placed = false
		}
		return 0, false
	}
	camera.offset, camera.strays = camera.offset+change/transitGain, 0
	f.sum += change
	if f.count++; now-f.roundFrom < fallbackRound {
		return 0, false
	}
	f.delay += f.sum / time.Duration(f.count)
	f.sum, f.count, f.roundFrom = 0, 0, now
	return f.delay, true
}

// watch learns from a round while the meter reports.
func (f *fallback) watch(delay time.Duration) { f.base += (delay - f.meterQueue - f.base) / 8 }

// track steers by a round while the meter is silent.
func (f *fallback) track(now, delay time.Duration, allowed float64) {
	if f.tracker == nil {
		f.tracker, f.sentUntil, f.rounds = NewTracker(0), now-delay, 0
		f.tracker.inherit(f.capacity, f.base)
		f.report = Report{Capacity: toRate(f.capacity), Want: toRate(f.capacity)}
	}
	f.allowed[f.rounds%len(f.allowed)] = allowance{now, allowed}
	f.rounds++
	sentAt := now - delay
	bytes := f.allowedAt(now-(delay-f.base)-f.roundTrip) * (sentAt - f.sentUntil).Seconds() * 1000 / 8
	f.sentUntil = sentAt
	if report, _ := f.tracker.Read(now, Reading{Packets: 1, Bytes: int(bytes), Last: now, Delay: delay}); report.Want > 0 {
		f.report, f.base = report, delay-report.Queue
	}
}

func (f *fallback) allowedAt(t time.Duration) (rate float64) {
	for round := f.rounds - 1; round >= max(f.rounds-len(f.allowed), 0); round-- {
		a := f.allowed[round%len(f.allowed)]
		if rate = a.rate; a.from <= t {
			break
		}
	}
	return rate
}

// advise returns the capacity and the rate to send at. Reports on site cannot show a full link, so they
// never justify more than a meter found.
func (f *fallback) advise(now time.Duration) (capacity, want float64) {
	capacity, want = f.capacity, f.capacity
	onSite, climb := f.roundTrip < lanRoundTrip, blindClimb
	if f.tracker != nil {
		capacity, want = float64(f.report.Capacity), float64(f.report.Want)
		if !onSite {
			climb = guardedClimb
		}
	}
	most := f.ceiling.at(now, climb)
	if f.metered && onSite {
		const margin = 0.99
		most = min(most, margin*f.capacity)
	}
	return min(capacity, most), min(want, most)
}
