package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A Change is a reason for this node to end a shard's open epoch. The zero Change is none.
type Change struct {
	Reason shardmap.Reason
	// Wait is how long the reason must have stood.
	Wait time.Duration
	// Writer is the one that is wanted next, or 0 for any that is ready.
	Writer shardmap.NodeID
	// Paced is set if no append waits for the change, so that only a few need begin at a time.
	Paced bool
}

// Review returns the change that this node should make to a shard.
func (c *Cluster) Review(s Shard) Change {
	_, replica := s.Open().On(c.Self)
	switch {
	case s.Writing:
		return c.reviewAsWriter(s)
	case replica:
		return c.reviewAsReplica(s)
	}
	return c.reviewAsHome(s)
}

// reviewAsHome looks for an epoch with no replica left to end it, such as epoch 0.
func (c *Cluster) reviewAsHome(s Shard) Change {
	rank := slices.Index(s.Homes, c.Self)
	if rank < 0 || slices.ContainsFunc(s.Open().Replicas, func(r shardmap.Replica) bool { return c.node(r.Node) != formerMember }) {
		return Change{}
	}
	change := Change{Reason: shardmap.ReplicasLost, Wait: time.Duration(rank) * timing.NextHomeAfter}
	if s.Open().Epoch == 0 {
		change.Reason = shardmap.FirstEpoch
	}
	if slices.ContainsFunc(s.Homes, func(id shardmap.NodeID) bool { return c.node(id).Excluded }) {
		change.Wait += timing.NextHomeAfter // The other founders are probably just starting.
	}
	return change
}

var writerFaults = map[health.Fault]shardmap.Reason{
	health.Stuck: shardmap.WriterDiskStuck,
	health.Full:  shardmap.WriterDiskFull,
	health.Slow:  shardmap.WriterSlow,
}

// reviewAsReplica looks for an epoch whose writer can't go on, or shouldn't.
func (c *Cluster) reviewAsReplica(s Shard) Change {
	self, writer := c.node(c.Self), c.node(s.Open().Writer().Node)
	// Of two slow nodes, each may think that only the other is relieved. They would then
	// take the shard from each other for ever.
	bothSlow := writer.Fault == health.Slow && self.Fault == health.Slow
	var change Change
	switch {
	case writer == formerMember:
		change.Reason = shardmap.WriterLost
	case writer.Fault == health.Silent:
		change.Reason = shardmap.WriterUnreachable
	case c.restarted(s.Open().Writer()):
		change.Reason = shardmap.WriterRestarted
	case writer.Relieved && writer.Fault != health.None && !self.Relieved && !bothSlow:
		change.Reason = writerFaults[writer.Fault]
	case s.Sealed:
		change = Change{Reason: shardmap.LeftSealed, Wait: timing.FinishAfter}
	default:
		return Change{}
	}

	// The replicas try one after another, and the one that acts becomes the writer.
	// Those that still have the shard's state go first.
	own, _ := s.Open().On(c.Self)
	for _, r := range s.Open().Replicas {
		n := c.node(r.Node)
		order := cmp.Or(prefer(!c.restarted(r), !c.restarted(own)), compareWriters(s, n, self))
		if !n.Relieved && order < 0 {
			change.Wait += timing.Stagger
		}
	}
	return change
}

// reviewAsWriter looks for better followers, and then for a better writer.
func (c *Cluster) reviewAsWriter(s Shard) Change {
	self := c.node(c.Self)
	if self.Stopping {
		next := c.nextWriter(s, func(n *Node) bool { return !n.Excluded })
		if next == 0 {
			return Change{}
		}
		return Change{Reason: shardmap.WriterStopping, Writer: next, Paced: true}
	}
	if self.Excluded {
		// A follower takes over, if one can. This is for when both are excluded too.
		return Change{Reason: writerFaults[self.Fault], Wait: timing.ReplaceAfter}
	}
	want := c.replicas(s, self)
	if len(want) < 2 {
		return Change{}
	}
	if s.IsAbandoned() {
		// Now, while the writer can show that the epoch is open, the end needn't be a guess.
		return Change{Reason: shardmap.StoreRebuilt, Writer: c.Self}
	}
	if change := c.reviewFollowers(s, want); change.Reason != shardmap.NoReason {
		return change
	}
	if slices.ContainsFunc(want, func(r shardmap.Replica) bool { return !slices.Contains(s.Open().Replicas, r) }) {
		return Change{Reason: shardmap.ReplicaMovingHome, Writer: c.Self, Paced: true}
	}
	next := c.nextWriter(s, func(n *Node) bool { return n.earned(s) })
	if next != 0 && s.homeRank(next) < s.homeRank(c.Self) && !c.keepsFromSlowHome(s, next) {
		return Change{Reason: shardmap.WriterMovingHome, Wait: timing.HandoverAfter, Writer: next, Paced: true}
	}
	return Change{}
}

// keepsFromSlowHome reports whether this node took the shard from a home that it still finds
// slow, and that comes before next. Behind a broken link, next may find that home well. It
// would pass the shard on to it, and this node would take it away again, for ever.
func (c *Cluster) keepsFromSlowHome(s Shard, next shardmap.NodeID) bool {
	slow := func(id shardmap.NodeID) bool { return c.node(id).Fault == health.Slow }
	return s.Open().Reason == shardmap.WriterSlow && slices.ContainsFunc(s.Homes[:slices.Index(s.Homes, next)], slow)
}

// reviewFollowers looks for a follower that needs a new epoch, in which want would be the replicas.
func (c *Cluster) reviewFollowers(s Shard, want []shardmap.Replica) Change {
	var later shardmap.Reason
	for i, r := range s.Open().Replicas[1:] {
		n := c.node(r.Node)
		switch {
		case n == formerMember:
			return Change{Reason: shardmap.FollowerFailed, Writer: c.Self, Paced: true}
		case n.Stopping:
			return Change{Reason: shardmap.FollowerStopping, Writer: c.Self, Paced: true}
		case n.Excluded && n.Fault == health.Full:
			// Events are held back until it is replaced.
			return Change{Reason: shardmap.FollowerDiskFull, Writer: c.Self}
		case n.Excluded:
			later = shardmap.FollowerFailed
		case c.restarted(r):
			// Until it is replaced, no one else could close this epoch without the writer.
			return Change{Reason: shardmap.FollowerRestarted, Writer: c.Self}
		case n.Relieved && !slices.Contains(want, r):
			later = shardmap.FollowerSlow
		case s.Followers[i].LeftBehind && n.Fault != health.Slow:
			// A slow one that nobody can replace would only fall behind again.
			later = shardmap.FollowerLeftBehind
		}
	}
	if later == shardmap.NoReason {
		return Change{}
	}
	return Change{Reason: later, Wait: timing.ReplaceAfter, Writer: c.Self, Paced: true}
}
