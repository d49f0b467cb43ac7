package check

import (
	"time"

	"example.com/tidegate/internal/record"
)

// What a camera may send beyond its rate.
const (
	burstBytes = 1200
	burstTime  = 10 * time.Millisecond
)

// microbitsPerByte converts to the unit in which kbit/s times nanoseconds is exact.
const microbitsPerByte = 8_000_000

// cameraJudge checks `rate` and `sequence`, from the camera log and the link log.
type cameraJudge struct {
	*verdicts
	cameras map[uint32]*camera
	applied int64
}

type camera struct {
	applied  record.Seq // the newest ever, across boots
	received record.Seq // the newest of this boot
	bucket   bucket
}

func newCameraJudge(v *verdicts) *cameraJudge {
	return &cameraJudge{verdicts: v, cameras: map[uint32]*camera{}}
}

func (j *cameraJudge) camera(id uint32) *camera {
	c := j.cameras[id]
	if c == nil {
		c = new(camera)
		j.cameras[id] = c
	}
	return c
}

func (j *cameraJudge) power(r *record.Power) {
	c := j.camera(r.Camera)
	c.received = record.Seq{}
	c.bucket.changes = append(c.bucket.changes, allowance{from: r.At})
}

// grant binds a camera to the newest grant that reached it, whether or not it admits to having applied it.
func (j *cameraJudge) grant(r *record.Grant) {
	c := j.camera(r.Camera)
	j.sequence.checked++
	if r.Applied {
		j.applied++
		if r.Seq.Compare(c.applied) <= 0 {
			j.sequence.breach(r.At, "camera %d applied grant %s after %s", r.Camera, r.Seq, c.applied)
		} else {
			c.applied = r.Seq
		}
	}
	if r.Seq.Compare(c.received) <= 0 {
		return
	}
	c.received = r.Seq
	for rung, expiry := range r.Expiries {
		if r.Rates[rung] > floor && expiry > r.At+leasePeriod {
			j.rate.breach(r.At, "camera %d's grant %s lasts %s, more than a lease period", r.Camera, r.Seq, expiry-r.At)
			break
		}
	}
	c.bucket.changes = append(c.bucket.changes, allowance{r.At, r.Rates, r.Expiries})
}

func (j *cameraJudge) packets(r *record.Packets) {
	for _, burst := range r.Cameras {
		bucket := &j.camera(burst.Camera).bucket
		j.rate.checked += int64(len(burst.Packets))
		for _, packet := range burst.Packets {
			if excess := bucket.spend(packet); excess > 0 {
				j.rate.breach(packet.At, "camera %d sent %d bytes more than %d kbit/s allows", burst.Camera, excess, bucket.rate)
			}
		}
	}
	for _, c := range j.cameras {
		c.bucket.advance(r.At)
		c.bucket.forgetPast()
	}
}

// allowance is what a camera may send from a time on: its highest unexpired rung, and at least the floor.
type allowance struct {
	from     time.Duration
	rates    [record.Rungs]int32
	expiries [record.Rungs]time.Duration
}

// at returns the rate just after a time, and the next time at which it may fall.
func (a *allowance) at(now time.Duration) (rate int64, until time.Duration) {
	rate, until = floor, forever
	for rung, expiry := range a.expiries {
		if expiry > now && int64(a.rates[rung]) > rate {
			rate, until = int64(a.rates[rung]), expiry
		}
	}
	return rate, until
}

// bucket is a token bucket that follows a camera's allowance. It never runs dry exactly if, over every interval, the
// camera sends no more than the allowance, plus one packet and burstTime of the rate at the interval's start.
type bucket struct {
	started bool
	now     time.Duration
	credit  int64 // microbits
	rate    int64
	until   time.Duration // rate holds at least until then
	current allowance
	changes []allowance
	passed  int // how many of changes have taken effect
}

// spend returns the bytes by which a packet overdraws the bucket.
func (b *bucket) spend(packet record.Packet) (excess int64) {
	b.advance(packet.At)
	if b.credit -= int64(packet.Bytes) * microbitsPerByte; b.credit >= 0 {
		return 0
	}
	excess, b.credit = (microbitsPerByte-1-b.credit)/microbitsPerByte, 0
	return excess
}

// advance moves to a time. A change at that very time is still to come, since a packet may have left before it.
func (b *bucket) advance(to time.Duration) {
	if !b.started {
		b.started, b.now, b.rate, b.until = true, to, floor, forever
		if len(b.changes) > 0 {
			b.now = min(to, b.changes[0].from)
		}
		b.credit = b.depth()
	}
	for {
		next, changes := b.until, false
		if b.passed < len(b.changes) && b.changes[b.passed].from <= next {
			next, changes = b.changes[b.passed].from, true
		}
		if next >= to {
			b.fill(to)
			return
		}
		b.fill(next)
		if changes {
			b.current = b.changes[b.passed]
			b.passed++
		}
		b.rate, b.until = b.current.at(b.now)
		b.credit = min(b.credit, b.depth())
	}
}

func (b *bucket) fill(to time.Duration) {
	if to > b.now {
		b.credit, b.now = min(b.credit+b.rate*int64(min(to-b.now, time.Second)), b.depth()), to
	}
}

func (b *bucket) depth() int64 { return burstBytes*microbitsPerByte + b.rate*int64(burstTime) }

func (b *bucket) forgetPast() {
	b.changes, b.passed = append(b.changes[:0], b.changes[b.passed:]...), 0
}
