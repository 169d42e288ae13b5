package recovery

import "fmt"

// This file follows takeover.go in packages shardlog, shardmap and epochstore.
//
// Only the map's open epoch is taken over here. Followers that have not heard of a close could
// go on agreeing, so every close is checked against all that they could still agree on.

// An agreement is a follower's part in a takeover of the open epoch. A restart
// leaves it, since its messages may still arrive, but the node then only knows what it has saved.
type agreement struct {
	// asked is set for the follower that would write the next epoch. joined is set for either
	// once it has sealed the epoch and sent its tail.
	asked, joined bool
	tail          offset
	// withdrawn is set once it has answered a seal, and waived once it has confirmed that its grant is revoked.
	withdrawn, waived bool
	// grant is the latest that it has confirmed, which is 0 or 1.
	grant uint8
	// accepted is set once it has accepted an end, saved once that is synced, and
	// confirmed once it has said so, or has itself taken it for settled.
	accepted, saved, confirmed bool
}

func (a agreement) rank() (rank int) {
	for _, b := range [...]bool{a.asked, a.joined, a.withdrawn, a.waived, a.accepted, a.saved, a.confirmed} {
		rank = rank<<1 | bit(b)
	}
	return rank<<3 | int(a.tail)<<1 | int(a.grant)
}

// A verdict is that of a grant's witness. One that has restarted gives none, which is as if it were never asked.
type verdict uint8

const (
	undecided verdict = iota
	forFollowers
	forWriter
)

// arbitrate has the writer name a second witness, and has each witness get its first claim.
func (m *shard) arbitrate(s state, a, b nodeID, out *steps) {
	nodes, _ := s.seats()
	w := *s.nodes[nodes[0]].in(s.open)
	if m.regrants && s.grant == 0 && m.active(w) {
		next := s
		next.grant = 1
		out.Add(next, "the writer names another witness")
	}
	for grant := range s.grant + 1 {
		if s.verdicts[grant] != undecided && m.mutant != witnessChangesSides {
			continue
		}
		next := s
		if w.sealed && !w.restarted {
			next.verdicts[grant] |= forWriter
			out.Add(m.settle(next), "witness %d sides with the writer", grant)
		}
		for _, n := range [...]nodeID{a, b} {
			if own := s.nodes[n].agreement; own.asked && own.grant == grant {
				next.verdicts[grant] = s.verdicts[grant] | forFollowers
				out.Add(next, "witness %d sides with the followers", grant)
			}
		}
	}
}

// confirmGrant has a follower take the writer's second grant.
func (m *shard) confirmGrant(s state, n nodeID, out *steps) {
	node := &s.nodes[n]
	if node.agreement.grant < s.grant && !node.in(s.open).sealed {
		node.agreement.grant = s.grant
		out.Add(m.settle(s), "%v confirms the second grant", n)
	}
}

// grantMayBeUsed reports whether the writer must still reckon with a takeover, once it has heard all that was sent to it.
func (m *shard) grantMayBeUsed(s *state) bool {
	a, b, may := m.followersMayEnd(s)
	first, second := s.nodes[a].agreement, s.nodes[b].agreement
	if !may || first.waived || second.waived || m.mutant == writerEndsAlone {
		return false
	}
	oldest := max(first.grant, second.grant)
	if m.mutant == firstWitnessForgotten {
		oldest = s.grant
	}
	return s.verdicts[oldest]&forWriter == 0 || s.verdicts[s.grant]&forWriter == 0
}

// followersMayEnd reports whether the open epoch can be taken over, and if so returns its followers.
func (m *shard) followersMayEnd(s *state) (first, second nodeID, may bool) {
	if !m.takeovers || s.open > m.epochs {
		return 0, 0, false
	}
	nodes, count := s.seats()
	return nodes[1], nodes[2], count == len(nodes)
}

// agreedEnd returns the end that follows from the two tails, once both are sent.
func (m *shard) agreedEnd(s *state) offset {
	a, b, _ := m.followersMayEnd(s)
	if m.mutant == shorterTailEnds {
		return min(s.nodes[a].agreement.tail, s.nodes[b].agreement.tail)
	}
	return max(s.nodes[a].agreement.tail, s.nodes[b].agreement.tail)
}

// agree takes each step that a follower may take next.
func (m *shard) agree(s state, out *steps) {
	a, b, may := m.followersMayEnd(&s)
	if !may {
		return
	}
	m.arbitrate(s, a, b, out)
	for _, pair := range [...][2]nodeID{{a, b}, {b, a}} {
		n, fellow := pair[0], pair[1]
		if s.nodes[n].in(s.open).restarted {
			continue
		}
		m.confirmGrant(s, n, out)
		m.waive(s, n, out)
		m.join(s, n, fellow, out)
		m.accept(s, n, fellow, out)
		m.saveAcceptance(s, n, out)
		m.takeOver(s, n, fellow, out)
	}
}

func (m *shard) waive(s state, n nodeID, out *steps) {
	node := &s.nodes[n]
	if m.handovers && !node.agreement.waived && (!node.in(s.open).sealed || m.mutant == sealedFollowerWaives) {
		node.agreement.waived = true
		out.Add(m.settle(s), "%v confirms that the grant is revoked", n)
	}
}

// join has a follower ask for a takeover, whatever has become of the writer, or answer the other's request.
func (m *shard) join(s state, n, fellow nodeID, out *steps) {
	node := &s.nodes[n]
	r := *node.in(s.open)
	asker := s.nodes[fellow].agreement
	if r.sealed || node.agreement.waived || asker.asked && !m.heedsGrant(node.agreement, asker.grant) {
		return
	}
	node.sealThrough(s.open)
	node.agreement.joined, node.agreement.tail = true, r.tail
	if asker.asked {
		out.Add(m.settle(s), "%v seals epoch %d, and answers with the tail %d", n, s.open, r.tail)
	} else {
		node.agreement.asked = true
		out.Add(m.settle(s), "%v seals epoch %d, and asks to take over with the tail %d", n, s.open, r.tail)
	}
}

func (m *shard) heedsGrant(a agreement, grant uint8) bool {
	return a.grant <= grant || m.mutant == replacedGrantHeeded
}

// accept has a follower that knows both tails give its disk the records that it lacks, and its acceptance.
func (m *shard) accept(s state, n, fellow nodeID, out *steps) {
	node := &s.nodes[n]
	a := &node.agreement
	if !a.joined || a.accepted || !s.nodes[fellow].agreement.joined || a.withdrawn && m.mutant != acceptsAfterSeal {
		return
	}
	end := m.agreedEnd(&s)
	for node.in(s.open).tail < end {
		node.store(position{s.open, node.in(s.open).tail})
	}
	a.accepted = true
	out.Add(m.settle(s), "%v accepts the end %d", n, end)
}

func (m *shard) saveAcceptance(s state, n nodeID, out *steps) {
	if a := &s.nodes[n].agreement; a.accepted && !a.saved {
		a.saved = true
		out.Add(m.settle(s), "%v syncs its acceptance", n)
	}
}

func (m *shard) confirm(s *state, n nodeID) {
	node := &s.nodes[n]
	a := &node.agreement
	if !a.accepted || node.in(s.open).restarted {
		return
	}
	recordsSynced := node.queued.of(s.open) == 0 || m.mutant == confirmsUnsyncedTail
	saved := a.saved || m.mutant == confirmsUnsavedAcceptance || a.asked && m.mutant == askerSavesNothing
	a.confirmed = a.confirmed || recordsSynced && saved
}

// takeOver has the follower that asked begin the next epoch.
func (m *shard) takeOver(s state, n, fellow nodeID, out *steps) {
	own, other := s.nodes[n].agreement, s.nodes[fellow].agreement
	if s.takenOver || !own.asked || !own.confirmed || !other.confirmed && m.mutant != oneAcceptanceIsEnough {
		return
	}
	if s.verdicts[own.grant]&forFollowers == 0 && m.mutant != witnessNotAsked {
		return
	}
	if s.handedOver {
		s.broken = twoNextEpochs
	}
	end := m.agreedEnd(&s)
	s.promise(s.open, end)
	m.castAgreed(&s)
	s.handedOver, s.takenOver = true, true
	m.beginNext(&s, end)
	out.Add(m.settle(s), "%v takes over: epoch %d begins at offset %d", n, s.open+1, end)
}

// castAgreed gives the next epoch the replicas of the open one, whatever the plan said.
func (m *shard) castAgreed(s *state) {
	if s.open == m.epochs {
		return
	}
	for n := range s.nodes {
		node := &s.nodes[n]
		old := *node.in(s.open)
		next := replica{role: min(old.role, follower), restarted: old.restarted}
		if node.agreement.asked {
			next.role = writer
		}
		*node.in(s.open + 1) = next
	}
}

// beginNext is begin, and also serves for the epoch after a config's last, which has no replicas.
func (m *shard) beginNext(s *state, start offset) {
	if s.start[s.open+1] = start; s.open < m.epochs {
		s.begin(s.open+1, start)
	}
}

// mayYetTakeOver reports whether the followers have gone on, or still could.
func (m *shard) mayYetTakeOver(s *state) bool {
	a, b, may := m.followersMayEnd(s)
	mayConfirm := func(n nodeID) bool {
		r, own := *s.nodes[n].in(s.open), s.nodes[n].agreement
		mayAccept := own.joined && (!own.withdrawn || m.mutant == acceptsAfterSeal) || !r.sealed && !own.waived
		return own.confirmed && !own.asked || !r.restarted && (own.accepted || mayAccept)
	}
	// mayAsk reports whether a follower has asked or still could, by a grant that its fellow and its witness may heed.
	mayAsk := func(n, fellow nodeID) bool {
		own, other := s.nodes[n].agreement, s.nodes[fellow].agreement
		newest := s.grant
		if own.asked {
			newest = own.grant
		}
		for grant := own.grant; grant <= newest && (own.asked || !own.joined && !other.asked); grant++ {
			witnessMay := s.verdicts[grant] != forWriter || m.mutant == witnessNotAsked || m.mutant == witnessChangesSides
			if witnessMay && m.heedsGrant(other, grant) {
				return true
			}
		}
		return false
	}
	return s.takenOver || may && mayConfirm(a) && mayConfirm(b) && (mayAsk(a, b) || mayAsk(b, a))
}

// closeAsAgreed is the close of a recovery that has found an acceptance.
func (m *shard) closeAsAgreed(s state, end offset, why any, out *steps) {
	if s.handedOver && !s.takenOver {
		s.broken = twoNextEpochs
	}
	if end != m.agreedEnd(&s) {
		s.broken = endMoved
	}
	if !s.takenOver {
		m.castAgreed(&s)
		m.beginNext(&s, end)
	}
	s.handedOver = true
	m.openPlanned(s, end, fmt.Sprint(why, ", as a follower has accepted"), out)
}

// mayShowAcceptance says whether a node's answer to a seal can have its acceptance, and whether it can lack one.
func (n *node) mayShowAcceptance(restarted bool) (with, without bool) {
	if !restarted {
		return n.agreement.accepted, !n.agreement.accepted
	}
	return n.agreement.saved, !n.agreement.saved || n.bad
}

// hasWaiver reports whether the open epoch's writer may hand over as far as its followers are concerned.
func (m *shard) hasWaiver(s *state) bool {
	a, b, may := m.followersMayEnd(s)
	return !may || s.nodes[a].agreement.waived || s.nodes[b].agreement.waived || m.mutant == handoverWithoutWaiver
}
