package sidecar

import (
	"bufio"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"example.com/tidegate/camera"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/stamp"
	"example.com/tidegate/internal/wire"
)

var (
	key     = wire.Secret{3}.CameraKey(5, 6, 0)
	anyPort = netip.MustParseAddrPort("127.0.0.1:0")
)

// rig is a sidecar between sockets that stand for its encoder, a controller and a detector.
type rig struct {
	*testing.T
	controller, detector *net.UDPConn
	encoder              net.Conn
	url                  string
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newRig(t *testing.T) *rig {
	listen := func() (*net.UDPConn, netip.AddrPort) {
		socket := must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(anyPort)))
		_ = socket.SetDeadline(time.Now().Add(time.Minute))
		t.Cleanup(func() { _ = socket.Close() })
		return socket, socket.LocalAddr().(*net.UDPAddr).AddrPort()
	}
	controller, controllerAddr := listen()
	detector, detectorAddr := listen()
	client := must(camera.Dial(camera.Config{
		Key: key, Controllers: []netip.AddrPort{controllerAddr}, Detector: detectorAddr, Deadline: time.Hour,
	}))
	sidecar := must(Listen(client, anyPort, anyPort, slog.New(slog.DiscardHandler)))
	ended := make(chan error)
	go func() { ended <- sidecar.Run(t.Context()) }()
	rtpAddr, apiAddr := sidecar.Addrs()
	r := &rig{t, controller, detector, must(net.Dial("udp", rtpAddr.String())), "http://" + apiAddr.String()}
	t.Cleanup(func() {
		if err := <-ended; err != nil {
			t.Error(err)
		}
		_, _ = client.Close(), r.encoder.Close()
	})
	return r
}

func (r *rig) call(method, path, body string, change ...func(*http.Request)) (status int, answer string) {
	request := must(http.NewRequestWithContext(r.Context(), method, r.url+path, strings.NewReader(body)))
	for _, apply := range change {
		apply(request)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	return response.StatusCode, strings.TrimSpace(string(must(io.ReadAll(response.Body))))
}

// await returns the first report that a test wants.
func (r *rig) await(wanted func(*wire.Report) bool) (report wire.Report, from netip.AddrPort) {
	room := make([]byte, wire.MaxDatagram)
	for {
		n, from, err := r.controller.ReadFromUDPAddrPort(room)
		if err != nil {
			r.Fatal(err)
		}
		if report.Open(room[:n], &key) == nil && wanted(&report) {
			return report, from
		}
	}
}

func (r *rig) grant(report wire.Report, to netip.AddrPort) {
	grant := wire.Grant{Boot: report.Boot, Seq: lease.Seq{Index: 1}, Stamp: report.Clock}
	grant.Ladder[0], grant.Lives[0] = 2000, lease.Period
	must(r.controller.WriteToUDPAddrPort(grant.Append(nil, &key), to))
}

func (r *rig) advice() (next func() camera.Advice) {
	response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(r.Context(), http.MethodGet, r.url+"/advice", nil)))
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { _ = response.Body.Close() })
	lines := bufio.NewReader(response.Body)
	return func() (advice camera.Advice) {
		if err := json.Unmarshal(must(lines.ReadBytes('\n')), &advice); err != nil {
			r.Fatal(err)
		}
		return advice
	}
}

func TestVideoLeavesStampedRenumberedAndNoFasterThanTheFloor(t *testing.T) {
	r := newRig(t)
	const count, size = 12, 1000
	must(r.encoder.Write([]byte("this is not RTP")))
	for i := range count {
		packet := rtp.Packet{Header: rtp.Header{Version: 2, SequenceNumber: uint16(7 * i), Marker: i == count-1}, Payload: make([]byte, size)}
		packet.Payload[0], packet.Payload[1] = 0x65, byte(i)
		must(r.encoder.Write(must(packet.Marshal())))
	}
	var first stamp.Stamp
	var agent netip.AddrPort
	room := make([]byte, 1500)
	for i := range count {
		var packet rtp.Packet
		n, from, err := r.detector.ReadFromUDPAddrPort(room)
		if err != nil || packet.Unmarshal(room[:n]) != nil {
			t.Fatalf("packet %d: %x, %v", i, room[:n], err)
		}
		stamped, _ := stamp.Of(&packet.Header)
		if i == 0 {
			first, agent = stamped, from
		}
		if stamped.Station != 5 || stamped.Camera != 6 || packet.SequenceNumber != uint16(i+1) || packet.Payload[1] != byte(i) {
			t.Errorf("packet %d came as %v with %+v", i, packet, stamped)
		}
		if allowed := (stamped.Sent - first.Sent + 10*time.Millisecond).Seconds() * 125 * float64(camera.Floor); float64(i*n) > allowed {
			t.Errorf("%d bytes had left when %.0f were allowed", i*n, allowed)
		}
	}

	next := r.advice()
	next()
	must(r.detector.WriteToUDPAddrPort(must((&rtcp.PictureLossIndication{}).Marshal()), agent))
	for !next().KeyFrame {
		continue
	}
}

func TestTheEncoderHearsOfItsGrantAndOfItsEnd(t *testing.T) {
	r := newRig(t)
	next := r.advice()
	floor := next().Target
	r.grant(r.await(func(*wire.Report) bool { return true }))
	if raised, lapsed := next().Target, next().Target; raised != 1900 || lapsed != floor {
		t.Errorf("the target went from %d to %d to %d", floor, raised, lapsed)
	}
}

func TestSamplesDemandAndIncidentsReachTheController(t *testing.T) {
	r := newRig(t)
	r.call("PUT", "/demand", `{"kbps": 2500}`)
	r.call("POST", "/samples", `{"kbps": 900, "accuracy": 0.5}`)
	report, _ := r.await(func(report *wire.Report) bool { return len(report.Samples) > 0 })
	if report.Demand != 2500 || report.Samples[0].Rate != 900 || report.Samples[0].Accuracy != 0.5 {
		t.Errorf("reported %+v", report)
	}

	if _, answer := r.call("POST", "/incident", `{"seconds": 60}`); answer != `{"granted":false,"reason":"timeout"}` {
		t.Errorf("with a silent controller: %s", answer)
	}
	r.await(func(report *wire.Report) bool { return report.Incident.Answered })
	r.call("DELETE", "/incident", "")
	r.await(func(report *wire.Report) bool { return report.Incident.ID == 0 })
}

func TestBadRequestsAreRefusedWithTheirCause(t *testing.T) {
	r := newRig(t)
	for _, c := range [][4]string{
		{"POST", "/samples", `{"kbps": 900}`, "accuracy must be"},
		{"POST", "/samples", `{"kbps": 900, "accuracy": 87}`, "accuracy must be"},
		{"POST", "/samples", `{"mbps": 1, "accuracy": 0.5}`, "mbps"},
		{"PUT", "/demand", `{"kbps": -1}`, "kbps must be"},
		{"PUT", "/demand", strings.Repeat(" ", 2*largestBody), "too large"},
		{"POST", "/incident", `{"seconds": 1e300}`, "seconds must be"},
	} {
		if status, answer := r.call(c[0], c[1], c[2]); status != http.StatusBadRequest || !strings.Contains(answer, c[3]) {
			t.Errorf("%s %.40s: %d %s", c[1], c[2], status, answer)
		}
	}
	for _, fromAPage := range []func(*http.Request){
		func(request *http.Request) { request.Header.Set("Sec-Fetch-Site", "cross-site") },
		func(request *http.Request) { request.Host = "pages.example" },
	} {
		if status, _ := r.call("POST", "/incident", `{"seconds": 1}`, fromAPage); status != http.StatusForbidden {
			t.Errorf("a web page's request got %d", status)
		}
	}
	if _, err := Listen(nil, anyPort, netip.MustParseAddrPort("0.0.0.0:0"), nil); err == nil {
		t.Error("the interface listened beyond loopback")
	}
}
