package clientcore

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// This file decides which nodes are dialled, and when.

const (
	// minLinks is how many nodes the session stays in touch with, so that when one
	// goes silent another pushes the new routes.
	minLinks = 2
	// informants is how many links hear of new routes unasked. If all did, in a large
	// cluster each change would be sent from every node to every client.
	informants = 7
)

// A node is an address, and the session's ways to it.
type node struct {
	s        *Session
	addr     string
	link     *link  // nil while it has none
	rival    *link  // a dial beside a link that is kept, or nil; see rival.go
	failures int    // since a link was last answered
	wanted   bool   // work has been sent to it
	rest     timer  // armed while it must not be dialled
	lot      uint64 // its rank among the informants; see informants.go
	// history is the one that it named when it was last dialled, or nil. See notices.go.
	history *uint64
	// shards counts those that it writes. Once it has lost all, or is said to be silent, it is shunned until a time, or until it speaks.
	shards       int
	shunnedUntil time.Duration
	// wasFollowed is set once work that any replica can do has chosen it.
	wasFollowed bool
	hearing
	detour
	budget
}

// Trouble says why the session is not connected, as far as it knows.
func (s *Session) Trouble() error { return s.trouble }

// Denial says why the cluster has refused the session's credentials, if it has.
func (s *Session) Denial() error { return s.denial }

// Broken reports that a link's connection has ended, or could not be made.
func (s *Session) Broken(id LinkID, err error) {
	l := s.links[id]
	if l == nil {
		return
	}
	if l.healthy() {
		s.hedges.presumeWelcome(s.world.Now())
	}
	if l == l.node.rival {
		l.prevail()
	}
	s.fail(l, err)
	if n := l.node; n.failures > 1 && n.via == nil {
		s.failAdmin(n, err)
	}
}

func (s *Session) node(addr string) *node {
	if i := slices.IndexFunc(s.nodes, func(n *node) bool { return n.addr == addr }); i >= 0 {
		return s.nodes[i]
	}
	return s.addNode(addr)
}

func (s *Session) addNode(addr string) *node {
	n := new(node)
	n.init(s, addr)
	n.lot = s.world.Rand.Uint64()
	s.nodes = append(s.nodes, n)
	return n
}

func (n *node) init(s *Session, addr string) {
	n.s, n.addr, n.allowance, n.want.owner = s, addr, firstAllowance, &n.want
	n.rest.fire, n.pause.fire, n.search.fire = s.resumeAll, n.serveLine, n.sendScouts
}

func (n *node) isSide() bool { return n == &n.s.side.node }

// dialable returns the nodes that the session keeps in touch with.
func (s *Session) dialable() []*node {
	if s.onlySeeds {
		return s.seeds
	}
	return s.members
}

func (s *Session) mayDial(n *node) bool {
	return !s.onlySeeds || n.isSide() || slices.Contains(s.seeds, n) || slices.Contains(s.twins.pair, n)
}

// needsForwarder reports whether it is no use to wait for a link of n's own.
func (s *Session) needsForwarder(n *node) bool { return !s.mayDial(n) || s.isBehindOneAddress() }

// way returns the link that is best for n's work now, or nil if none can carry it.
func (n *node) way() *link {
	switch {
	case n.link.healthy():
		return n.link
	case n.via != nil:
		return n.via
	case n.link.joined():
		return n.link
	}
	return nil
}

// reach is n.way for work that needs n. If that is not healthy it looks for a better
// one, and resumeAll runs when it has found one or may dial again.
func (s *Session) reach(n *node) *link {
	if n == nil {
		return nil
	}
	if !n.link.healthy() {
		s.dial(n)
	}
	l := n.way()
	switch {
	case l.healthy():
		n.wanted = true
	case !s.needsForwarder(n):
		n.seekDetour(pingAfter) // By then a dial has been answered, or a dead writer replaced.
	default:
		n.seekDetour(0)
	}
	return l
}

// dial gives n a link, unless it has one or is resting.
func (s *Session) dial(n *node) {
	if s.closed || n.link != nil || n.rest.armed || !s.mayDial(n) {
		return
	}
	n.link = s.newLink(n, !n.isSide() && s.needsInformant())
}

func (s *Session) newLink(n *node, informant bool) *link {
	s.lastLink++
	l := &link{s: s, id: s.lastLink, node: n, informant: informant}
	l.probe.owner, l.check.fire = l, l.onCheck
	s.links[l.id] = l
	s.world.Dial(l.id, n.addr)
	l.sendProbe()
	patience := min(dialTimeout+time.Duration(n.failures)*dialTimeout/2, dialTimeoutMax)
	s.timers.set(&l.check, s.world.Now()+patience)
	return l
}

// whyUnanswered is the error of a dial that has run out of time.
func (s *Session) whyUnanswered(n *node) error {
	if s.world.LookUpTrouble == nil {
		return errSilent
	}
	return cmp.Or(s.world.LookUpTrouble(n.addr), errSilent)
}

// needsInformant reports whether too few links hear of new routes.
func (s *Session) needsInformant() bool {
	count := 0
	for _, n := range s.nodes {
		if n.link != nil && n.link.informant {
			count++
		}
	}
	return count < informants || s.version == 0
}

// deny takes a node's refusal of the session's credentials. A node that is merely
// behind says RETRY instead, so unless members do take them, waiting won't help.
func (s *Session) deny(l *link, err error) {
	s.fail(l, err)
	s.failAdmin(l.node, err)
	if s.healthyLinks() == 0 {
		s.denial = err
		s.endWork(err)
	}
}

// revive is for a node that is likely to have come back. Its past failures say
// nothing now, and a connection that sat through the outage may be many seconds
// into TCP's back-off, so a fresh one is quicker.
func (s *Session) revive(n *node) {
	n.dropRival()
	switch l := n.link; {
	case l != nil && l.kept && l.mayBeSlow(s.world.Now()):
		n.failures = 0
		l.dialRival()
		return
	case l != nil && l.kept:
		s.hangUp(l, errSilent)
	case l != nil && l.state == suspect && l.resending():
		s.hangUp(l, errLosing)
	case n.failures == 0 || l.joined():
		return
	case l != nil:
		s.hangUp(l, errSilent)
	}
	s.timers.stop(&n.rest)
	n.failures = 0
	s.dial(n)
}

// fail closes l, and rests its node before work may dial it again.
func (s *Session) fail(l *link, err error) {
	n := l.node
	s.trouble = fmt.Errorf("%s: %w", n.addr, err)
	l.passToTwin()
	s.silenceNodesBehind(l)
	s.hangUp(l, err)
	rest := n.redialAfter()
	if n.via.healthy() {
		rest = directAfter
	}
	s.timers.set(&n.rest, s.world.Now()+s.jitter(rest))
	n.failures++
	s.resumeAll()
}

func (n *node) redialAfter() time.Duration { return min(redialMin<<min(3*n.failures, 8), redialMax) }

// hangUp closes l, and takes back the attempts that it carried. A rival takes its place.
func (s *Session) hangUp(l *link, why error) {
	hadWork := l.state != dialling
	l.enter(closed, why)
	if n := l.node; l == n.link {
		n.link = n.rival
	}
	l.node.rival = nil
	delete(s.links, l.id)
	s.release(&l.probe)
	s.timers.stop(&l.check)
	s.timers.stop(&l.gate.opening)
	l.gate = gate{}
	s.world.Close(l.id)
	if !hadWork {
		return
	}
	for _, n := range s.nodes {
		n.forwarderLost(l)
	}
	for _, sh := range s.activeShards() {
		sh.eachQueue(func(q *writeQueue) { q.linkLost(l) })
	}
	s.eachTask(func(t task) { t.linkLost(l) })
}

// healthyLinks counts the nodes that the session is in touch with.
func (s *Session) healthyLinks() (count int) {
	for _, n := range s.dialable() {
		if n.link.healthy() {
			count++
		}
	}
	return count
}

// keepSpares dials more nodes while fewer than minLinks are in touch. It dials one
// more than it needs, so that a dead address doesn't hold it up.
func (s *Session) keepSpares() {
	s.keepTwins()
	healthy := s.healthyLinks()
	if healthy >= minLinks {
		return
	}
	missing := minLinks + 1 - healthy
	for _, n := range s.nodes {
		if n.link != nil && n.link.state == dialling && n.link.spare {
			missing--
		}
	}
	missing -= s.dialSpares(s.dialable(), missing)
	if healthy == 0 { // The seeds are the way back if every member that we know of has gone.
		s.dialSpares(s.seeds, missing)
	}
}

// widen dials one more member. It is for when work is stuck although links are
// healthy: the nodes that we hear from may be the ones that are cut off.
func (s *Session) widen() {
	if now := s.world.Now(); now >= s.widened+widenInterval {
		s.widened = now
		s.dialSpares(s.dialable(), 1)
	}
}

// dialSpares dials up to so many of nodes that have no link, and returns how many it did.
func (s *Session) dialSpares(nodes []*node, most int) (dialled int) {
	for i := 0; i < len(nodes) && dialled < most; i++ {
		s.rotation++
		n := nodes[s.rotation%len(nodes)]
		if n.link != nil {
			continue
		}
		s.dial(n)
		if n.link != nil {
			n.link.spare = true
			dialled++
		}
	}
	return dialled
}
