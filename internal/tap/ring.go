package tap

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// slotSize holds the kernel's header and a packet's own, up to the end of the RTP extension.
	slotSize  = 256
	blockSize = 1 << 16
	// slots last for 70 ms at 10 Gbit/s.
	slots = 1 << 16
	// everyProtocol is ETH_P_ALL in network order, on the little-endian machines that Tidegate is built for.
	everyProtocol = unix.ETH_P_ALL << 8
)

// ring is memory into which the kernel copies the start of every packet that an interface receives.
type ring struct {
	fd     int
	memory []byte
	next   int
}

// captured is one packet in the ring.
type captured struct {
	at     time.Time
	start  []byte // from the IP header on
	gapped bool   // the ring overflowed before it
}

func openRing(device string) (*ring, error) {
	link, err := net.InterfaceByName(device)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("%w (it takes root, or the capability CAP_NET_RAW)", err)
	}
	r := &ring{fd: fd}
	layout := unix.TpacketReq{Block_size: blockSize, Block_nr: slots * slotSize / blockSize, Frame_size: slotSize, Frame_nr: slots}
	err = errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V2),
		unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1),
		unix.SetsockoptTpacketReq(fd, unix.SOL_PACKET, unix.PACKET_RX_RING, &layout),
		unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: everyProtocol, Ifindex: link.Index}))
	if err == nil {
		r.memory, err = unix.Mmap(fd, 0, slots*slotSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return r, nil
}

// drain passes on the packets that wait, at most one ring of them. Each is valid only during its call.
func (r *ring) drain(take func(captured)) {
	for range slots {
		slot := r.memory[r.next*slotSize:][:slotSize]
		header := (*unix.Tpacket2Hdr)(unsafe.Pointer(&slot[0]))
		status := atomic.LoadUint32(&header.Status)
		if status&unix.TP_STATUS_USER == 0 {
			return
		}
		gapped := status&unix.TP_STATUS_LOSING != 0
		if gapped {
			_, _ = unix.GetsockoptTpacketStats(r.fd, unix.SOL_PACKET, unix.PACKET_STATISTICS) // clears the flag
		}
		take(captured{time.Unix(int64(header.Sec), int64(header.Nsec)), slot[header.Net:][:header.Snaplen], gapped})
		atomic.StoreUint32(&header.Status, unix.TP_STATUS_KERNEL)
		r.next = (r.next + 1) % slots
	}
}

func (r *ring) close() error { return errors.Join(unix.Munmap(r.memory), unix.Close(r.fd)) }
