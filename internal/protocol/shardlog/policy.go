package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/placement"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file shows package placement what this node knows, and starts the epoch changes
// that it asks for. It can only cost time: any choice made here is safe.

// fewestMoves is how many paced changes may begin in a sweep, however few shards there are.
const fewestMoves = 3

// sweepsUnderWay is how many sweeps' worth of them may be waiting for the epoch store. So they slow down when it does.
const sweepsUnderWay = 2

var branches = map[shardmap.Reason]coverage.Branch{
	shardmap.WriterLost:         coverage.Takeover,
	shardmap.WriterUnreachable:  coverage.Takeover,
	shardmap.WriterRestarted:    coverage.Takeover,
	shardmap.WriterDiskStuck:    coverage.Takeover,
	shardmap.WriterDiskFull:     coverage.Takeover,
	shardmap.WriterSlow:         coverage.Takeover,
	shardmap.LeftSealed:         coverage.SealedByRival,
	shardmap.WriterStopping:     coverage.Handover,
	shardmap.WriterMovingHome:   coverage.Handover,
	shardmap.FollowerLeftBehind: coverage.FollowerLeft,
}

// review starts the epoch changes that are this node's to make. Paced ones begin only in a sweep.
func (l *Log) review(now time.Duration, sweep bool) {
	l.noteFollowers(now)
	cluster := l.cluster()
	// A sealed shard is down until it is closed, so don't seal what can't be.
	available := l.store.Available()
	likely, sure := available || l.store.HasDetour(), l.isSureOfStore(now) && available
	// A shard whose writer is silent is down already, so its recovery may run beside an election.
	electing := !available && l.store.ExpectsLeader()
	stalled := l.sharesStall(now)
	var moves int
	if sweep {
		moves = max(len(l.shards)/len(l.Map.Members)/int(timing.MovesTake/timing.Sweep), fewestMoves)
		moves = min(moves, sweepsUnderWay*moves-l.movesUnderWay())
	}
	for s := range prefetch.Each(&l.prefetches, l.own, (*Shard).prefetchReview) {
		s.reviewGrant(sweep)
		if s.recovery != nil || s.isDraining() || s.isAgreeing() {
			continue
		}
		change := cluster.Review(s.view(now))
		if change.Reason == shardmap.NoReason || (stalled && s.blamesDisks(change)) {
			s.troubleSince = 0
			continue
		}
		if s.troubleSince == 0 {
			s.troubleSince = now
		}
		// A writer that has just woken reads first that its followers missed it, and only then that they hear it again.
		if change.Reason == shardmap.FollowerFailed && now-l.detector.AwakeSince() < timing.Suspicion {
			continue
		}
		closable := sure || (likely && !change.Paced) || (electing && change.Reason == shardmap.WriterUnreachable)
		if !closable || now-s.troubleSince < change.Wait {
			continue
		}
		// A plan that may have been lost is proposed again, and has had its turn already.
		if (s.handover.proposed && s.proposePlan(change)) || (change.Paced && moves <= 0) {
			continue
		}
		if change.Paced {
			moves--
		}
		if branch, counted := branches[change.Reason]; counted {
			l.Count(branch)
		}
		if !s.proposePlan(change) && !s.proposeTakeover(change) {
			s.startRecovery(change.Reason, change.Writer)
		}
	}
}

// movesUnderWay counts the handovers of this node's shards that the epoch store has yet to plan or to record.
func (l *Log) movesUnderWay() (count int) {
	for _, s := range l.own {
		if s.handover.repeat.Active(l.Now()) || s.isDraining() || s.writer != nil && s.isAhead() {
			count++
		}
	}
	return count
}

// isSureOfStore is false for a while after this node has lost the epoch store's leader. A
// relay may have lost it in the same partition, and not have noticed yet.
func (l *Log) isSureOfStore(now time.Duration) bool {
	if l.store.Leader() != 0 {
		l.ledAt = now
		return true
	}
	return now-l.ledAt >= timing.DetourAfter
}

func (l *Log) cluster() *placement.Cluster {
	return &placement.Cluster{View: l.detector.View(), Now: l.Now()}
}

func (s *Shard) view(now time.Duration) placement.Shard {
	view := placement.Shard{
		ID: s.ID, Shard: s.Info(), Backoff: s.backoff, Age: now - s.enteredAt,
		Sealed: s.sealed >= s.segment.Epoch, Writing: s.writer != nil && s.open(),
	}
	if s.writer == nil {
		return view
	}
	for i, f := range s.writer.followers {
		view.Followers[i] = placement.Follower{Ready: f.ready, Stalled: s.isStalled(f), LeftBehind: f.leftBehind}
		if f.idle {
			view.Followers[i].Idle, view.Followers[i].IdleFor = true, f.absence
		}
	}
	return view
}

// ProbationLeft returns how much longer a member must be well to get back all of its roles.
func (l *Log) ProbationLeft(m *health.Member) (left time.Duration) {
	cluster := l.cluster()
	for _, s := range l.shards {
		rank := slices.Index(s.Info().Homes, m.ID)
		place := slices.Index(s.segment.Replicas, m.Replica())
		if (rank >= 0 && place < 0) || (rank == 0 && place > 0) {
			left = max(left, cluster.ProbationLeft(s.view(cluster.Now), m))
		}
	}
	return left
}

// Moving reports whether this node has just begun a planned change of the shard's epoch, or
// is taking up the epoch that one has opened.
func (s *Shard) Moving() bool {
	now := s.log.Now()
	if !s.log.Map.Has(s.segment.Writer().Node) {
		return false // Its disk is lost, though a new one may have joined at its address.
	}
	if r := s.recovery; r != nil {
		return r.reason.IsPlanned() && now-r.began < timing.ReportWaitAfter
	}
	return s.isDraining() || s.isReplica && s.segment.Reason.IsPlanned() && now-s.enteredAt < timing.ReportWaitAfter
}

// successors returns the next epoch's replicas.
func (s *Shard) successors() []shardmap.Replica {
	switch info, agreed := s.Info(), s.recovery.agreed; {
	case info.IsAbandoned():
	case agreed != nil:
		return s.log.Map.HandoverOf(*agreed).Next.Replicas
	case info.Planned != nil:
		return info.Planned.Replicas
	}
	return s.bestReplicas()
}

// bestReplicas returns the replicas that a recovery would choose if there were no plan. The writer is the
// one that the recovery began with, or else a replica that has nothing to catch up on, this node if possible.
func (s *Shard) bestReplicas() []shardmap.Replica {
	r, self := s.recovery, s.log.ID()
	candidates := []shardmap.NodeID{r.writer}
	if s.Ready() {
		candidates = append(candidates, self)
	}
	for _, reply := range r.answers {
		if reply.Ready {
			candidates = append(candidates, reply.From.Node)
		}
	}
	candidates = slices.Concat(candidates, []shardmap.NodeID{self}, s.Info().Homes)
	for _, member := range s.log.Map.Members {
		candidates = append(candidates, member.ID)
	}
	cluster := s.log.cluster()
	return cluster.Successors(s.view(cluster.Now), candidates)
}
