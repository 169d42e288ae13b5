package clientcore

import (
	"slices"
	"time"
)

// A node is silent when it owes an answer and has sent nothing for the session's patience, or when
// the way to it has broken. Work that waits for a silent node is hedged (hedge.go). Silence is judged
// for each node and not for each link, because a forwarder's link stays lively when one target dies.
//
// The patience is learnt. Each false alarm lengthens it by one part in patienceGrowth, and each
// timely answer shortens it by one in patienceDecay, so it settles where about 2% of waits outlast it.
const patienceGrowth, patienceDecay = 8, 512

// In the rush of a failover the nodes that are left answer late, and hedging their work too would double it. So for
// failoverRush after one node has fallen silent or a writer has changed, the others get rushPatiences times as long.
const rushPatiences = 4

// A hearing is what the session has lately heard from one node.
type hearing struct {
	// awaited counts the attempts that the node has yet to answer.
	awaited int
	// quietSince is when it last answered, or began to owe an answer.
	quietSince time.Duration
	silent     bool
}

// A vigil looks for silent nodes. It has no timer in the heap, which every request would have to move.
type vigil struct {
	patience time.Duration
	// awaited is the sum of the nodes' counts. While it is 0, checkAt is Never.
	awaited int
	checkAt time.Duration
	// excused is set if the last check ran late, and was put off.
	excused bool
	// alarmEnds and rushEnds are failoverRush after a node was found silent, unless it has since spoken, and after a writer changed.
	alarmEnds, rushEnds time.Duration
}

// silentAt returns when n will have been quiet for too long.
func (v *vigil) silentAt(n *node) time.Duration {
	since := n.quietSince + n.held()
	return min(max(since+v.patience, v.alarmEnds, v.rushEnds), since+rushPatiences*v.patience)
}

// await counts a among the attempts that its link and its node must answer.
func (a *attempt) await(now time.Duration) {
	n, v := a.node, &a.node.s.vigil
	a.awaited = true
	a.link.asked(now)
	if a.timed = a.link.state != dialling; !a.timed { // A node that can't be dialled may answer by a detour.
		return
	}
	if n.awaited == 0 {
		n.quietSince, v.checkAt = now, min(v.checkAt, now+a.link.gate.spacing+v.patience)
	}
	n.awaited++
	v.awaited++
}

// settle undoes await.
func (a *attempt) settle() {
	if a.awaited {
		a.awaited = false
		a.link.awaited--
	}
	if !a.timed {
		return
	}
	v := &a.node.s.vigil
	a.timed = false
	a.node.awaited--
	if v.awaited--; v.awaited == 0 {
		v.checkAt = Never
	}
}

// heard notes a response from n. awaited says that it is the first to its request.
func (n *node) heard(now time.Duration, awaited bool) {
	v := &n.s.vigil
	n.quietSince, n.shunnedUntil = now, 0
	switch {
	case n.silent:
		n.silent = false
		v.patience = min(v.patience+v.patience/patienceGrowth, longestPatience)
		v.alarmEnds, v.checkAt = 0, min(v.checkAt, now)
	case awaited:
		v.patience = max(v.patience-v.patience/patienceDecay, shortestPatience)
	}
}

// checkSilence finds the nodes that have fallen silent, and has their work hedged.
func (s *Session) checkSilence(now time.Duration) {
	v := &s.vigil
	// If this process was paused, the answers may be waiting unread.
	if v.excused = !v.excused && now > v.checkAt+lateSilenceCheck; v.excused {
		v.checkAt = now + lateSilenceCheck
		return
	}
	v.checkAt = Never
	for _, n := range s.twins.pair {
		due := n.link.compareWithTwin(now) // This may send, and so move checkAt.
		v.checkAt = min(v.checkAt, due)
	}
	found := false
	for _, n := range s.nodes {
		switch due := v.silentAt(n); {
		case n.silent || n.awaited == 0:
		case due > now:
			v.checkAt = min(v.checkAt, due)
		default:
			n.silent, found, v.alarmEnds = true, true, now+failoverRush
		}
	}
	if found {
		s.hedgeAll()
	}
}

// onSilent takes a node's word that the cluster has lost touch with a writer, and has room for hedges.
// That comes sooner than the session's own patience runs out, unless its work has waited from the start.
func (s *Session) onSilent(addr string) {
	i := slices.IndexFunc(s.nodes, func(n *node) bool { return n.addr == addr })
	if i < 0 || s.nodes[i].shards == 0 || s.nodes[i].isShunned() {
		return
	}
	n, now := s.nodes[i], s.world.Now()
	n.silent, n.shunnedUntil = true, now+shunFor
	s.vigil.alarmEnds, s.hedges.welcomeUntil = now+failoverRush, max(s.hedges.welcomeUntil, now+failoverRush)
	s.hedgeAll()
	if n.isWatchedInVain() {
		s.moveWatchesSoon(now)
	}
}

// silenceNodesBehind is for a link that has failed.
func (s *Session) silenceNodesBehind(l *link) {
	for _, n := range s.nodes {
		n.silent = n.silent || n.way() == l
	}
}
