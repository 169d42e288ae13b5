package shardlog

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A checkpoint has the payloads of the timers that were pending, and those must go with their streams' events. Replicas
// and homes keep their checkpoints beyond every purge. Any other node may still have one from its time as a replica.

// eraseTimersIfDue has such a node delete its checkpoint, if that is from before a purge and has timers.
// First it takes the trims that it needs to purge any records that it has from that time.
func (s *Shard) eraseTimersIfDue() {
	if s.mayDeleteCheckpoint() {
		s.copyCheckpointIfDue()
	}
	saved := s.log.Disk.Checkpointed(s.ID)
	if saved == 0 || saved == s.withoutTimers || saved >= s.Info().WholeFrom() || !s.mayDeleteCheckpoint() {
		return
	}
	s.copyingCheckpoint = true
	s.log.Disk.LoadCheckpoint(s.ID, func(data []byte) {
		var found bool
		s.log.Background(func() { found = hasTimers(data) }, func() {
			s.copyingCheckpoint = false
			if found && s.mayDeleteCheckpoint() {
				s.copyCheckpoint(s.deleteOlderCheckpoint)
			} else if !found && data != nil {
				s.withoutTimers = saved
			}
		})
	})
}

func (s *Shard) mayDeleteCheckpoint() bool {
	return !s.isReplica && !s.History.IsHome() && !s.copyingCheckpoint && !s.state.saving
}

// deleteOlderCheckpoint takes a peer's as proof that this node's is not the last. It saves no copy, which the next purge would outdate too.
func (s *Shard) deleteOlderCheckpoint(next record.Offset, _ []byte) {
	if s.mayDeleteCheckpoint() && next > s.log.Disk.Checkpointed(s.ID) {
		s.state.saving = true
		s.log.Disk.DeleteCheckpoint(s.ID, func() { s.state.saving = false })
	}
}

func hasTimers(data []byte) bool {
	var c checkpoint
	return codec.Decode(data, &c) == nil && slices.ContainsFunc(c.Sections, func(s Section) bool { return s.Name == api.TimersMachine })
}
