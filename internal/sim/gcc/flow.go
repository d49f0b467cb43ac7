package gcc

import (
	"encoding/binary"
	"time"

	"github.com/pion/interceptor"
	pion "github.com/pion/interceptor/pkg/gcc"
	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtp"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/video"
)

const (
	feedbackEvery = 50 * time.Millisecond

	counterExtension    = 1
	counterExtensionURI = "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01"
)

// payload lends its length to every packet.
var payload [video.MaxPacket]byte

// flow is both ends of one camera's congestion control. The far end's recorder can stand here too, because the
// link delays each receipt as it would delay the feedback.
type flow struct {
	estimator  *pion.SendSideBWE
	writer     interceptor.RTPWriter
	attributes interceptor.Attributes
	header     rtp.Header
	counter    [2]byte // the header's extension

	recorder   *twcc.Recorder
	feedbackAt time.Duration
}

func newFlow(start lease.Rate) (*flow, error) {
	f := &flow{recorder: twcc.NewRecorder(0), attributes: interceptor.Attributes{}}
	if err := f.header.SetExtension(counterExtension, f.counter[:]); err != nil {
		return nil, err
	}
	var err error
	f.estimator, err = pion.NewSendSideBWE(
		pion.SendSideBWEInitialBitrate(int(start)*1000),
		pion.SendSideBWEMinBitrate(int(lease.Floor)*1000),
		pion.SendSideBWEMaxBitrate(int(lease.Ceiling)*1000),
		pion.SendSideBWEPacer(pion.NewNoOpPacer()))
	if err != nil {
		return nil, err
	}
	stream := &interceptor.StreamInfo{
		RTPHeaderExtensions: []interceptor.RTPHeaderExtension{{URI: counterExtensionURI, ID: counterExtension}},
	}
	discard := func(_ *rtp.Header, payload []byte, _ interceptor.Attributes) (int, error) { return len(payload), nil }
	f.writer = f.estimator.AddStream(stream, interceptor.RTPWriterFunc(discard))
	return f, nil
}

// target is clamped again, since under loss the library falls below its minimum.
func (f *flow) target() lease.Rate { return clamp(lease.Rate(f.estimator.GetTargetBitrate() / 1000)) }

func (f *flow) sent(counter uint16, size int) error {
	binary.BigEndian.PutUint16(f.counter[:], counter)
	_, err := f.writer.Write(&f.header, payload[:max(size-f.header.MarshalSize(), 0)], f.attributes)
	return err
}

func (f *flow) received(now time.Duration, counter uint16, arrived time.Duration) error {
	f.recorder.Record(0, counter, arrived.Microseconds())
	if now < f.feedbackAt {
		return nil
	}
	f.feedbackAt = now + feedbackEvery
	return f.estimator.WriteRTCP(f.recorder.BuildFeedbackPacket(), nil)
}
