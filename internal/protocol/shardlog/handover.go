package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/placement"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A writer that can commit ends its epoch by a handover, which stops appends for only one commit. It has the
// map plan the next epoch, drains, and tells every node where that epoch begins. shardmap/handover.go says why
// that is safe. Requests that arrive during the drain are parked, and then served here or sent to the new writer.

// A handover is a writer's way out of one epoch.
type handover struct {
	// proposed is set once the writer has proposed a plan.
	proposed bool
	repeat   timing.Repeat
	// drainingSince is when it found a plan in the map and stopped numbering records, or 0.
	drainingSince time.Duration
}

// handovers is the log's work on all of them.
type handovers struct {
	// plans are proposed at the next flush.
	plans    []shardmap.Plan
	draining []*Shard
}

// proposePlan begins a change as a handover, and reports whether it could.
func (s *Shard) proposePlan(change placement.Change) bool {
	l := s.log
	if change.Writer == 0 || !s.Serving() || !s.HasFollower() || !s.Info().TakesPlan() || l.NoHandovers {
		return false
	}
	if change.Reason == shardmap.FollowerDiskFull {
		return false // Events are held back already, so a plan would spare them no wait.
	}
	if !s.handover.repeat.Due(l.Now(), timing.RecoveryRetry) {
		return true
	}
	cluster := l.cluster()
	replicas := cluster.Successors(s.view(cluster.Now), []shardmap.NodeID{change.Writer})
	if len(replicas) < 2 {
		return false
	}
	s.countReplicas(replicas)
	s.handover.proposed = true
	s.handover.repeat.Sent(l.Now())
	s.revokeGrant()
	l.plans = append(l.plans, shardmap.Plan{Shard: s.ID, Epoch: s.segment.Epoch, Replicas: replicas, Reason: change.Reason})
	return true
}

// followPlan has the writer drain once the map has a plan. It does even if its reason has
// passed, since a plan can't be withdrawn, and a stale one would slow down the next failover.
func (s *Shard) followPlan() {
	if s.Info().Planned != nil && s.writer != nil && !s.isDraining() {
		s.handover.drainingSince = s.log.Now()
		s.log.draining = append(s.log.draining, s)
		s.revokeGrant()
	}
	// An operator has given up the epoch before. Its close will skip this one, so what this one took would be lost.
	if s.isAhead() && s.log.Map.Recorded().Shards[s.ID].IsAbandoned() {
		s.seal(s.segment.Epoch)
	}
	if s.Info().IsHalfwayThroughLeap() {
		s.seal(s.segment.Epoch)
	}
}

func (s *Shard) isDraining() bool { return s.handover.drainingSince != 0 }

// isAhead reports whether the epoch store may lack the open epoch. No checkpoint is saved
// meanwhile: after a restart, its offset would pass for a committed one of the epoch before.
func (s *Shard) isAhead() bool { return s.log.Map.IsAhead(s.ID) }

// flushHandovers proposes the new plans, and begins the next epoch of each shard that has drained, or whose takeover is agreed.
func (l *Log) flushHandovers() {
	if len(l.plans) > 0 {
		l.store.Propose(shardmap.Command{Plans: l.plans})
		l.plans = nil
	}
	var drained []shardmap.Handover
	l.draining = slices.DeleteFunc(l.draining, func(s *Shard) bool {
		switch {
		case !s.isDraining() || s.recovery != nil:
		case s.commit == s.window.end() && !s.writer.grants.inForce:
			l.Count(coverage.HandedOver)
			drained = append(drained, shardmap.Handover{Shard: s.ID, Next: s.Info().PlannedFrom(s.window.end())})
		case !s.open() || l.Now()-s.handover.drainingSince > timing.LongestDrain:
			l.Count(coverage.DrainGivenUp)
			s.startRecovery(s.Info().Planned.Reason, 0)
		default:
			return false
		}
		return true
	})
	begun := append(drained, l.agreedHandovers()...)
	if len(begun) == 0 {
		return
	}
	for _, member := range l.Map.Members {
		if member.ID != l.ID() {
			e := l.To(member.Addr, peer.Replication) // Behind the epoch's last records, which a follower would otherwise have to fetch.
			e.Handovers = append(e.Handovers, begun...)
		}
	}
	l.store.TakeUp(begun)
	l.store.RecordHandovers(begun)
}

func (l *Log) onHandovers(handovers []shardmap.Handover) {
	var stored int
	for _, h := range handovers {
		l.with(h.Shard, func(s *Shard) {
			if s.open() && s.writer == nil && s.segment.Epoch < h.Next.Epoch {
				stored += s.store() // The records that came with the handover.
				s.seal(s.segment.Epoch)
			}
		})
	}
	if stored > 0 {
		l.sync(func() {})
	}
	l.store.TakeUp(handovers)
}

// answersWithHandover sends the handover that has ended an epoch in the place of an answer to its seal, and reports
// whether it did. This node has forgotten its tail in that epoch, so on a damaged disk its answer would hide records.
func (s *Shard) answersWithHandover(to peer.Sender, sealed peer.At) bool {
	if !s.isAhead() || sealed.Epoch+1 != s.segment.Epoch {
		return false
	}
	e := s.log.To(to.Addr, peer.Control)
	e.Handovers = append(e.Handovers, shardmap.Handover{Shard: s.ID, Next: s.segment})
	return true
}
