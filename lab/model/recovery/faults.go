package recovery

// restart loses a node's unsynced records and its seals. Whatever map its disk
// has, no epoch so far names the new boot.
func (m *shard) restart(s state, n nodeID, out *steps) {
	node := &s.nodes[n]
	node.queued = 0
	for e := epoch(1); e <= m.epochs; e++ {
		if r := node.in(e); r.role != outsider {
			r.restarted, r.sealed, r.tail = true, false, s.start[e]
		}
	}
	if m.mutant == vouchForBadDisk {
		node.suspect = false
	}
	out.Add(m.settle(s), "%v restarts", n)
}

// spoilDisk has a disk go bad, which covers both damage and, with a restart, an old copy.
// Neither can be vouched for: the node remembers the one, and the operator the other.
func (m *shard) spoilDisk(s state, n nodeID, out *steps) {
	node := &s.nodes[n]
	othersAreGood := s.spoiledIn == 0 || m.mutant == twoBadDisksAtOnce
	if node.bad || node.removed || !othersAreGood || s.badDisks == m.badDisks {
		return
	}
	node.bad, node.suspect = true, true
	s.badDisks, s.spoiledIn = s.badDisks+1, s.open+epoch(bit(s.planned || s.takenOver))
	out.Add(m.settle(s), "%v's disk goes bad", n)
	if m.mutant == damageForgottenEarly && s.open <= m.epochs && m.active(*node.in(s.open)) {
		node.suspect = false
		out.Add(m.settle(s), "%v's disk is damaged, but it finds nothing to repair", n)
	}
}

// mayHold reports whether a disk can have just these left, of the offsets that were written to it.
func (n *node) mayHold(held, written offsets) bool {
	return held == written || (n.bad && held&^written == 0)
}

// remove has the map strike off a node whose disk is bad. The node may run on, since it
// need not hear of that. An empty disk is a new member, so it is a removal together
// with a node that has taken no part yet.
func (m *shard) remove(s state, n nodeID, out *steps) {
	if node := &s.nodes[n]; node.bad && !node.removed {
		node.removed, s.spoiledIn = true, s.open+epoch(bit(s.planned || s.takenOver))
		out.Add(s, "the map removes %v", n)
	}
}

// repair has a node copy the closed epochs, if that puts each of their records on two
// good disks again. The bad disk must have lost nothing of the open epoch, since until its
// close nobody knows which of its records matter, and the disk's answers still count.
func (m *shard) repair(s state, n nodeID, out *steps) {
	if s.spoiledIn == 0 || s.badDisks == m.badDisks || s.nodes[n].removed {
		return
	}
	for i := range s.nodes {
		node := &s.nodes[i]
		if !node.bad {
			continue
		}
		tooSoon := s.spoiledIn >= s.open || node.disk.of(s.open)|node.disk.of(s.latest()) != 0
		if tooSoon && m.mutant != repairedInOpenEpoch {
			return
		}
		node.bad, node.suspect, node.disk, node.index = false, false, 0, 0
	}
	for o := range s.start[s.open] {
		p := position{s.locate(o), o}
		s.nodes[n].disk |= only(p)
		if o < s.forgotten {
			s.nodes[n].index |= only(p)
		}
		if s.copies(p) < 2 || (o < s.forgotten && s.indexes(p) < 2) {
			return
		}
	}
	s.spoiledIn = 0
	out.Add(m.settle(s), "%v copies the closed epochs, and repair is done", n)
}
