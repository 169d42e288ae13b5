package history

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A history that was given up may have purged records of which the map knows nothing, and its checkpoints are void.
// If no other copy is left, a replay can't pass those stubs. An operator then gives up the state as far as
// such stubs may go, and the writer makes another from the records that are left (shardmap/remake.go).

// NoteLostStray is for a state that has stopped at a removed record beyond ReplayFrom, when no member has a newer one.
func (s *Shard) NoteLostStray(applied record.Offset) {
	if s.seekingStray || !s.isPurgedByAnother(applied) {
		return
	}
	s.seekingStray = true
	s.seekWhole(applied, func(gone bool) {
		s.seekingStray = false
		if gone && s.replica.Progress().Applied == applied {
			s.all.NoteLoss(s.ID, 0, record.Range{From: applied, To: applied + 1})
		}
	})
}

// isPurgedByAnother reports whether only a history that was given up can have removed a record.
func (s *Shard) isPurgedByAnother(at record.Offset) bool {
	return s.Info().ReplayFrom() <= at && at < s.strayRange().To && s.all.Map.ClusterVersion() >= api.ClusterVersion4
}

// StateLostWith returns the shardmap.Loss.StateTo of a loss that this node has noted.
func (s *Shard) StateLostWith(loss shardmap.Loss) record.Offset {
	if in, seen := s.all.LostIn(loss); seen && in == 0 && s.isPurgedByAnother(loss.Range.From) {
		return s.strayRange().To
	}
	return 0
}

// ConfirmLostStray asks every member again if a loss is one of NoteLostStray's. Any other counts as confirmed.
func (s *Shard) ConfirmLostStray(loss shardmap.Loss, done func(gone bool)) {
	if s.StateLostWith(loss) == 0 {
		done(true)
		return
	}
	s.seekWhole(loss.Range.From, done)
}

// seekWhole says whether every member has answered, and none has a record but as a stub or a hole. If any has it, a refill brings it.
func (s *Shard) seekWhole(at record.Offset, done func(gone bool)) {
	epoch, _, known := s.locate(at)
	if !known {
		done(false)
		return
	}
	search := &straySearch{
		Shard: s, removal: new(record.Removal), wanted: []record.Offset{at}, found: map[record.Offset]record.Entry{},
		query: record.Query{Shard: s.ID, Epoch: epoch, Range: record.Range{From: at, To: at + 1}, MaxRecords: 1, MaxBytes: 1},
	}
	search.done = func(c *straySearch, err error) {
		if len(c.found) > 0 && s.IsHome() && !s.awaitsRefill() {
			s.refill.changed = true // That member's disk was put back after the last pass.
		}
		done(err == nil && !c.absent && len(c.found) == 0)
	}
	search.askAll()
}
