package links

import (
	"errors"
	"net/netip"
	"os"
	"time"
)

// Many kernels lack netem, so packets are delayed here. That costs this process a read and a write for each.

const (
	tunnel = "tun0"
	// heldPackets bounds those of each delay. Beyond it they are lost.
	heldPackets = 1 << 16
)

// A delayLine gives the packets that are sent to a tunnel device back to it, later.
type delayLine struct {
	delayOf func(from, to netip.Addr) time.Duration
	device  *os.File // Nil until it is open.
}

type heldPacket struct {
	due   time.Time
	bytes []byte
}

func newDelayLine(delayOf func(from, to netip.Addr) time.Duration) *delayLine {
	return &delayLine{delayOf: delayOf}
}

func (d *delayLine) open() (err error) {
	if d.device, err = openTunnel(tunnel); err != nil {
		return err
	}
	go d.hold()
	// Without these settings, the kernel drops a loopback address that arrives on another device.
	return errors.Join(batch("ip", "link set "+tunnel+" txqueuelen 10000 up"),
		sysctl("conf/all/route_localnet", "1"), sysctl("conf/all/accept_local", "1"),
		sysctl("conf/all/rp_filter", "0"), sysctl("conf/"+tunnel+"/rp_filter", "0"))
}

// hold reads packets until the device is closed. Those with one delay share a queue, which keeps their order.
func (d *delayLine) hold() {
	const headerBytes, ipv4 = 20, 4
	queues, buffer := map[time.Duration]chan heldPacket{}, make([]byte, 64<<10)
	for {
		n, err := d.device.Read(buffer)
		if err != nil {
			break
		}
		if n < headerBytes || buffer[0]>>4 != ipv4 {
			continue
		}
		delay := d.delayOf(netip.AddrFrom4([4]byte(buffer[12:])), netip.AddrFrom4([4]byte(buffer[16:])))
		if queues[delay] == nil {
			queues[delay] = make(chan heldPacket, heldPackets)
			go d.release(queues[delay])
		}
		select {
		case queues[delay] <- heldPacket{time.Now().Add(delay), append([]byte(nil), buffer[:n]...)}:
		default:
		}
	}
	for _, queue := range queues {
		close(queue)
	}
}

func (d *delayLine) release(queue <-chan heldPacket) {
	for packet := range queue {
		time.Sleep(time.Until(packet.due))
		_, _ = d.device.Write(packet.bytes) // A failure is a lost packet.
	}
}

// Close implements io.Closer.
func (d *delayLine) Close() error {
	if d.device == nil {
		return nil
	}
	return d.device.Close()
}
