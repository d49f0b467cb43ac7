package camera_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"

	"example.com/tidegate/camera"
)

// No controller is running here, so the camera stays at the floor and its incident request is refused.
func Example() {
	standIn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}) // for a controller and a detector
	if err != nil {
		panic(err)
	}
	defer standIn.Close()
	nobody := netip.MustParseAddrPort(standIn.LocalAddr().String())

	var key camera.Key // from the camera's settings file
	if err := key.UnmarshalText([]byte("1-1-000102030405060708090a0b0c0d0e0f")); err != nil {
		panic(err)
	}
	client, err := camera.Dial(camera.Config{
		Key:         key,
		Controllers: []netip.AddrPort{nobody},
		Detector:    nobody,
		Codec:       camera.H264,
	})
	if err != nil {
		panic(err)
	}
	defer client.Close()

	// A real camera stays in this loop, on a goroutine of its own, and passes each piece of advice to its encoder.
	for advice := range client.Advice(context.Background()) {
		fmt.Printf("encode at %d kbit/s; key frame: %v\n", advice.Target, advice.KeyFrame)
		break
	}

	// Every RTP packet from the encoder goes through the client. This one is a whole key frame.
	if err := client.WriteRTP([]byte{0x80, 0xe0, 0, 1, 0, 0, 0, 1, 0, 0, 0, 1, 0x65, 0x88}); err != nil {
		fmt.Println(err)
	}
	client.AddSample(camera.Floor, 0.42)

	answer, err := client.RequestIncident(time.Minute)
	fmt.Println("granted:", answer.Granted, answer.Reason, err)
	// Output:
	// encode at 285 kbit/s; key frame: true
	// granted: false timeout <nil>
}
