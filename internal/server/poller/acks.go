package poller

import "github.com/harborline/tideline/internal/socketio"

// A shared link carries data one way, so TCP's acknowledgements have nothing to ride with, and Linux sends one
// for nearly every small packet. While packets are scarce, they are held back. See journal/packets-between-nodes.md.

// framesPerAck is below the least window of congestion control on a sound network, which is four
// packets. A sender whose window was full would wait 40 ms for the kernel's own acknowledgement.
const framesPerAck = 3

// heldAcks is a connection's state. It belongs to the thread that serves the set.
type heldAcks struct {
	holding bool
	// frames counts those that have been read since the last acknowledgement that was asked for.
	frames int
}

// holdAcks comes before a shared connection is read. It needs c.io.
func (c *Conn) holdAcks() {
	switch a, fd := &c.acks, uintptr(c.socket.fd); {
	case c.set.poller.pace.least.Load() > 0:
		a.holding = true
		socketio.DelayAck(fd)
	case a.holding:
		*a = heldAcks{}
		socketio.AckNow(fd)
	}
}

// ackIfDue follows each read of a connection, which ended so many frames.
func (c *Conn) ackIfDue(frames int) {
	a := &c.acks
	if !a.holding {
		return
	}
	// A frame that is left unfinished may be large, and is coming in several packets.
	if a.frames += frames; a.frames < framesPerAck && c.Partial() == 0 {
		return
	}
	a.frames = 0
	c.Control(func(fd int) {
		socketio.AckNow(uintptr(fd))
		socketio.DelayAck(uintptr(fd))
	})
}
