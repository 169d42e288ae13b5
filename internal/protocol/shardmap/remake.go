package shardmap

import "github.com/harborline/tideline/internal/protocol/record"

// A purged event may have raised a fence or had a key, so a log with purged records doesn't give the same state again.
// It does give the same trims, which is all that its events need. So when every checkpoint is lost, an operator gives up the
// state, and the writer makes another from the records that are left. That is a Fork, as if they had been lost.

// RemakeFrom returns the first offset from which the log can be read, and has every trim that still hides an event.
func (s *Shard) RemakeFrom() record.Offset { return max(s.Horizon, s.TrimsFrom, s.ForgottenTo()) }

// ForgottenTo returns where the offsets end that can't be read for want of their epochs. The archive needs none.
func (s *Shard) ForgottenTo() record.Offset {
	if s.Archive.Evicted > 0 && s.Start() <= s.PastVoid(s.Archive.Evicted) {
		return 0
	}
	return s.Start()
}

// giveUpState covers all that may be purged before the new state is saved.
func (s *Shard) giveUpState() { s.StateLostTo = max(s.StateLostTo, s.Saved, s.WholeFrom()) }

// beginKeepingTrims follows the upgrade from releases that removed a trim's record at the default namespace's floor.
func (m *Map) beginKeepingTrims() {
	for id, s := range m.Shards {
		if floor := s.Floors().Of(nil); floor > s.Horizon {
			m.edit(record.ShardID(id)).TrimsFrom = floor
		}
	}
}
