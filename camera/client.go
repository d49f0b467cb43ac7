package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"example.com/tidegate/internal/wire"
)

// DefaultDeadline is how long after its capture a frame is still of use, unless Config says otherwise.
const DefaultDeadline = 500 * time.Millisecond

// ErrClosed is what a closed Client returns.
var ErrClosed = errors.New("the camera's client is closed")

// Config is what a Client needs.
type Config struct {
	Key         Key
	Controllers []netip.AddrPort // nodes of the cluster; any one that is up will do
	Relay       netip.AddrPort   // the station's relay, if it has one
	Detector    netip.AddrPort   // where the video goes
	Codec       Codec
	Deadline    time.Duration
}

// Client holds a camera's lease and sends its RTP video within it. It is safe for concurrent use.
type Client struct {
	config  Config
	started time.Time
	control *net.UDPConn
	readers sync.WaitGroup

	mu      sync.Mutex
	closed  bool
	timer   *time.Timer
	agent   *Agent
	stream  stream
	waiting []chan Answer
	advice  adviser
}

// Dial starts a client. It needs no controller to be up: until one is, the camera sends at the Floor.
func Dial(config Config) (*Client, error) {
	if config.Key.Camera == 0 || len(config.Controllers) == 0 || !config.Detector.IsValid() {
		return nil, errors.New("a camera needs its own key, a controller's address and a detector's address")
	}
	control, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, fmt.Errorf("open the control socket: %w", err)
	}
	video, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the video socket: %w", err), control.Close())
	}
	c := &Client{config: config, started: time.Now(), control: control, advice: newAdviser()}
	c.stream = stream{socket: video, pacer: NewPacer[packets](0, cmp.Or(config.Deadline, DefaultDeadline))}
	c.agent = NewAgent(0, AgentConfig{
		Key: config.Key, Controllers: config.Controllers, Relay: config.Relay, Boot: rand.Uint64(), OnAnswer: c.passAnswer,
		// A datagram that cannot be sent is one more that the network lost.
		Send: func(to netip.AddrPort, datagram []byte) { _, _ = control.WriteToUDPAddrPort(datagram, to) },
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.timer = time.AfterFunc(0, func() { c.do(func(time.Duration) {}) })
	c.readers.Go(func() { c.read(control, c.takeControl) })
	c.readers.Go(func() { c.read(video, c.takeFeedback) })
	return c, nil
}

// do runs work at the present time, with everything that is due before and after it, unless the client is closed.
func (c *Client) do(work func(now time.Duration)) (done bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return false
	}
	c.sendDue()
	work(c.now())
	c.sendDue()
	now := c.now()
	_, changes := c.stream.pacer.Allowed(now)
	c.advise(now)
	c.timer.Reset(min(c.agent.Advance(now), c.stream.pacer.Due(), changes) - now)
	return true
}

func (c *Client) advise(now time.Duration) {
	c.advice.setTarget(Rate(payloadShare * float64(c.stream.pacer.Target(now))))
}

func (c *Client) now() time.Duration { return time.Since(c.started) }

func (c *Client) read(socket *net.UDPConn, take func(now time.Duration, from netip.AddrPort, datagram []byte)) {
	room := make([]byte, wire.MaxDatagram)
	for {
		n, from, err := socket.ReadFromUDPAddrPort(room)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			c.do(func(now time.Duration) { take(now, netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), room[:n]) })
		}
	}
}

func (c *Client) takeControl(now time.Duration, from netip.AddrPort, datagram []byte) {
	if c.agent.Receive(now, from, datagram) {
		c.stream.pacer.Follow(now, c.agent.Schedule(now))
	}
}

// Allowed is the rate that the camera may send now: 0 while it is paused, and Floor with no grant.
func (c *Client) Allowed() (rate Rate) {
	c.do(func(now time.Duration) { rate, _ = c.stream.pacer.Allowed(now) })
	return rate
}

// SetDemand says the most that the scene can use. It starts at Ceiling.
func (c *Client) SetDemand(demand Rate) {
	c.do(func(now time.Duration) {
		c.agent.SetDemand(now, c.stream.pacer.GrantFor(demand))
		c.stream.pacer.SetDemand(demand)
	})
}

// AddSample tells the controllers the detection accuracy, from 0 to 1, that was just measured at a rate.
func (c *Client) AddSample(rate Rate, accuracy float64) {
	c.do(func(now time.Duration) { c.agent.AddSample(now, c.stream.pacer.GrantFor(rate), accuracy) })
}

// RequestIncident asks for incident priority for a time, and returns the answer within 500 ms.
func (c *Client) RequestIncident(duration time.Duration) (Answer, error) {
	answers := make(chan Answer, 1)
	asked := c.do(func(now time.Duration) {
		c.agent.RequestIncident(now, duration)
		c.waiting = append(c.waiting, answers)
	})
	if asked {
		if answer, ok := <-answers; ok {
			return answer, nil
		}
	}
	return Answer{}, ErrClosed
}

func (c *Client) passAnswer(answer Answer) {
	for _, waiter := range c.waiting {
		waiter <- answer
	}
	c.waiting = nil
}

// EndIncident gives up incident priority early.
func (c *Client) EndIncident() { c.do(c.agent.EndIncident) }

// Advice yields what the encoder should do, at once and then at every change, until ctx ends or the client closes.
// A slow reader gets only the latest target, and misses no request for a key frame.
func (c *Client) Advice(ctx context.Context) iter.Seq[Advice] {
	return func(yield func(Advice) bool) {
		var latest adviser
		read := func(now time.Duration) {
			c.advise(now)
			latest = c.advice
		}
		for keysSeen := -1; c.do(read); keysSeen = latest.keyRequests {
			if !yield(Advice{Target: latest.target, KeyFrame: latest.keyRequests > keysSeen}) {
				return
			}
			select {
			case <-latest.changed:
			case <-ctx.Done():
				return
			}
		}
	}
}

// Close stops the client and drops the video that it has queued. Its lease runs out by itself.
func (c *Client) Close() error {
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return ErrClosed
	}
	c.closed = true
	c.timer.Stop()
	c.advice.announce()
	for _, waiter := range c.waiting {
		close(waiter)
	}
	c.mu.Unlock()
	defer c.readers.Wait()
	return errors.Join(c.control.Close(), c.stream.socket.Close())
}
