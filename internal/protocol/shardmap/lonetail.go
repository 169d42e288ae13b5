package shardmap

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A lone tail is the records that only a restarted writer held, when its epoch ended on an operator's word. If the word was true,
// the absent follower may have them too, so they are kept. If not, the followers may have deposed the writer, and given those
// offsets to records that are now lost. No disk tells which. So a cursor in a lone tail gets one resync, unless it names that
// leap or a later one (api/leaps.go). lab/model/leaps checks this.
//
// All of this needs api.ClusterVersion4.

// A LoneTail is a recovery's note of one. It precedes the copy to a second disk, after which no rival could tell.
type LoneTail struct {
	Shard   record.ShardID `cbor:"1,keyasint"`
	Epoch   record.Epoch   `cbor:"2,keyasint"`
	Offsets record.Range   `cbor:"3,keyasint"`
}

func (m *Map) noteLoneTail(t LoneTail) {
	if !m.HasShard(t.Shard) || m.Shards[t.Shard].Open().Epoch != t.Epoch {
		return
	}
	s := m.edit(t.Shard)
	if s.LoneTail == (record.Range{}) {
		s.LoneTail = t.Offsets
	}
	s.LoneTail = record.Range{From: min(s.LoneTail.From, t.Offsets.From), To: max(s.LoneTail.To, t.Offsets.To)}
}

// HasNoted reports whether the map calls all of a range the open epoch's lone tail.
func (s *Shard) HasNoted(r record.Range) bool {
	return r.From == r.To || s.LoneTail.From <= r.From && r.To <= s.LoneTail.To
}

// keepLoneTail moves what a leap keeps of a lone tail into it, and numbers it. The number goes by the
// clock, so that it is above that of any leap which an old disk has forgotten.
func (m *Map) keepLoneTail(s *Shard, leap *Leap) {
	kept := record.Range{From: s.LoneTail.From, To: min(s.LoneTail.To, leap.Offsets.From)}
	if kept.From < kept.To {
		m.LastLeap = max(api.FirstLeap, m.LastLeap+1, uint32(leap.Offsets.To/floorPerSecond))
		leap.LoneTail, leap.Number = kept, m.LastLeap
	}
}

// splitHistory returns the history that a cursor names, and the number of the last leap that it knows of.
func (m *Map) splitHistory(named uint64) (history uint64, leap uint32) {
	if m.Includes(named) {
		return named, 0
	}
	for _, h := range m.Histories {
		leap, ok := api.LeapIn(named, h.ID)
		if ok {
			return h.ID, leap
		}
	}
	leap, ok := api.LeapIn(named, 0)
	if ok {
		return 0, leap
	}
	return named, 0
}

// IsAmbiguous reports whether a cursor may be from lost records whose offsets a lone tail has.
func (m *Map) IsAmbiguous(shard record.ShardID, history uint64, cursor record.Offset) bool {
	for _, leap := range m.Shards[shard].Leaps {
		if leap.LoneTail.From < cursor && cursor <= leap.LoneTail.To {
			_, known := m.splitHistory(history)
			return known < leap.Number
		}
	}
	return false
}

// MayHaveReused reports whether a leap has skipped an epoch, and has kept a lone tail, which may have that epoch's offsets.
func (s *Shard) MayHaveReused(epoch record.Epoch) bool {
	return slices.ContainsFunc(s.Leaps, func(l Leap) bool { return l.Number != 0 && l.Ended < epoch && epoch < l.Resumed })
}
