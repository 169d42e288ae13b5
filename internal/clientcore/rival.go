package clientcore

import (
	"fmt"
	"time"
)

// A link or a dial that stays silent is given up after a few seconds, so that a new connection can do better. But if
// every answer takes that long, none would ever arrive, and leases with far longer TTLs would be lost. So while the
// session has leases, and no quick answer has shown that the network is well, such a link is kept. The new connection is
// dialled beside it at the same moment, as its rival. Whichever speaks first is the node's link, and the other is closed.

const (
	// A link is to blame for its silence once that is this many times as long as a later round trip. A dial with TLS takes three.
	blameAfterRoundTrips = 5
	// maxKeptDials bounds the connections that wait, in a large cluster that is out of reach.
	maxKeptDials = minLinks + 1
)

// An answered request is the evidence of how long the network takes.
type answered struct{ sent, took time.Duration }

// replace is fail for a link that has been silent for too long, unless it may only be slow.
func (s *Session) replace(l *link, why error) {
	n, now := l.node, s.world.Now()
	switch {
	case l == n.rival:
		s.hangUp(l, why)
		s.timers.set(&n.link.check, now+s.jitter(n.redialAfter()))
	case l.mayBeSlow(now):
		s.trouble = fmt.Errorf("%s: %w", n.addr, why)
		l.kept, l.spare = true, false
		s.timers.set(&l.check, now+pingAfter)
		l.dialRival()
		s.keepSpares()
	default:
		s.fail(l, why)
	}
}

// mayBeSlow reports whether a late answer on l may be as good as the session can get, and still save a lease.
func (l *link) mayBeSlow(now time.Duration) bool {
	s := l.s
	since := l.silentSince
	if l.lagging(now) {
		since = min(since, l.lagsAt()-pingAfter)
	}
	if len(s.leases.items) == 0 || l.node.isSide() || now-since >= min(s.longestTTL, longestSilence) {
		return false
	}
	quick := blameAfterRoundTrips*s.lastAnswered.took < now-since
	if quick && s.lastAnswered.sent > since {
		return false
	}
	if l.state != dialling {
		return true
	}
	return !(quick && s.healthyLinks() > 0) && (l.kept || s.keptDials() < maxKeptDials)
}

func (s *Session) keptDials() (count int) {
	for _, n := range s.nodes {
		if n.link != nil && n.link.kept && n.link.state == dialling {
			count++
		}
	}
	return count
}

// dialRival gives a kept link a rival, unless it has one.
func (l *link) dialRival() {
	if n := l.node; n.rival == nil {
		n.failures++
		n.rival = l.s.newLink(n, l.informant)
	}
}

// dropRival closes the node's rival, if it has one.
func (n *node) dropRival() {
	if n.rival != nil {
		n.s.hangUp(n.rival, errUnused)
	}
}

// prevail is for a link that has had an answer or has broken. If its node has two, it closes the other.
func (l *link) prevail() {
	if n := l.node; l == n.rival {
		l.s.hangUp(n.link, errSilent)
	} else {
		l.kept = false
		n.dropRival()
	}
}
