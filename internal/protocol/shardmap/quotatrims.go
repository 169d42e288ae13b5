package shardmap

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A quota's trim rests on counts that several writers have made, and a stream's deletion or trim, a removal, would make those
// too high. So the map puts the two in order:
//
//  1. A trim names the generation in which its events were counted, and does nothing in any other.
//  2. It is pending until the checkpoints have passed it. Until then its events can be read.
//  3. A writer numbers no removal while the generation in which it has counted lasts, or while a trim is pending.
//     It ends both with a CallOff.
//  4. A new writer doesn't know what the last one counted, so each change of epoch ends the generation too.
//
// All of this needs api.ClusterVersion4. Package quota has the writers' part, and journal/removals-and-a-quotas-trim.md the options.
// lab/model/quota has a model of these rules. Change that first.

// A QuotaTrim gives up the oldest events of a namespace that is over its quota, and chose to trim. A restore may do so for any.
type QuotaTrim struct {
	// Revision is that of the table which its writer went by. With any other, the quota may have been raised.
	Revision uint64         `cbor:"1,keyasint"`
	Shard    record.ShardID `cbor:"2,keyasint,omitempty"`
	// Entry is the prefix of the namespace, or of a removed one that it encloses.
	Entry string        `cbor:"3,keyasint,omitempty"`
	Below record.Offset `cbor:"4,keyasint"`
	// Generation is that of its counts. It is 0 in a restore and before api.ClusterVersion4, and nothing can then call the trim off.
	Generation uint64 `cbor:"5,keyasint,omitempty"`
}

// A PendingTrim is a QuotaTrim that waits for the shard's checkpoints.
type PendingTrim struct {
	Entry string        `cbor:"1,keyasint,omitempty"`
	Below record.Offset `cbor:"2,keyasint"`
}

// A CallOff ends a generation of a namespace, and drops its pending trims.
type CallOff struct {
	Revision   uint64 `cbor:"1,keyasint"`
	Prefix     string `cbor:"2,keyasint,omitempty"`
	Generation uint64 `cbor:"3,keyasint"`
}

// A CallOffCount is how many a namespace has had in the table's present revision.
type CallOffCount struct {
	Prefix string `cbor:"1,keyasint,omitempty"`
	Count  uint64 `cbor:"2,keyasint"`
}

// Generation returns a number that grows with each CallOff of a namespace, and with each change of epoch that the epoch store has.
// It is 0 before api.ClusterVersion4.
func (m *Map) Generation(prefix string) uint64 {
	if m.ClusterVersion() < api.ClusterVersion4 {
		return 0
	}
	sum := uint64(1)
	if i := m.findCallOffs(prefix); i >= 0 {
		sum += m.CallOffs[i].Count
	}
	for _, s := range m.Recorded().Shards {
		sum += uint64(s.Segments[len(s.Segments)-1].Epoch)
	}
	return sum
}

func (m *Map) findCallOffs(prefix string) int {
	return slices.IndexFunc(m.CallOffs, func(c CallOffCount) bool { return c.Prefix == prefix })
}

// HasPendingTrim reports whether any shard has one of a namespace.
func (m *Map) HasPendingTrim(prefix string) bool {
	isOf := m.isTrimOf(prefix)
	return slices.ContainsFunc(m.Shards, func(s *Shard) bool { return slices.ContainsFunc(s.PendingTrims, isOf) })
}

func (m *Map) isTrimOf(prefix string) func(PendingTrim) bool {
	return func(t PendingTrim) bool { return m.Table[m.Table.Of(t.Entry)].Prefix == prefix }
}

// GivenUpIn returns where a namespace's floor will be once the checkpoints allow it, unless a trim is called off.
// It takes the place in Map.Namespaces.
func (s *Shard) GivenUpIn(namespace int) record.Offset {
	below := s.agedBy()[namespace]
	for _, t := range s.PendingTrims {
		if t.Entry == s.floors[namespace].Prefix {
			below = max(below, t.Below)
		}
	}
	return below
}

// FloorsDue returns the highest of those, which is how far the checkpoints must come.
func (s *Shard) FloorsDue() record.Offset {
	due := s.Aged
	for _, t := range s.PendingTrims {
		due = max(due, t.Below)
	}
	return due
}

func (m *Map) trim(trims []QuotaTrim) {
	table, generations := m.Namespaces(), map[string]uint64{}
	for _, t := range trims {
		at, exists := table.Find(t.Entry)
		if !exists || t.Revision != m.TableRevision || !m.HasShard(t.Shard) {
			continue
		}
		n := table[table.Of(t.Entry)]
		if n.WhenFull != api.WhenFull_TRIM && !m.IsBeingRestored() {
			continue
		}
		if _, known := generations[n.Prefix]; !known {
			generations[n.Prefix] = m.Generation(n.Prefix)
		}
		switch {
		case t.Generation == 0:
			m.raiseAged(m.edit(t.Shard), at, t.Below)
		case t.Generation == generations[n.Prefix] && t.Below > m.Shards[t.Shard].GivenUpIn(at):
			s := m.edit(t.Shard)
			s.dropPendingTrims(func(old PendingTrim) bool { return old.Entry == t.Entry })
			s.PendingTrims = append(s.PendingTrims, PendingTrim{t.Entry, t.Below})
			m.settleTrims(s)
		}
	}
}

func (m *Map) raiseAged(s *Shard, at int, below record.Offset) {
	aged := slices.Clone(s.agedBy())
	aged[at] = max(aged[at], below)
	m.setAged(s, aged)
}

// settleTrims raises the floors for a shard's pending trims, as far as its checkpoints allow.
// It drops a trim whose entry has left the table, or whose quota a recovery has put in doubt.
func (m *Map) settleTrims(s *Shard) {
	s.dropPendingTrims(func(t PendingTrim) bool {
		at, exists := m.Table.Find(t.Entry)
		if !exists || m.UnconfirmedRecovery() != 0 {
			return true
		}
		m.raiseAged(s, at, min(t.Below, s.Saved))
		return t.Below <= s.Saved
	})
}

func (s *Shard) dropPendingTrims(drop func(PendingTrim) bool) {
	if s.PendingTrims = slices.DeleteFunc(slices.Clone(s.PendingTrims), drop); len(s.PendingTrims) == 0 {
		s.PendingTrims = nil // As it would be decoded.
	}
}

func (m *Map) callOff(c CallOff) {
	if c.Revision != m.TableRevision || c.Generation != m.Generation(c.Prefix) {
		return
	}
	m.CallOffs = slices.Clone(m.CallOffs)
	if i := m.findCallOffs(c.Prefix); i >= 0 {
		m.CallOffs[i].Count++
	} else {
		m.CallOffs = append(m.CallOffs, CallOffCount{c.Prefix, 1})
	}
	for id, s := range m.Shards {
		if len(s.PendingTrims) > 0 {
			m.edit(record.ShardID(id)).dropPendingTrims(m.isTrimOf(c.Prefix))
		}
	}
}
