package clientcore

import (
	"errors"
	"slices"
	"time"
)

// A session whose only way in is one address, such as a load balancer's, has a relay that it did
// not choose. If that node froze, a new connection might go to it again until the balancer noticed. So
// the session keeps two links through that address, to different nodes, and each is the other's twin.
// All work goes by one of them, the main one, so that it shares packets. It moves to the other when
// that link breaks or alone stops answering, or when the routes show that its node has been relieved.

const (
	// A link is left for its twin after this many times the session's patience.
	twinPatiences = 3
	// quickTwinDials is how often in a row a link may find its twin's node before the address is taken to have only that one.
	quickTwinDials = 8
)

var (
	errSameNode = errors.New("another link has the same node")
	errRelieved = errors.New("its node has been relieved")
)

// twins are the two nodes that stand for the session's one seed.
type twins struct {
	// pair is empty until the session has found that it needs them.
	pair []*node
	// main is the index of the one that work goes by.
	main int
	// leavesFirst is Config.LeavesFirstNode, until it has.
	leavesFirst bool
	// staysUntil is when work may next move for no better reason than a comparison of pings.
	staysUntil time.Duration
	// repeats counts the dials in a row that have found the other link's node.
	repeats int
}

// isBehindOneAddress reports whether the session's only seed is no member, and no member can be dialled.
func (s *Session) isBehindOneAddress() bool {
	if len(s.seeds) != 1 || s.isGateway() || len(s.members) < 2 || slices.Contains(s.members, s.seeds[0]) {
		return false
	}
	tookDetour := s.twins.pair != nil || slices.ContainsFunc(s.members, func(n *node) bool { return n.via != nil })
	return s.onlySeeds || (tookDetour && s.healthyLinks() == 0)
}

// keepTwins dials whichever of the two links is missing.
func (s *Session) keepTwins() {
	if !s.isBehindOneAddress() {
		return
	}
	if s.twins.pair == nil {
		s.twins.pair = []*node{s.seeds[0], s.addNode(s.seeds[0].addr)}
	}
	for _, n := range s.twins.pair {
		s.dial(n)
	}
}

// twin returns the other link through l's address, or nil.
func (l *link) twin() *link {
	if i := slices.Index(l.s.twins.pair, l.node); i >= 0 {
		return l.s.twins.pair[1-i].link
	}
	return nil
}

// leaveIfSameAsTwin closes a new link that has reached its twin's node, and reports whether it did.
func (l *link) leaveIfSameAsTwin() bool {
	s, twin := l.s, l.twin()
	if !twin.healthy() || twin.member != l.member {
		s.twins.repeats = 0
		return false
	}
	rest := redialMin
	if s.twins.repeats++; s.twins.repeats > quickTwinDials {
		rest = min(time.Duration(s.twins.repeats-quickTwinDials)*redialMax, probeSeldom)
	}
	s.hangUp(l, errSameNode)
	s.timers.set(&l.node.rest, s.world.Now()+s.jitter(rest))
	return true
}

// compareWithTwin pings both links once l has been silent for the session's patience, and leaves l if only
// the twin answers. A slow cluster or a dead target silences both or neither. It returns when to look again.
func (l *link) compareWithTwin(now time.Duration) time.Duration {
	if !l.healthy() || !l.waiting() || !l.twin().healthy() {
		return Never
	}
	s, twin := l.s, l.twin()
	// Nodes that space their clients are all late now and then. A client that moved for it
	// would add all its watches and writes to their load. If its node is dead, the routes will say so.
	if l.gate.spacing > 0 || now < s.twins.staysUntil {
		return Never
	}
	if s.world.LastByte != nil {
		l.silentSince = max(l.silentSince, s.world.LastByte(l.id))
	}
	switch silence, patience := now-l.silentSince, s.vigil.patience; {
	case silence < patience:
		return l.silentSince + patience
	case l.probe.link == nil || twin.proven <= l.silentSince:
		l.sendProbe()
		twin.sendProbe()
	case silence >= twinPatiences*patience:
		s.twins.staysUntil = now + twinStay
		l.leaveForTwin(errSilent)
	}
	return now + s.vigil.patience
}

// mainLink returns the twin that work goes by, or nil.
func (s *Session) mainLink() *link {
	if s.twins.pair == nil {
		return nil
	}
	return s.twins.pair[s.twins.main].link
}

// leaveRelievedTwin follows new routes. The nodes tell a dead or slow member from a busy cluster sooner than a
// client can, and take its shards. Its clients must leave too, or it would hold up their work for every shard.
func (s *Session) leaveRelievedTwin() {
	if first := s.mainLink(); s.twins.leavesFirst && first.healthy() && first.twin().healthy() {
		s.twins.leavesFirst = false
		first.leaveForTwin(errUnused)
	}
	for _, n := range s.twins.pair {
		l := n.link
		if !l.healthy() || !l.twin().healthy() || !slices.ContainsFunc(s.members, func(m *node) bool { return m.via == l }) {
			continue
		}
		if !s.isWriter(s.node(l.member)) && s.isWriter(s.node(l.twin().member)) {
			l.leaveForTwin(errRelieved)
		}
	}
}

// leaveForTwin moves all work, even what is in flight. l is up again at its next answer.
func (l *link) leaveForTwin(why error) {
	l.passToTwin()
	l.becomeSuspect(l.s.world.Now(), why)
}

// passToTwin makes l's twin the relay for every node that l was that for.
func (l *link) passToTwin() {
	if twin := l.twin(); twin.healthy() {
		l.s.twins.main = slices.Index(l.s.twins.pair, twin.node)
		for _, n := range l.s.nodes {
			if n.via == l {
				n.via = twin
				n.forgetWay()
			} else if n.isScoutedBy(l) {
				n.seekDetourNow()
			}
		}
	}
}
