package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/tally"
)

// This file decides when an epoch should end, and which node ends it. It can
// only cost time: any choice made here is safe.

const (
	// stagger separates the replicas that could take over, so that they seldom compete.
	stagger = 150 * time.Millisecond
	// finishAfter is how long a sealed replica leaves the change to whoever sealed it.
	finishAfter = 300 * time.Millisecond
	// replaceAfter delays replacing a follower. Commits go on meanwhile, so the
	// shards that have lost their writer go first.
	replaceAfter = 500 * time.Millisecond
	// homecoming lets clients hear of a follower, and connect to it, before it becomes the writer.
	homecoming = 2500 * time.Millisecond
	// Changes that no append is waiting for are spread over about movingSweeps,
	// for a node's share of the shards. All at once, they would delay each other.
	movingSweeps = 16
	fewestMoves  = 3
)

const (
	writerMovingHome = "writer moving home"
	writerStopping   = "writer stopping"
)

// IsHandover reports whether a segment began with its predecessor's writer in
// good health, and so able to tell clients where to go.
func IsHandover(s shardmap.Segment) bool {
	return s.Reason == writerMovingHome || s.Reason == writerStopping
}

// A verdict is a reason to end the open epoch, once it has stood for wait.
type verdict struct {
	reason string
	wait   time.Duration
	heir   shardmap.NodeID
	// Of the changes that are paced, only a few begin in each sweep.
	paced  bool
	branch tally.Branch
}

// review starts the epoch changes that are this node's to make.
func (l *Log) review(now time.Duration, sweep bool) {
	// A sealed shard is down until it is closed, so don't seal what can't be.
	available, moves := l.store.Available(), max(len(l.shards)/len(l.Map.Members)/movingSweeps, fewestMoves)
	for _, s := range l.shards {
		if s.writer != nil {
			s.noteFollowers()
		}
		if s.recovery != nil {
			continue
		}
		v := s.judge()
		if v.reason == "" {
			s.troubleSince = 0
			continue
		}
		if s.troubleSince == 0 {
			s.troubleSince = now
		}
		if !available || now-s.troubleSince < v.wait || v.paced && (!sweep || moves == 0) {
			continue
		}
		if v.paced {
			moves--
		}
		if v.branch != "" {
			l.Count(v.branch)
		}
		l.Log.Debug("ending an epoch", "shard", s.ID, "epoch", s.segment.Epoch, "reason", v.reason)
		s.startRecovery(v.reason, v.heir)
	}
}

func (s *Shard) judge() verdict {
	_, replica := s.segment.On(s.log.ID())
	switch {
	case s.writer != nil && s.open():
		return s.judgeAsWriter()
	case replica:
		return s.judgeAsReplica()
	}
	// With no replica left to do it, as in epoch 0, it falls to the homes.
	i := slices.Index(s.Info().Homes, s.log.ID())
	if i < 0 || slices.ContainsFunc(s.segment.Replicas, func(r shardmap.Replica) bool { return s.log.Map.Has(r.Node) }) {
		return verdict{}
	}
	v := verdict{reason: "no replicas", wait: time.Duration(i) * time.Second}
	if slices.ContainsFunc(s.Info().Homes, func(n shardmap.NodeID) bool { return !s.log.detector.Fit(n) }) {
		v.wait += time.Second // The other founders are probably just starting.
	}
	return v
}

// judgeAsReplica looks for an epoch whose writer can't go on.
func (s *Shard) judgeAsReplica() verdict {
	d, writer := s.log.detector, s.segment.Writer()
	v := verdict{branch: tally.Takeover}
	switch {
	case !s.log.Map.Has(writer.Node):
		v.reason = "writer lost"
	case d.Down(writer.Node):
		v.reason = "writer unreachable"
	case s.restarted(writer):
		v.reason = "writer restarted"
	case d.Shunned(writer.Node) && d.Fit(s.log.ID()):
		v.reason = "writer's disk stuck"
	case s.sealed >= s.segment.Epoch:
		v = verdict{reason: "left sealed", wait: finishAfter, branch: tally.SealedByRival}
	default:
		return verdict{}
	}
	// Replicas try one after another: first those that still have the shard's state.
	place := func(i int) int {
		if r := s.segment.Replicas[i]; !d.Fit(r.Node) || s.restarted(r) {
			return i + shardmap.Copies
		}
		return i
	}
	own := place(slices.IndexFunc(s.segment.Replicas, func(r shardmap.Replica) bool { return r.Node == s.log.ID() }))
	for i, r := range s.segment.Replicas {
		if place(i) < own && d.Fit(r.Node) {
			v.wait += stagger
		}
	}
	return v
}

func (s *Shard) restarted(r shardmap.Replica) bool {
	boot := s.log.detector.Boot(r.Node)
	return boot != 0 && boot != r.Boot
}

// judgeAsWriter looks for better replicas, and then for a better writer.
func (s *Shard) judgeAsWriter() verdict {
	d, self := s.log.detector, s.log.ID()
	if d.Health(self).Leaving {
		if heir := s.heir(d.Fit); heir != 0 {
			return verdict{reason: writerStopping, heir: heir, paced: true, branch: tally.Handover}
		}
		return verdict{}
	}
	want := s.replicasFor(self)
	if !d.Fit(self) || len(want) < 2 {
		return verdict{}
	}
	if s.Info().IsAbandoned() {
		// Now, while it can show that the epoch is open, the end needn't be a guess.
		return verdict{reason: "epoch store rebuilt", heir: self}
	}
	v := verdict{heir: self, wait: replaceAfter, paced: true}
	for _, f := range s.writer.followers {
		switch {
		case d.Health(f.Node).Leaving && d.Reachable(f.Node):
			return verdict{reason: "follower stopping", heir: self, paced: true}
		case f.leftBehind:
			v.reason, v.branch = "follower left behind", tally.FollowerLeft
		case d.Fit(f.Node) && s.restarted(f.Replica):
			// Until it is replaced, no one else could close this epoch without the writer.
			return verdict{reason: "follower restarted", heir: self}
		case !d.Fit(f.Node):
			v.reason = "follower failed"
		}
	}
	switch {
	case v.reason != "":
		return v
	case slices.ContainsFunc(want, func(r shardmap.Replica) bool { return !slices.Contains(s.segment.Replicas, r) }):
		return verdict{reason: "replica moving home", heir: self, paced: true}
	}
	if heir := s.heir(d.Steady); heir != 0 && s.homeRank(heir) < s.homeRank(self) {
		return verdict{reason: writerMovingHome, wait: homecoming, heir: heir, paced: true, branch: tally.Handover}
	}
	return verdict{}
}
