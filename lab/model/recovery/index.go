package recovery

import "fmt"

// This file follows the epoch index of package shardmap, which package shardlog keeps in checkpoints.

// checkpoint has a node apply the committed records, and save the epoch of each. For the
// offsets that the map has forgotten, it begins from its own checkpoint or a peer's.
func (m *shard) checkpoint(s state, n nodeID, out *steps) {
	if !m.forgets {
		return
	}
	node := &s.nodes[n]
	for _, source := range s.nodes[:m.nodes] {
		index := source.index
		if index.count() < int(s.forgotten) {
			continue
		}
		for o := offset(index.count()); o < maxOffsets; o++ {
			applied := s.promised[o]
			if held := node.disk.at(o); held != 0 && m.mutant == indexUncommitted {
				applied = held.first().epoch
			}
			if applied == 0 {
				break
			}
			index |= only(position{applied, o})
		}
		if index.count() > node.index.count() {
			saved := s
			saved.nodes[n].index = index
			out.Add(saved, "%v saves a checkpoint at offset %d", n, index.count())
		}
	}
}

// forgetEpoch drops a closed epoch from the map, once the checkpoints of two nodes have
// passed its end. The code waits for all replicas, of which there are at least two.
func (m *shard) forgetEpoch(s state, out *steps) {
	for e := epoch(1); e < s.open; e++ {
		end, saved := s.start[e+1], 0
		for _, node := range s.nodes[:m.nodes] {
			if node.index.count() >= int(end) && (!node.removed || node.bad) {
				saved++
			}
		}
		if end > s.forgotten && (saved >= 2 || (saved == 1 && m.mutant == forgetOnOneIndex)) {
			s.forgotten = end
			out.Add(s, "the map forgets epoch %d", e)
			return
		}
	}
}

// indexes counts the good disks whose checkpoint has a position.
func (s *state) indexes(p position) (copies int) {
	for _, node := range s.nodes {
		if !node.bad && !node.removed && node.index.has(p) {
			copies++
		}
	}
	return copies
}

// checkIndexes checks that a record whose epoch the map has forgotten can be found as
// surely as it is stored, and that no node would look for it in another epoch.
func (s *state) checkIndexes(p position) error {
	if p.offset >= s.forgotten {
		return nil
	}
	if copies := s.indexes(p); copies == 0 || (copies == 1 && s.spoiledIn == 0) {
		return fmt.Errorf("the map has forgotten the epoch of %v, and only %d good disks know it", p, copies)
	}
	for n, node := range s.nodes {
		if wrong := node.index.at(p.offset) &^ only(p); wrong != 0 {
			return fmt.Errorf("clients were told of %v, but the index of %v has %v", p, nodeID(n), wrong.first())
		}
	}
	return nil
}
