package shardmap

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A recovery (recover.go) goes on from a map that may be stale, so the cluster may have gone another way from
// the same point, and may even be running still. Each recovery therefore begins a history with a random id.
// Nodes, clients and cursors name theirs, so that two never pass for one. A cluster's first history is 0.

// A History is one that a recovery has begun, or a move of the whole cluster. Its parent is the one before it in Map.Histories.
type History struct {
	ID uint64 `cbor:"1,keyasint"`
	// ForkedAt is the version of the parent's map that it went on from.
	ForkedAt uint64 `cbor:"2,keyasint"`
	// LastTerm is the term of that version, if the history began with a move to new addresses. That gives
	// nothing up, so no voter with a newer Raft log may follow it.
	LastTerm uint64 `cbor:"3,keyasint,omitempty"`
	// Rank orders siblings, and Left has the parent's addresses that it began without: see succession.go.
	// No command reads either, so they need no cluster version.
	Rank int64    `cbor:"4,keyasint,omitempty"`
	Left []string `cbor:"5,keyasint,omitempty"`
}

// History returns the id of the map's history.
func (m *Map) History() uint64 {
	if len(m.Histories) == 0 {
		return 0
	}
	return m.Histories[len(m.Histories)-1].ID
}

// generation returns how many recoveries led to a history, if that is the map's own or an ancestor.
func (m *Map) generation(history uint64) (int, bool) {
	i := slices.IndexFunc(m.Histories, func(h History) bool { return h.ID == history })
	return i + 1, i >= 0 || history == 0
}

// Includes reports whether a history is the map's own, or an ancestor.
func (m *Map) Includes(history uint64) bool {
	_, ok := m.generation(history)
	return ok
}

// ChildOf returns the history by which the map's own descends from an ancestor, if it has that ancestor.
func (m *Map) ChildOf(history uint64) (History, bool) {
	if g, ok := m.generation(history); ok && g < len(m.Histories) {
		return m.Histories[g], true
	}
	return History{}, false
}

// Diverges reports whether a reader that has got to a cursor in some history may have seen what this
// one lacks. If so, it returns where the reader goes on: at the first record that it can't have seen.
//
// Where a sibling forked off is unknown, so its every cursor diverges. The last fork below the cursor is then the best guess.
// Without any fork the cursor is a descendant's, which may have left at any point, so its reader goes on from the horizon.
func (m *Map) Diverges(shard record.ShardID, history uint64, cursor record.Offset) (next record.Offset, diverges bool) {
	s := m.Shards[shard]
	if g, ok := m.generation(history); ok {
		// An epoch that is yet to be closed either goes on as it was, or serves nobody.
		if g >= len(s.Branches) || cursor <= s.Branches[g].From {
			if leap, inside := s.leapOverCursor(cursor); inside {
				return max(s.Skipped.Reach(leap.Offsets.To), s.Horizon), true
			}
			return 0, false
		}
		next = s.Branches[g].To
	} else if len(s.Branches) > 0 {
		next = cursor
		for _, b := range s.Branches {
			if b.From < cursor {
				next = b.To
			}
		}
	}
	return s.LostOrUnsure().Reach(max(next, s.Horizon)), true
}

// noteBranch records where the histories that began during the epoch which has just closed left their parents.
// One that began with a move, and inherited a plan, shares the planned epoch too: its parent needed no epoch store to begin that.
func (m *Map) noteBranch(s *Shard, branch record.Range) {
	for len(s.Branches) < len(m.Histories)-s.MovesSincePlan {
		s.Branches = append(slices.Clip(s.Branches), branch)
	}
	s.MovesSincePlan = 0
}

// IsUnreached reports whether the last recovery skipped to an offset, and no state has got there yet.
// No reader can then have it for a cursor.
func (s *Shard) IsUnreached(offset record.Offset) bool {
	if len(s.Branches) == 0 {
		return false
	}
	last := s.Branches[len(s.Branches)-1]
	return last.From < last.To && last.To == offset && s.Fork.At < offset
}

// IsVoid reports whether a record is a trim or a deletion that removes nothing, because it is unsure.
// It may never have been committed, and to obey it would erase committed events for good.
func (s *Shard) IsVoid(e record.Entry) bool {
	return s.Unsure.Has(e.Offset) && e.Record.RemovesEvents()
}
