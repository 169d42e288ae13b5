package shardlog

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/codec"
)

// A checkpoint has the payloads of the timers that were pending, and those must go with their streams' events. Replicas
// and homes keep their checkpoints beyond every purge. Any other node may still have one from its time as a replica.

// eraseTimersIfDue has such a node save a peer's checkpoint in the place of its own, if that is from before a purge and has timers.
func (s *Shard) eraseTimersIfDue() {
	saved := s.log.Disk.Checkpointed(s.ID)
	isDue := func() bool { return !s.isReplica && !s.History.IsHome() && !s.copyingCheckpoint && !s.state.saving }
	if saved == 0 || saved == s.withoutTimers || saved >= s.Info().WholeFrom() || !isDue() || !s.History.HasRoomToRepair(s.log.Disk.Usage()) {
		return
	}
	s.copyingCheckpoint = true
	s.log.Disk.LoadCheckpoint(s.ID, func(data []byte) {
		var found bool
		s.log.Background(func() { found = hasTimers(data) }, func() {
			s.copyingCheckpoint = false
			if found && isDue() {
				s.copyCheckpoint(s.saveCopy)
			} else if !found && data != nil {
				s.withoutTimers = saved
			}
		})
	})
}

func hasTimers(data []byte) bool {
	var c checkpoint
	return codec.Decode(data, &c) == nil && slices.ContainsFunc(c.Sections, func(s Section) bool { return s.Name == api.TimersMachine })
}
