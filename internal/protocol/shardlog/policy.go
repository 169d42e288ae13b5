package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/placement"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/tally"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file shows package placement what this node knows, and starts the epoch changes
// that it asks for. It can only cost time: any choice made here is safe.

// fewestMoves is how many paced changes may begin in a sweep, however few shards there are.
const fewestMoves = 3

var branches = map[shardmap.Reason]tally.Branch{
	shardmap.WriterLost:         tally.Takeover,
	shardmap.WriterUnreachable:  tally.Takeover,
	shardmap.WriterRestarted:    tally.Takeover,
	shardmap.WriterDiskStuck:    tally.Takeover,
	shardmap.WriterDiskFull:     tally.Takeover,
	shardmap.WriterSlow:         tally.Takeover,
	shardmap.LeftSealed:         tally.SealedByRival,
	shardmap.WriterStopping:     tally.Handover,
	shardmap.WriterMovingHome:   tally.Handover,
	shardmap.FollowerLeftBehind: tally.FollowerLeft,
}

// review starts the epoch changes that are this node's to make. Paced ones begin only in a sweep.
func (l *Log) review(now time.Duration, sweep bool) {
	l.viewCluster()
	l.noteFollowers()
	// A sealed shard is down until it is closed, so don't seal what can't be.
	available := l.store.Available()
	var moves int
	if sweep {
		moves = max(len(l.shards)/len(l.Map.Members)/int(timing.MovesTake/timing.Sweep), fewestMoves)
	}
	for _, s := range l.shards {
		if s.recovery != nil {
			continue
		}
		change := l.cluster.Review(s.view())
		if change.Reason == shardmap.NoReason {
			s.troubleSince = 0
			continue
		}
		if s.troubleSince == 0 {
			s.troubleSince = now
		}
		if !available || now-s.troubleSince < change.Wait || (change.Paced && moves == 0) {
			continue
		}
		if change.Paced {
			moves--
		}
		if branch, counted := branches[change.Reason]; counted {
			l.Count(branch)
		}
		s.startRecovery(change.Reason, change.Writer)
	}
}

// viewCluster brings l.cluster up to date.
func (l *Log) viewCluster() {
	d := l.detector
	l.cluster = placement.Cluster{Self: l.ID(), Linked: d.Linked, Nodes: l.cluster.Nodes[:0]}
	for _, member := range l.Map.Members {
		n := placement.Node{
			Member: member, Boot: d.Boot(member.ID), Partner: d.Partner(member.ID),
			Stopping: d.Reachable(member.ID) && d.Health(member.ID).Leaving,
		}
		n.Verdict, n.Fault = d.Verdict(member.ID)
		if !d.Fit(member.ID) {
			n.Excluded, n.Relieved = true, true // The verdict is as of the last tick.
		}
		l.cluster.Nodes = append(l.cluster.Nodes, n)
	}
}

func (s *Shard) view() placement.Shard {
	view := placement.Shard{ID: s.ID, Shard: s.Info(), Sealed: s.sealed >= s.segment.Epoch, Writing: s.writer != nil && s.open()}
	if view.Writing {
		for i, f := range s.writer.followers {
			view.Followers[i] = placement.Follower{Ready: f.ready, LeftBehind: f.leftBehind}
		}
	}
	return view
}

// successors returns the next epoch's replicas. Its writer is the one that the recovery
// began with, or else a replica that has nothing to catch up on, this node if possible.
func (s *Shard) successors() []shardmap.Replica {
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
	return s.log.cluster.Successors(s.view(), candidates)
}
