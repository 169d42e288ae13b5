package recovery

// This file follows handover.go in packages shardlog and shardmap.
//
// The model seals an epoch only once the map has it. The code may seal one that a handover has just
// begun, but its close then carries the handover's. That gives no other outcome than if the map had
// recorded the handover before the seal, which the model allows at any time.

// latest returns the newest epoch that any node may be in.
func (s *state) latest() epoch { return s.open + epoch(bit(s.handedOver)) }

// plan has the map fix the replicas of the next epoch while the open one goes on. A proposal
// may arrive late, so that can happen whatever has become of the writer.
func (m *shard) plan(s state, out *steps) {
	if !m.handovers || s.planned || s.takenOver || s.open >= m.epochs {
		return
	}
	s.planned = true
	for next, cast := range m.casts(s, s.open+1) {
		out.Add(next, "the map plans epoch %d with %v", s.open+1, cast)
	}
}

// handOver has a writer whose records are all committed leave its epoch, and tell the others that the planned one has begun.
func (m *shard) handOver(s state, n nodeID, out *steps) {
	if !s.planned || s.handedOver && !s.takenOver || !m.hasWaiver(&s) {
		return
	}
	r := *s.nodes[n].in(s.open)
	committed := r.tail == s.start[s.open] || r.role != outsider && s.promised[r.tail-1] == s.open
	entitled := r.role == writer || r.role == follower && m.mutant == followerHandsOver
	running := !r.restarted || m.mutant == restartedWriterHandsOver
	if !entitled || !running || !committed && m.mutant != handoverBeforeCommit {
		return
	}
	if s.takenOver {
		s.broken = twoNextEpochs
	}
	s.nodes[n].sealThrough(s.open)
	s.handedOver = true
	s.begin(s.open+1, r.tail)
	out.Add(m.settle(s), "%v hands over: epoch %d begins at offset %d", n, s.open+1, r.tail)
}

// recordHandover has the map take the close of a handover, which every node that has heard of it proposes.
func (m *shard) recordHandover(s state, out *steps) {
	if s.handedOver {
		if !s.takenOver && m.mayYetTakeOver(&s) {
			s.broken = twoNextEpochs
		}
		m.openPlanned(s, s.start[s.open+1], "the handover's close arrives", out)
	}
}

// openPlanned closes an epoch that has a plan. A recovery that has not heard of a handover must arrive at the same end.
func (m *shard) openPlanned(s state, end offset, why any, out *steps) {
	s.leaveOpenEpoch()
	if !s.handedOver {
		s.begin(s.open, end)
	} else if end != s.start[s.open] {
		s.broken = endMoved
	}
	s.planned, s.handedOver = false, false
	out.Add(m.settle(s), "%v: epoch %d opens as planned", why, s.open)
}

// begin fixes where an epoch starts whose replicas are named already.
func (s *state) begin(e epoch, start offset) {
	s.start[e] = start
	for n := range s.nodes {
		if r := s.nodes[n].in(e); r.role != outsider {
			r.tail = start
		}
	}
}
