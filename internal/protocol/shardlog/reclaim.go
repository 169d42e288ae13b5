package shardlog

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A disk that has lost its identity has set its checkpoints aside. They may be the last copy of the values, fences and
// epochs that are older than the log. But the disk may have been in another history, whose offsets mean other records,
// and only the map can tell. So the node looks at each, and saves those of its own history that are newer than what it has.

// awaitsReclaim reports whether the disk may have a checkpoint that this boot has yet to look at.
// Until it has, the node must not say that it has none.
func (s *Shard) awaitsReclaim() bool { return s.reclaimed < s.log.Disk.SetsAside() }

// reclaimCheckpoints goes through them one at a time. A map that has this member is newer than them all.
// But it says where a shard left the parent history only once the rebuilt epoch has ended, which needs no checkpoint.
func (l *Log) reclaimCheckpoints() {
	if l.reclaiming || l.Disk.SetsAside() == 0 || !l.Map.Has(l.ID()) {
		return
	}
	i := slices.IndexFunc(l.shards, func(s *Shard) bool { return s.awaitsReclaim() && !s.state.saving && !l.Map.IsRebuilding(s.ID) })
	if i < 0 {
		return
	}
	s := l.shards[i]
	l.reclaiming, s.state.saving = true, true
	done := func() {
		l.reclaiming, s.state.saving = false, false
		s.reclaimed++
		l.reclaimCheckpoints()
	}
	l.Disk.LoadSetAside(s.reclaimed, s.ID, func(data []byte) {
		s.decodeCheckpoint(data, func(c *decodedCheckpoint, _ error) {
			if c != nil && c.Next > l.Disk.Checkpointed(s.ID) && c.belongsTo(s.Info()) {
				l.Disk.SaveCheckpoint(s.ID, c.Next, data, done)
			} else {
				done()
			}
		})
	})
}

// belongsTo reports whether a checkpoint of some records is of a state that a shard has passed through. The map must be newer.
func (c *checkpoint) belongsTo(info *shardmap.Shard) bool {
	if c.Epoch > info.Open().Epoch || c.ForkedIn > info.Fork.Epoch || info.Fork.Overrules(c.Next, c.ForkedIn) {
		return false
	}
	// What another history went on to write lies inside a loss of this one or, after a move, in another segment.
	if lost := info.LostOrUnsure(); lost.Has(c.Next - 1) {
		return !lost.Has(c.Next)
	}
	own, _, indexed := c.Index.Epochs.Locate(c.Next - 1)
	epoch, _, known := info.Locate(c.Next - 1)
	if !indexed || !known {
		return true // The map forgets a segment only once two replicas have later checkpoints.
	}
	theirs, _, _ := c.Index.Epochs.Segment(own)
	segment, _, _ := info.Segment(epoch)
	return own == epoch && (len(segment.Replicas) == 0 || len(theirs.Replicas) == 0 || theirs.Writer() == segment.Writer())
}
