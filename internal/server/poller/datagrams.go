package poller

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/datagram"
	"github.com/harborline/tideline/internal/socketio"
)

const (
	// A round reads at most datagramsPerRound, for about longestRead, and looks at the clock after each
	// datagramsPerLook. A flood then overflows the socket, and doesn't make a peer seem silent.
	datagramsPerRound = 1024
	datagramsPerLook  = 16
	// The socket must hold what arrives while the node stalls, since the rest is lost. It is asked
	// for datagramBuffer, and with less than leastDatagramBuffer the connections do better.
	datagramBuffer      = 16 << 20
	leastDatagramBuffer = 2 << 20
)

var errSmallBuffer = errors.New("the system allows only small socket buffers: set net.core.rmem_max to 4194304 or more")

// A DatagramHandler takes a datagram, which it may change and not keep. It returns the
// connection that the datagram belongs to, or nil. It must not block.
type DatagramHandler func(b []byte, from netip.AddrPort) *Conn

// A datagramSocket is the one UDP socket of a poller.
type datagramSocket struct {
	fd     int
	handle DatagramHandler
}

type outgoingDatagram struct {
	message Message
	to      netip.AddrPort
}

// AdoptDatagrams takes over a UDP socket, which it closes if it fails. It may be called once.
func (p *Poller) AdoptDatagrams(conn *net.UDPConn, handle DatagramHandler) error {
	socket := &Socket{Conn: conn}
	if err := socket.detach(0); err != nil {
		return errors.Join(err, conn.Close())
	}
	err := enlargeBuffers(socket.fd)
	if err == nil {
		err = p.ready.add(socket.fd, false)
	}
	if err == nil {
		err = p.ready.awaitRoom(socket.fd, false, false)
	}
	if err != nil {
		return errors.Join(err, unix.Close(socket.fd))
	}
	p.datagrams.Store(&datagramSocket{fd: socket.fd, handle: handle})
	return nil
}

func enlargeBuffers(fd int) error {
	for _, option := range bufferOptions {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, datagramBuffer) // The outcome is read below.
	}
	size, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	if err == nil && size < leastDatagramBuffer {
		return errSmallBuffer
	}
	return err
}

// readDatagrams returns how many it has read.
func (p *Poller) readDatagrams() (count int) {
	d := p.datagrams.Load()
	began := time.Now()
	for ; d != nil && count < datagramsPerRound; count++ {
		if count%datagramsPerLook == datagramsPerLook-1 && time.Since(began) >= longestRead {
			break
		}
		// The rest of one that is too large is dropped without being copied.
		n, from, err := socketio.ReadFrom(uintptr(d.fd), p.reading.buffer[:datagram.MaxBytes+1])
		if err != nil {
			break
		}
		if c := d.handle(p.reading.buffer[:n], from); c != nil {
			p.pace.countClient(c)
			p.pace.frames++
		}
	}
	return count
}

// SendDatagram puts a message in the next Batch. It is for the owner's turns.
func (p *Poller) SendDatagram(m Message, to netip.AddrPort) {
	p.sent.datagrams = append(p.sent.datagrams, outgoingDatagram{m, to})
}

func (p *Poller) writeDatagrams(b *Batch) {
	if d := p.datagrams.Load(); d != nil {
		for _, out := range b.datagrams {
			b.buffer = out.message.Encode(b.buffer[:0])
			_ = socketio.WriteTo(uintptr(d.fd), b.buffer, out.to) // One that fails is lost, like any other.
		}
	}
	clear(b.datagrams)
	b.datagrams = b.datagrams[:0]
}
