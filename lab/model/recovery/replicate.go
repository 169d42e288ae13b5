package recovery

import "slices"

// This file follows writer.go, replicate.go, follower.go and commit.go of package shardlog.

// active reports whether a replica still takes, acknowledges or commits records.
func (m *shard) active(r replica) bool {
	switch {
	case r.role == outsider:
		return false
	case r.restarted && !m.resumes(r):
		return false
	}
	return !r.sealed || m.ignoresSeal(r)
}

// write has a writer number a record, give it to its disk and send it, without waiting for the sync.
func (m *shard) write(s state, n nodeID, e epoch, out *steps) {
	r := *s.nodes[n].in(e)
	if r.role != writer || !m.active(r) || r.tail == maxOffsets || s.written.count() == m.appends {
		return
	}
	p := position{e, r.tail}
	if s.written.has(p) {
		s.broken = positionReused
	}
	s.written |= only(p)
	s.nodes[n].store(p)
	out.Add(m.settle(s), "%v writes %v", n, p)
}

// take has a follower receive the next record.
func (m *shard) take(s state, n nodeID, e epoch, out *steps) {
	r := *s.nodes[n].in(e)
	p := position{e, r.tail}
	if r.role != follower || !m.active(r) || r.tail == maxOffsets || !s.written.has(p) {
		return
	}
	s.nodes[n].store(p)
	out.Add(m.settle(s), "%v takes %v", n, p)
}

// store queues a record for the disk. The node has taken up its epoch by then, and so left the earlier ones.
func (n *node) store(p position) {
	n.sealThrough(p.epoch - 1)
	n.queued |= only(p)
	n.in(p.epoch).tail++
}

// sync finishes the oldest write that is queued.
func (m *shard) sync(s state, n nodeID, out *steps) {
	node := &s.nodes[n]
	if node.queued == 0 {
		return
	}
	p := node.queued.first()
	node.queued &^= only(p)
	node.disk |= only(p)
	if m.mutant == followerDeliversEarly && node.in(p.epoch).role == follower {
		s.promise(p.epoch, p.offset+1)
	}
	out.Add(m.settle(s), "%v syncs %v", n, p)
}

// synced returns how much of an epoch this boot has taken and synced.
func (n *node) synced(e epoch) offset { return n.in(e).tail - offset(n.queued.of(e).count()) }

func (m *shard) acknowledge(s *state, n nodeID) {
	node := &s.nodes[n]
	for e := epoch(1); e <= m.epochs; e++ {
		r := node.in(e)
		if r.role != follower || !m.active(*r) {
			continue
		}
		r.acked = max(r.acked, node.synced(e))
		if m.mutant == ackBeforeSync {
			r.acked = r.tail
		}
	}
}

// commit has a writer count its own syncs and the acknowledgements, and tell
// clients of what two replicas have synced.
func (m *shard) commit(s state, n nodeID, e epoch, out *steps) {
	if r := *s.nodes[n].in(e); r.role != writer || !m.active(r) {
		return
	}
	var tails [maxNodes]offset
	for i := range s.nodes {
		tails[i] = s.nodes[i].in(e).acked
	}
	tails[n] = s.nodes[n].synced(e)
	slices.Sort(tails[:])
	end := tails[maxNodes-2]
	if m.mutant == oneCopyCommits {
		end = tails[maxNodes-1]
	}
	s.promise(e, end)
	out.Add(s, "%v commits epoch %d up to offset %d", n, e, end)
}

// promise tells clients of an epoch's records below end.
func (s *state) promise(e epoch, end offset) {
	for o := s.start[e]; o < end; o++ {
		if s.promised[o] != 0 && s.promised[o] != e {
			s.broken = offsetReused
		}
		s.promised[o] = e
	}
}
