package session

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// A link that owes an answer and stays silent goes through these stages. Any
// response takes it back to the first.
type stage uint8

const (
	trusted stage = iota
	// pinged: work that any replica can do moves off it, and more nodes are dialled.
	pinged
	// rivalled: other ways to its node are tried, direct and tunnelled in turn, and
	// the first to be answered replaces it. Until then it is kept if work waits on
	// it: its node may only be slow or frozen, and would lose the renewals that are
	// queued for it. If none does, it is dropped before TCP backs off any further.
	rivalled
)

// maxExcuses is how many times in a row a check that runs late (see lateCheck) is put off.
const maxExcuses = 4

var errSilent = errors.New("no answer")

// health is the evidence about a link. Requests and responses only update these
// fields; one timer, which is rarely moved, draws the conclusions.
type health struct {
	check   timer
	probe   attempt // the Hello or ping in flight
	stage   stage
	excuses int

	awaited       int // attempts in flight that have had no answer
	subscriptions int
	// owed is set from a request until the next response. Unlike awaited it outlives
	// an attempt that was taken back, whose bytes are still stuck in the connection.
	owed bool
	// silentSince is when the silence began, if the link is waiting.
	silentSince time.Duration
	// awaitedSince is when a request last found no other in flight.
	awaitedSince time.Duration
	// proven is when the latest request that has been answered was sent. A session
	// is ordered, so whatever arrives from now on left the node after that.
	proven   time.Duration
	directAt time.Duration
}

func (h *health) suspect() bool { return h.stage != trusted }
func (h *health) waiting() bool { return h.owed || h.awaited > 0 }

// asked notes that a request which needs an answer is being sent.
func (s *Session) asked(l *link, now time.Duration) {
	if !l.waiting() {
		l.silentSince = now
		if l.check.armed && l.check.at > now+pingAfter {
			s.timers.set(&l.check, now+pingAfter)
		}
	}
	if l.awaited == 0 {
		l.awaitedSince = now
	}
	l.owed = true
	l.awaited++
}

// heard notes that a response has arrived.
func (s *Session) heard(l *link) {
	l.silentSince, l.owed, l.excuses = s.world.Now(), false, 0
	if l.suspect() {
		l.trust()
	}
}

// trust ends a false alarm.
func (l *link) trust() {
	l.stage, l.node.failures, l.node.tunnel = trusted, 0, false
	l.node.forgetOutage()
	if l.node.writerOf > 0 {
		l.node.slowUntil = l.silentSince + slowFor
	}
	l.s.hangUp(l.node.trial)
	l.s.timers.set(&l.check, l.silentSince+pingAfter)
	l.s.resumeAll()
}

func (l *link) startChecks() {
	now := l.s.world.Now()
	// A tunnel may have won only because its node came back just then, and it would
	// tie that node's work to the health of the relay.
	if l.directAt = now + directAfter; l.tunnel {
		l.s.dial(l.node, false)
	}
	l.s.timers.set(&l.check, now+min(l.probeInterval(), pingAfter))
}

func (l *link) probeInterval() time.Duration {
	switch {
	case !l.joined:
		return probeUnjoined
	case l.subscriptions > 0:
		return probeSubscribed
	case l.informant:
		return probeIdle
	default:
		return probeSeldom
	}
}

func (l *link) sendProbe() {
	if l.probe.link != nil {
		return
	}
	r := &api.Request{Ping: true}
	if !l.joined {
		r = &api.Request{Hello: &api.Hello{Version: api.Version, Cluster: l.s.cluster, Token: l.s.token}}
	}
	if !l.informant {
		r.RoutesVersion = l.s.version
	}
	l.s.send(&l.probe, l, nil, r)
}

// checkHealth runs when the link's timer fires.
func (l *link) checkHealth() {
	s, n, now := l.s, l.node, l.s.world.Now()
	if l.waiting() && now > l.check.at+lateCheck && l.excuses < maxExcuses {
		l.excuses++
		s.timers.set(&l.check, now+pingAfter/2)
		return
	}
	if n.link == l && s.world.LastByte != nil {
		if last := s.world.LastByte(l.id); last > l.silentSince {
			l.silentSince = last
			if l.suspect() {
				l.trust()
				return
			}
		}
	}
	if n.link == l {
		l.slowDown(now)
		l.bypassLoss(now)
	}
	switch {
	case n.trial == l || (l.stage == rivalled && (!l.needed() || now >= l.silentSince+longestSilence)):
		n.tunnel = !l.tunnel
		s.fail(l, errSilent)
	case l.suspect():
		if l.stage == pinged {
			l.stage, n.tunnel = rivalled, true
			if n.trial != nil && n.trial.tunnel {
				s.hangUp(n.trial) // bypassLoss chose its relay before they were sounded.
			}
			if l.tunnel {
				s.preferTunnel(n)
			}
		}
		s.timers.set(&l.check, now+dropAfter)
		l.challenge()
	case l.waiting() && now >= l.silentSince+pingAfter:
		l.stage = pinged
		l.sendProbe()
		s.timers.set(&l.check, now+l.rivalAfter(now))
		s.eachTask(task.redirect)
		s.soundRelays(n)
		s.keepSpares()
		s.widen()
	default:
		l.maintain(now)
	}
}

func (l *link) rivalAfter(now time.Duration) time.Duration {
	switch {
	case now < l.node.slowUntil && !l.resending():
		return slowRivalAfter
	case l.tunnel:
		return tunnelRivalAfter
	}
	return rivalAfter
}

// preferTunnel is for a node whose tunnel has failed. The direct way is known to be
// bad and the relay may be at fault, so no direct trial may hold up another tunnel.
func (s *Session) preferTunnel(n *node) {
	if n.trial != nil && !n.trial.tunnel {
		s.hangUp(n.trial)
	}
	s.timers.stop(&n.rest)
	n.failures, n.tunnel = 0, true
}

// needed reports whether anything but its own ping is in flight on a silent link.
func (l *link) needed() bool { return l.awaited > 1 || l.subscriptions > 0 }

// challenge keeps a rival on trial while work waits on a silent link.
func (l *link) challenge() {
	if l != nil && l.stage == rivalled && l.needed() && l.s.rivals() < maxRivals {
		l.s.dial(l.node, l.node.tunnel)
	}
}

// lagging reports whether requests wait, and none that was sent lately has been answered.
func (l *link) lagging(now time.Duration) bool {
	return l.awaited > 0 && now >= max(l.proven, l.awaitedSince)+pingAfter
}

// resending reports whether l's packets are being lost, which no slow node explains.
func (l *link) resending() bool { return l.s.world.Resending != nil && l.s.world.Resending(l.id) }

// bypassLoss starts a rival for a link whose requests are being lost. TCP may sit on
// them for seconds after the network has healed, and silence need not show that:
// the other direction backs off by itself, and may be delivering events.
func (l *link) bypassLoss(now time.Duration) {
	s, n := l.s, l.node
	working := l.awaited > 1 || l.probe.link == nil
	if !working || !l.lagging(now) || !l.resending() {
		return
	}
	if n.failures == 0 {
		n.tunnel = !l.tunnel
	}
	if s.rivals() < maxRivals {
		s.dial(n, n.tunnel)
	}
}

// maintain looks after a link that nothing speaks against.
func (l *link) maintain(now time.Duration) {
	s, n := l.s, l.node
	unused := l.awaited == 0 && l.subscriptions == 0
	if unused && !slices.Contains(s.members, n) && s.healthyLinks() >= minLinks {
		s.hangUp(l) // It was a seed under another name, or has left the cluster.
		return
	}
	if l.tunnel && now >= l.directAt {
		l.directAt = now + directAfter
		s.dial(n, false)
	}
	next := l.proven + l.probeInterval()
	if l.lagging(now) || now >= next {
		l.sendProbe()
		next = now + l.probeInterval()
	}
	if l.waiting() {
		next = min(next, l.silentSince+pingAfter)
	}
	s.timers.set(&l.check, next)
}
