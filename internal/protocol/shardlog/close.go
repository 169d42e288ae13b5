package shardlog

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A recovery's last step is to propose the close. It is repeated until the map has
// a next epoch, whoever's close that was.

// proposeClose queues the close for the next flush, if the next epoch has two replicas.
func (s *Shard) proposeClose() {
	r, replicas := s.recovery, s.successors()
	if len(replicas) < 2 {
		return
	}
	if s.leapTo() != 0 && !s.log.Map.MayLeapAt(s.log.UnixSeconds()) {
		return
	}
	s.require(r.safe(), "a close is proposed only when its tail is on two disks")
	s.countReplicas(replicas)
	if len(s.log.closes) == 0 {
		s.log.closesSince = s.log.Now()
	}
	planned := s.Info().Planned
	s.log.closes = append(s.log.closes, shardmap.Close{
		Shard: s.ID, Epoch: s.segment.Epoch, End: r.tail.To, Replicas: replicas, Reason: r.reason,
		Confirmed: r.confirmed, Sure: s.knownCommit(), LeapTo: s.leapTo(), WriterSealed: s.hasSealedWriter(),
		Checkpointed: s.checkpointed(), Agreed: r.agreed != nil, Lone: planned != nil && planned.Skipped > 0 && s.endsWithLoneRecord(),
	})
}

func (s *Shard) countReplicas(replicas []shardmap.Replica) {
	if len(replicas) < shardmap.Copies {
		s.log.Count(coverage.TwoReplicas)
	}
	if slices.ContainsFunc(replicas, func(r shardmap.Replica) bool { return !slices.Contains(s.Info().Homes, r.Node) }) {
		s.log.Count(coverage.StandIn)
	}
}

// knownCommit returns how far the map, or a member that has answered the seal, knows the log to be
// committed. That two replicas hold a record doesn't show it: one may have copied it for a close that lost.
func (s *Shard) knownCommit() record.Offset {
	commit := s.Info().Committed()
	for _, reply := range s.recovery.answers {
		if reply.Sure {
			commit = max(commit, reply.Commit)
		}
	}
	for _, reply := range s.survivors {
		if reply.Sure {
			commit = max(commit, min(reply.Commit, s.recovery.tail.To))
		}
	}
	return commit
}

// checkpointed returns the most that any member's checkpoint has of forgotten epochs.
func (s *Shard) checkpointed() (most []record.Stretch) {
	var end record.Offset
	for _, reply := range slices.Concat(s.recovery.answers, s.survivors) {
		if n := len(reply.Checkpointed); n > 0 && reply.Checkpointed[n-1].Range.To > end {
			most, end = reply.Checkpointed, reply.Checkpointed[n-1].Range.To
		}
	}
	return most
}

// proposeCloses waits a little for the recoveries that are nearly done. The first
// new epochs bring a rush of routes and resent writes, and a recovery that is left
// behind then takes several times as long.
func (l *Log) proposeCloses() {
	if len(l.closes) == 0 {
		return
	}
	now := l.Now()
	nearlyDone := func(s *Shard) bool {
		r := s.recovery
		return r != nil && now-r.began < 2*timing.GatherCloses && (r.decidedAt == 0 || !r.safe())
	}
	// The other follower of a silent writer is probably about to miss it too.
	nearlyBegun := func(s *Shard) bool {
		return s.isReplica && s.troubleSince == 0 && l.detector.View().Member(s.segment.Writer().Node).Fault == health.Silent
	}
	awaited := slices.ContainsFunc(l.recovering, nearlyDone) || slices.ContainsFunc(l.shards, nearlyBegun)
	if now-l.closesSince >= timing.GatherCloses || !awaited {
		l.store.Propose(shardmap.Command{Closes: l.closes})
		l.closes = nil
	}
}
