package finish

import "github.com/harborline/tideline/lab/model"

// A fault is a set of kinds of them.
type fault uint8

const (
	failover fault = 1 << iota
	handover
	coldStart
	recovery
	oldCopy
)

func (c config) fail(s state, steps *model.Steps[state]) {
	if t := s; s.m.epoch < s.shard.epoch {
		t.m.epoch = s.shard.epoch
		steps.Add(t, "the map learns of the handover")
	}
	if s.faults == c.faults {
		return
	}
	if t := s; c.kinds&oldCopy != 0 && !s.copied.exist {
		t.copied = disks{exist: true, m: s.m, acknowledged: s.shard.acknowledged}
		steps.Add(t, "the disks are copied")
	}
	s.faults++
	old, other := s.shard.writer, 1-s.shard.writer
	if t := s; c.kinds&handover != 0 {
		t.shard.writer = other
		t.shard.epoch++
		steps.Add(t, "node %d hands the shard over, ahead of the map", old)
	}
	if t := s; c.kinds&failover != 0 {
		t.nodes[old].known = s.nodes[old].saved
		t.beginEpoch(other)
		steps.Add(t, "node %d restarts, and node %d takes over with all that was numbered", old, other)
		t.shard.numbered = s.shard.acknowledged
		steps.Add(t, "node %d restarts, and node %d takes over with only what was acknowledged", old, other)
	}
	if s.m.era+1 < maxEras {
		c.stopAll(s, steps)
	}
}

func (c config) stopAll(s state, steps *model.Steps[state]) {
	era := s.m.era + 1
	s.lateReport = report{}
	if t := s; c.kinds&coldStart != 0 {
		for n := range t.nodes {
			t.nodes[n].known = s.nodes[n].saved
		}
		t.m.era = era
		t.beginEpoch(s.shard.writer)
		steps.Add(t, "all nodes stop, and start again")
	}
	for n := range uint8(nodes) {
		if t := s; c.kinds&recovery != 0 {
			t.startFrom(s.nodes[n].saved, era)
			steps.Add(t, "all nodes stop, and an operator recovers from the disk of node %d", n)
		}
	}
	if t := s; s.copied.exist {
		t.shard.numbered = s.copied.acknowledged
		t.shard.acknowledged = s.copied.acknowledged
		t.copyEra = era
		t.copied = disks{}
		t.startFrom(s.copied.m, era)
		steps.Add(t, "all nodes stop, and the copy is started")
	}
}

// beginEpoch goes through the map, so the writer knows all that came before.
func (s *state) beginEpoch(writer uint8) {
	s.shard.writer = writer
	s.shard.epoch++
	s.m.epoch = s.shard.epoch
	s.nodes[writer].known = s.m
}

// startFrom goes on from an older map, which every node then has on its disk.
func (s *state) startFrom(m shardMap, era uint8) {
	s.m = m
	s.m.era = era
	s.beginEpoch(0)
	for n := range s.nodes {
		s.nodes[n] = node{known: s.m, saved: s.m}
	}
}
