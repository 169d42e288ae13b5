package clientcore

import (
	"time"

	"github.com/harborline/tideline/api"
)

// A node that is short of packets or CPU states a spacing. The link to it then sends one packet
// in each spacing, and holds what falls due meanwhile. See protocol/exchange for the node's side.
//
// The link also waits for an answer to that packet, so a queue in the network slows every client
// at once. That wait is bounded, since the packet may have been for a dead shard alone.
//
// A request that must not wait opens the gate, and takes those that are held with it. Held requests
// are in flight like any other: to the rest of the session, the network is slow.

// A link waits for an answer for at most so many spacings.
const spacingsPerAnswer = 3

// A gate decides when a link's requests leave.
type gate struct {
	// spacing is what the node last stated. While it is 0, nothing is held.
	spacing time.Duration
	// sentAt is when the last packet left, and unanswered is set until an answer has come since.
	sentAt     time.Duration
	unanswered bool
	// opening is armed while requests are held. They have about heldBytes, and asks is set if one of them begins an exchange.
	opening   timer
	heldBytes int
	asks      bool
}

// send is the only way for a request onto a link.
func (l *link) send(r *api.Request) {
	g, s := &l.gate, l.s
	if g.spacing == 0 {
		s.world.Send(l.id, r)
		return
	}
	now := s.world.Now()
	g.asks = g.asks || r.BeginsExchange()
	if r.Write != nil {
		g.heldBytes += r.Write.Cost()
	}
	if !r.WaitsForExchange() || g.heldBytes >= api.FullExchangeBytes || now >= g.opensAt() {
		s.world.Send(l.id, r)
		l.openGate()
		return
	}
	if !g.opening.armed {
		s.world.Hold(l.id, true)
		s.timers.set(&g.opening, g.opensAt())
	}
	s.world.Send(l.id, r)
}

func (g *gate) opensAt() time.Duration {
	if g.unanswered {
		return g.sentAt + min(spacingsPerAnswer*g.spacing, longestHold)
	}
	return g.sentAt + g.spacing
}

// openGate lets the held requests go, and begins the next spacing.
func (l *link) openGate() {
	g, s := &l.gate, l.s
	if g.opening.armed {
		s.timers.stop(&g.opening)
		s.world.Hold(l.id, false)
	}
	g.sentAt, g.unanswered = s.world.Now(), g.asks
	g.heldBytes, g.asks = 0, false
}

// noteAnswer follows the first answer to a request.
func (l *link) noteAnswer() {
	if l.gate.unanswered {
		l.gate.unanswered = false
		l.reviewGate()
	}
}

// setSpacing takes the node's word.
func (l *link) setSpacing(spacing time.Duration) {
	s := l.s
	if s.world.Hold == nil {
		return
	}
	if s.world.DelayAcks != nil && (spacing > 0) != (l.gate.spacing > 0) {
		s.world.DelayAcks(l.id, spacing > 0)
	}
	l.gate.spacing = min(spacing, longestHold)
	l.gate.opening.fire = l.onOpening
	l.reviewGate()
}

// reviewGate follows a change in when the gate opens.
func (l *link) reviewGate() {
	g := &l.gate
	switch {
	case !g.opening.armed:
	case l.s.world.Now() >= g.opensAt():
		l.openGate()
	default:
		l.s.timers.set(&g.opening, g.opensAt())
	}
}

func (l *link) onOpening() {
	l.s.world.Hold(l.id, false)
	l.openGate()
}

// held returns how much later n's answers may come, for the spacing at both ends of its link.
func (n *node) held() time.Duration {
	if l := n.way(); l != nil {
		return 2 * l.gate.spacing
	}
	return 0
}
