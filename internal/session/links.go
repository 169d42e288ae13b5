package session

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

const (
	// A refused connection almost always means a dead process, which a tunnel won't
	// reach either. Every client trying one would only burden the nodes that are
	// taking over, so that waits until the refusals have outlasted a failover.
	refusalsBeforeTunnel = 4
	// minLinks is how many nodes the session stays in touch with, so that when one
	// goes silent another pushes the new routes.
	minLinks = 2
	// informants is how many links hear of new routes unasked. If all did, in a large
	// cluster each change would be sent from every node to every client.
	informants = 7
	// A cluster that is slow looks like many broken links at once, and must not be
	// given more to do for it. So only a few relays are sounded, and rivals tried.
	maxSounded = 4
	maxRivals  = 4
)

// A node is an address, and the session's ways to it. A new connection is a trial
// until it is answered, and only then replaces the link in use.
type node struct {
	addr     string
	link     *link
	trial    *link
	failures int   // since a trial last succeeded
	writerOf int   // how many shards it is the writer of
	wanted   bool  // work has been sent to it
	tunnel   bool  // the next trial goes through another node
	rest     timer // armed while it must not be dialled
	// slowUntil is in the future if it has lately been taken for silent, and was only slow.
	slowUntil time.Duration
	nodePace
}

// A link is one connection, and one session of the protocol.
type link struct {
	s      *Session
	id     LinkID
	node   *node
	tunnel bool
	closed bool
	spare  bool // dialled to hear routes, not because work needed it
	// informant is set if its node is to push new routes unasked. Otherwise its session is quiet.
	informant bool
	joined    bool // its node has answered Hello as a member of our cluster
	health
	linkPace
}

func (l *link) healthy() bool { return l != nil && l.joined && !l.suspect() }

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
	n := l.node
	n.tunnel = !l.tunnel && n.failures >= refusalsBeforeTunnel
	if l.tunnel && l.joined {
		s.preferTunnel(n)
	}
	s.fail(l, err)
	if n.link == nil && n.failures > 1 {
		s.failAdmin(n, err)
	}
}

func (s *Session) node(addr string) *node {
	if i := slices.IndexFunc(s.nodes, func(n *node) bool { return n.addr == addr }); i >= 0 {
		return s.nodes[i]
	}
	n := &node{addr: addr, rest: timer{fire: s.resumeAll}}
	n.limit, n.pause.fire = maxLimit, n.endPause
	s.nodes = append(s.nodes, n)
	return n
}

// reach returns n's link if it can carry work. Otherwise it sees that n is being
// dialled, and resumeAll runs when that has succeeded or may be tried again.
func (s *Session) reach(n *node) *link {
	switch {
	case n == nil:
	case n.link == nil:
		s.dial(n, n.tunnel)
	case n.link.joined:
		n.wanted = true
		return n.link
	}
	return nil
}

// dial starts a trial and returns it, unless n has one or is resting.
func (s *Session) dial(n *node, tunnel bool) *link {
	if s.closed || n.trial != nil || n.rest.armed {
		return nil
	}
	var via string
	if tunnel {
		via = s.relayFor(n)
	}
	s.lastLink++
	l := &link{s: s, id: s.lastLink, node: n, tunnel: via != "", informant: s.needsInformant(n)}
	l.probe.owner, l.check.fire = l, l.checkHealth
	n.trial, s.links[l.id] = l, l
	s.world.Dial(l.id, n.addr, via)
	l.sendProbe()
	patience := min(dialTimeout+time.Duration(n.failures)*dialTimeout/2, dialTimeoutMax)
	s.timers.set(&l.check, s.world.Now()+patience)
	return l
}

// needsInformant reports whether too few links, other than to n, hear of new routes.
func (s *Session) needsInformant(n *node) bool {
	count := 0
	for _, other := range s.nodes {
		if l := cmp.Or(other.link, other.trial); other != n && l != nil && l.informant {
			count++
		}
	}
	return count < informants || s.version == 0
}

// relayFor returns the address of a node that could relay to n, or "". It takes
// the one that has answered most lately: an idle link looks healthy for seconds
// after its node has frozen, and a tunnel that fails costs as many again.
func (s *Session) relayFor(n *node) (addr string) {
	var latest time.Duration
	start := s.world.Rand.IntN(len(s.nodes))
	for i := range s.nodes {
		via := s.nodes[(start+i)%len(s.nodes)]
		if via.canRelayTo(n) && (addr == "" || via.link.proven > latest) {
			addr, latest = via.addr, via.link.proven
		}
	}
	return addr
}

func (n *node) canRelayTo(far *node) bool { return n != far && n.link.healthy() && !n.link.tunnel }

// soundRelays pings a few nodes that could relay to n, so that relayFor can tell
// the living from the rest. Their answers also bring any new routes.
func (s *Session) soundRelays(n *node) {
	now := s.world.Now()
	if now < s.soundAt {
		return
	}
	s.soundAt = now + pingAfter
	for i, left := 0, maxSounded; i < len(s.nodes) && left > 0; i++ {
		s.rotation++
		if via := s.nodes[s.rotation%len(s.nodes)]; via.canRelayTo(n) {
			via.link.sendProbe()
			left--
		}
	}
}

// rivals counts the trials that would replace a link.
func (s *Session) rivals() (count int) {
	for _, n := range s.nodes {
		if n.link != nil && n.trial != nil {
			count++
		}
	}
	return count
}

// onAnswer takes the answer to the link's own Hello or ping.
func (l *link) onAnswer(r *api.Response) {
	s := l.s
	s.release(&l.probe)
	switch {
	case l.joined:
		l.speedUp(&l.probe)
	case r.Code == api.Code_OK:
		if err := s.checkRoutes(r.Routes); err != nil {
			s.fail(l, err)
			return
		}
		wasCutOff := s.healthyLinks() == 0
		l.joined = true
		s.promote(l)
		if wasCutOff {
			for _, n := range s.nodes {
				s.revive(n)
			}
		}
		s.mergeRoutes(r.Routes)
		s.resumeAll()
	case retryable(r.Code):
		// Keep the link: its node can still tell an operator what it waits for.
		s.trouble = fmt.Errorf("%s is not ready: %s", l.node.addr, r.Message)
		s.promote(l)
		s.resumeAll()
	case r.Code == api.Code_DENIED:
		s.deny(l, answerError(r))
	default:
		s.fail(l, answerError(r))
		s.failAdmin(l.node, answerError(r))
	}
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

// promote makes l its node's link, in place of any other.
func (s *Session) promote(l *link) {
	if n := l.node; n.trial == l {
		s.hangUp(n.link)
		n.link, n.trial, n.failures, n.tunnel = l, nil, 0, false
		s.timers.stop(&n.rest)
		n.forgetOutage()
	}
	l.startChecks()
}

// revive is for a node that is likely to have come back. Its past failures say
// nothing now, and a connection that sat through the outage may be many seconds
// into TCP's back-off, so a fresh one is quicker.
func (s *Session) revive(n *node) {
	switch {
	case n.link != nil && !n.link.suspect():
	case n.failures > 0:
		s.hangUp(n.trial)
		s.timers.stop(&n.rest)
		n.failures, n.tunnel = 0, false
		s.dial(n, false)
	case n.link != nil:
		s.dial(n, false)
	}
}

// fail closes l, and rests its node before work may dial it again.
func (s *Session) fail(l *link, err error) {
	n := l.node
	s.trouble = fmt.Errorf("%s: %w", n.addr, err)
	s.hangUp(l)
	s.timers.set(&n.rest, s.world.Now()+s.jitter(min(redialMin<<min(3*n.failures, 8), redialMax)))
	n.failures++
	s.resumeAll()
}

// hangUp closes l, if there is one, and takes back the attempts that it carried.
func (s *Session) hangUp(l *link) {
	if l == nil {
		return
	}
	delete(s.links, l.id)
	l.closed = true
	s.release(&l.probe)
	s.timers.stop(&l.check)
	s.world.Close(l.id)
	if l.node.trial == l {
		l.node.trial = nil
		return
	}
	l.node.link = nil
	for _, sh := range s.activeShards() {
		sh.writes.linkLost(l)
	}
	s.eachTask(func(t task) { t.linkLost(l) })
}

// healthyLinks counts the members that the session is in touch with.
func (s *Session) healthyLinks() (count int) {
	for _, n := range s.members {
		if n.link.healthy() {
			count++
		}
	}
	return count
}

// keepSpares dials more nodes while fewer than minLinks are in touch. It dials one
// more than it needs, so that a dead address doesn't hold it up.
func (s *Session) keepSpares() {
	links := s.healthyLinks()
	if links >= minLinks {
		return
	}
	for _, n := range s.nodes {
		if n.trial != nil && n.trial.spare {
			links++
		}
	}
	for links <= minLinks && s.dialAnother(s.members) {
		links++
	}
	// The seeds are the way back if every member that we know of has gone.
	for links <= minLinks && s.healthyLinks() == 0 && s.dialAnother(s.seeds) {
		links++
	}
}

// widen dials one more member. It is for when work is stuck although links are
// healthy: the nodes that we hear from may be the ones that are cut off.
func (s *Session) widen() {
	if now := s.world.Now(); now >= s.widened+widenInterval {
		s.widened = now
		s.dialAnother(s.members)
	}
}

// dialAnother dials the next of nodes that has no link, and reports if there was one.
func (s *Session) dialAnother(nodes []*node) bool {
	for range nodes {
		s.rotation++
		n := nodes[s.rotation%len(nodes)]
		if n.link != nil {
			continue
		}
		if l := s.dial(n, n.tunnel); l != nil {
			l.spare = true
			return true
		}
	}
	return false
}
