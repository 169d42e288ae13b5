package recovery

import (
	"fmt"
	"iter"
)

// This file follows seal.go, copy.go and close.go of package shardlog, and the close in package shardmap.

// seal has a replica of the open epoch receive a seal, which any node may send at any time.
// Sealing a closed epoch would only stop a replica that need not go on anyway.
func (m *shard) seal(s state, n nodeID, out *steps) {
	if s.open > m.epochs {
		return
	}
	a := &s.nodes[n].agreement
	if !m.active(*s.nodes[n].in(s.open)) && (!a.joined || a.withdrawn) {
		return
	}
	a.withdrawn = a.joined
	s.nodes[n].sealThrough(s.open)
	out.Add(m.settle(s), "%v seals epoch %d", n, s.open)
}

func (n *node) sealThrough(last epoch) {
	for e := epoch(1); e <= last; e++ {
		r := n.in(e)
		r.sealed = r.role != outsider
	}
}

// reply has a replica of the open epoch answer a seal, once all that it has taken is
// synced. One that has restarted is as good as sealed. An operator vouches for it
// whenever that would be true, and it answers both before and after.
func (m *shard) reply(s *state, n nodeID) {
	if s.open > m.epochs {
		return
	}
	node := &s.nodes[n]
	r := *node.in(s.open)
	final := r.sealed || !m.active(r) || m.mutant == tailWithoutSeal
	synced := node.queued.of(s.open) == 0 || m.mutant == replyBeforeSync
	agreeing := node.agreement.joined && !node.agreement.withdrawn && !r.restarted
	if r.role == outsider || !final || !synced || agreeing {
		return
	}
	with, without := node.mayShowAcceptance(r.restarted)
	if _, _, may := m.followersMayEnd(s); may && r.role == writer && !r.restarted {
		// A writer may not have heard yet that its grant is void, and its reply is then marked.
		with, without = true, !m.grantMayBeUsed(s)
	}
	add := func(r reply) {
		for i, may := range [...]bool{without, with} {
			if may {
				node.replies[i].add(r)
			}
		}
	}
	written := offsetsOf(node.disk, s.open)
	for held := range written + 1 {
		if !node.mayHold(held, written) {
			continue
		}
		if !r.restarted {
			add(reply{standing: running, held: held, tail: node.synced(s.open)})
			if s.handedOver && m.mutant == replyAfterHandover {
				add(reply{standing: running, held: held})
			}
			continue
		}
		add(reply{standing: restarted, held: held})
		if !node.suspect {
			add(reply{standing: vouchedFor, held: held})
		}
	}
}

// recover takes the next step of every recovery that has chosen an end for the open epoch.
func (m *shard) recover(s state, out *steps) {
	if m.mutant == closeWithoutCompare && 1 < s.open && s.open <= m.epochs {
		m.openNext(s, s.start[s.open], "the last close arrives again", out)
	}
	if s.open > m.epochs {
		return
	}
	for _, d := range m.decisions(&s) {
		if !d.evidence.Sufficient() {
			m.stall(s, d, out)
			continue
		}
		tail := span(s.open, d.from, d.end)
		for n := range nodeID(m.nodes) {
			m.copy(s, n, tail, out)
		}
		if m.safe(&s, tail) {
			m.close(s, d, out)
		}
	}
}

// stall is a recovery that finds too many bad disks, and would find the same if it asked again.
func (m *shard) stall(s state, d *decision, out *steps) {
	nodes, _ := s.seats()
	for _, a := range d.answers {
		node := &s.nodes[nodes[a.from]]
		changed := !node.mayHold(a.held, offsetsOf(node.disk, s.open))
		asksAgain := a.standing != running || m.mutant != firstReplyKept
		if asksAgain && changed {
			return
		}
	}
	s.broken = operatorNeeded
	out.Add(s, "%v", d)
}

// copy has any node fetch and sync the first record of a tail that it lacks.
func (m *shard) copy(s state, n nodeID, tail records, out *steps) {
	node := &s.nodes[n]
	lacking := tail &^ node.disk
	if lacking == 0 || node.queued != 0 || !s.written.has(lacking.first()) {
		return
	}
	node.sealThrough(s.open)
	node.disk |= only(lacking.first())
	out.Add(m.settle(s), "%v copies %v", n, lacking.first())
}

// safe reports whether two nodes can have said that they hold a tail. One may have
// lost it since, or been removed. But a removal that has been repaired is older than
// the open epoch, so every recovery knows of it.
func (m *shard) safe(s *state, tail records) bool {
	holders := 0
	for _, node := range s.nodes[:m.nodes] {
		if tail&^node.disk == 0 && (!node.removed || node.bad) {
			holders++
		}
	}
	return holders >= 2 || (holders == 1 && m.mutant == closeOnOneCopy)
}

// close has the map accept a recovery's end, after which all below it may be delivered.
func (m *shard) close(s state, d *decision, out *steps) {
	s.promise(s.open, d.end)
	if m.mutant == endFinalBeforeClose {
		out.Add(s, "%v, and its node delivers that much", d)
	}
	if d.agreed {
		m.closeAsAgreed(s, d.end, d, out)
		return
	}
	if m.mayYetTakeOver(&s) {
		s.broken = twoNextEpochs
	}
	if s.planned && m.mutant != closeIgnoresPlan {
		m.openPlanned(s, d.end, d, out)
	} else {
		m.openNext(s, d.end, d, out)
	}
}

// openNext opens an epoch, with each choice of a writer and one or two followers.
//
// It names the boots that are running. Naming an earlier boot would give a replica
// that takes nothing and whose reply counts for less, so it could close on no other end.
func (m *shard) openNext(s state, start offset, why any, out *steps) {
	s.leaveOpenEpoch()
	s.start[s.open], s.planned, s.handedOver = start, false, false
	if s.open > m.epochs {
		out.Add(m.settle(s), "%v: epoch %d is closed", why, s.open-1)
		return
	}
	for next, cast := range m.casts(s, s.open) {
		out.Add(m.settle(next), "%v: epoch %d opens with %v", why, s.open, cast)
	}
}

func (s *state) leaveOpenEpoch() {
	s.open++
	s.takenOver, s.grant, s.verdicts = false, 0, [2]verdict{}
	for n := range s.nodes {
		s.nodes[n].replies, s.nodes[n].agreement = answers{}, agreement{}
	}
}

// A cast is an epoch's replicas. If there is only one follower, second equals first.
type cast struct{ writer, first, second nodeID }

func (c cast) String() string {
	if c.second == c.first {
		return fmt.Sprintf("the writer %v and the follower %v", c.writer, c.first)
	}
	return fmt.Sprintf("the writer %v and the followers %v and %v", c.writer, c.first, c.second)
}

// casts yields s with each choice of an epoch's replicas among the members.
func (m *shard) casts(s state, e epoch) iter.Seq2[state, cast] {
	var members []nodeID
	for n := range nodeID(m.nodes) {
		if !s.nodes[n].removed {
			members = append(members, n)
		}
	}
	return func(yield func(state, cast) bool) {
		for _, w := range members {
			for i, first := range members {
				for _, second := range members[i:] {
					next := s.withReplica(e, w, writer).withReplica(e, first, follower).withReplica(e, second, follower)
					if w != first && w != second && !yield(next, cast{w, first, second}) {
						return
					}
				}
			}
		}
	}
}

func (s state) withReplica(e epoch, n nodeID, role role) state {
	*s.nodes[n].in(e) = replica{role: role, tail: s.start[e]}
	return s
}
