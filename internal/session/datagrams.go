package session

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// A small append may go as a datagram beside its link, which spares both ends TCP's
// acknowledgements. The link stays in charge: if no answer comes within datagramTimeout, the
// same request is sent on it, and the link carries all appends until a ping by datagram has
// been answered again. So loss, a firewall and an overloaded node all lead back to TCP.

const (
	// maxDatagrams bounds those in flight beside one link. A client with more is better
	// served by TCP, which puts several in a packet and has congestion control.
	maxDatagrams = 8
	// datagramsToForgive answers in a row end the doubling of a link's pause.
	datagramsToForgive = 64
)

// A datagramPath is a link's way for datagrams.
type datagramPath struct {
	// works is set from the answer to a ping until a datagram is overdue.
	works bool
	ping  datagramPing
	// pausedUntil is when the next ping may go. The pause doubles while answered stays low.
	pausedUntil, pause time.Duration
	inFlight, answered int
}

// A datagramPing is as large as a datagram may be, so its answer shows that the path can carry any.
type datagramPing struct{ attempt }

func (p *datagramPing) onAnswer(*api.Response) {
	l := p.link
	l.s.release(&p.attempt)
	l.datagrams.works = true
}

// suitsDatagram reports whether a write is one that a lost or late datagram costs only time.
func (w *write) suitsDatagram(now time.Duration) bool {
	// A repeat makes the outcome doubtful, which fails the write if the shard has forgotten this client.
	remembered := w.queue.storedAt != 0 && now-w.queue.storedAt < datagramMemory
	// A datagram could overtake a write on the connection, and would be turned away for that.
	inOrder := w.prev == nil || w.prev.byDatagram
	return !w.tried && len(w.body.Events) > 0 && remembered && inOrder
}

// sendDatagram sends the request of an attempt as a datagram, and reports whether it could.
func (s *Session) sendDatagram(a *attempt, r *api.Request) bool {
	l, path := a.link, &a.link.datagrams
	if s.world.SendDatagram == nil || a.node != l.node || l.state != up || path.inFlight == maxDatagrams {
		return false
	}
	if !path.works && !r.Ping {
		l.pingByDatagram(a.sent)
		return false
	}
	if !s.world.SendDatagram(l.id, r) {
		return false
	}
	a.byDatagram, a.datagram = true, r
	path.inFlight++
	s.datagrams = append(s.datagrams, a)
	if !s.datagramsDue.armed {
		s.timers.set(&s.datagramsDue, a.sent+datagramTimeout)
	}
	return true
}

func (l *link) pingByDatagram(now time.Duration) {
	s, ping := l.s, &l.datagrams.ping
	if ping.link != nil || now < l.datagrams.pausedUntil {
		return
	}
	r := &api.Request{Ping: true}
	ping.owner = ping
	s.begin(&ping.attempt, l.node, l, nil, r)
	if !s.sendDatagram(&ping.attempt, r) {
		s.release(&ping.attempt)
		l.datagrams.backOff(now)
	}
}

// forgetDatagram stops waiting for the attempt's datagram, if it has one.
func (s *Session) forgetDatagram(a *attempt) {
	if a.datagram != nil {
		a.datagram = nil
		a.link.datagrams.inFlight--
		i := slices.Index(s.datagrams, a)
		s.datagrams = slices.Delete(s.datagrams, i, i+1)
	}
}

func (p *datagramPath) backOff(now time.Duration) {
	if p.answered >= datagramsToForgive {
		p.pause = 0
	}
	p.pause = min(max(2*p.pause, datagramPause), datagramPauseMax)
	p.works, p.answered, p.pausedUntil = false, 0, now+p.pause
}

// repeatDatagrams sends the requests that are overdue again, on their links.
func (s *Session) repeatDatagrams() {
	now := s.world.Now()
	for len(s.datagrams) > 0 && now >= s.datagrams[0].sent+datagramTimeout {
		a := s.datagrams[0]
		l, r := a.link, a.datagram
		s.forgetDatagram(a)
		if l.datagrams.works || r.Ping {
			s.world.Log.Debug("a datagram got no answer", "node", l.node.addr)
			l.datagrams.backOff(now)
		}
		if r.Ping {
			s.release(a)
			continue
		}
		// The node may now get it twice, and one copy's refusal says nothing of the other.
		a.owner.(*write).uncertain = true
		a.awaited = true
		l.asked(max(a.sent, l.silentSince))
		s.world.Send(l.id, r)
	}
	if len(s.datagrams) > 0 {
		s.timers.set(&s.datagramsDue, s.datagrams[0].sent+datagramTimeout)
	}
}

// ReceiveDatagram takes a response that arrived beside a link. It says nothing of the link itself.
func (s *Session) ReceiveDatagram(id LinkID, r *api.Response) {
	a := s.attempts.find(r.Id)
	if a == nil || a.link.id != id || !a.byDatagram {
		return
	}
	n := a.node
	a.link.datagrams.answered++
	a.owner.onAnswer(r)
	n.serveLine()
}
