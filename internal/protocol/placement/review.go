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
	if rank < 0 || slices.ContainsFunc(s.Open().Replicas, func(r shardmap.Replica) bool { return !c.Member(r.Node).IsFormer() }) {
		return Change{}
	}
	change := Change{Reason: shardmap.ReplicasLost, Wait: time.Duration(rank) * timing.NextHomeAfter}
	if s.Open().Epoch == 0 {
		change.Reason = shardmap.FirstEpoch
	}
	if slices.ContainsFunc(s.Homes, func(id shardmap.NodeID) bool { return !c.Member(id).Usable }) {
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
	self, writer := c.Member(c.Self), c.Member(s.Open().Writer().Node)
	var change Change
	switch {
	case writer.IsFormer():
		change.Reason = shardmap.WriterLost
	case writer.Fault == health.Silent && !c.keepsAnotherFollower(s, writer):
		change.Reason = shardmap.WriterUnreachable
		if c.isAlone(s) {
			change.Wait = timing.SealAloneAfter
		}
	case c.restarted(s.Open().Writer()):
		change.Reason = shardmap.WriterRestarted
	case c.shouldRelieve(s, writer, self):
		change.Reason = writerFaults[writer.Fault]
	case s.Sealed && self == writer:
		change = Change{Reason: shardmap.LeftSealed, Wait: timing.FinishAfter}
	case s.Sealed:
		// The writer is well, so it is making this change itself, or soon will.
		change = Change{Reason: shardmap.LeftSealed, Wait: timing.FinishForWriterAfter}
	default:
		return Change{}
	}

	// The replicas try one after another, and the one that acts becomes the writer.
	// Those that still have the shard's state go first.
	own, _ := s.Open().On(c.Self)
	for _, r := range s.Open().Replicas {
		m := c.Member(r.Node)
		order := cmp.Or(prefer(!c.restarted(r), !c.restarted(own)), compareWriters(s, m, self))
		if mayWrite(m) && order < 0 {
			change.Wait += timing.Stagger
		}
	}
	return change
}

// isAlone reports whether both other replicas are silent, so that no recovery can end the epoch until one is back.
func (c *Cluster) isAlone(s Shard) bool {
	heard := func(r shardmap.Replica) bool { return r.Node != c.Self && c.Member(r.Node).Fault != health.Silent }
	return len(s.Open().Replicas) == shardmap.Copies && !slices.ContainsFunc(s.Open().Replicas, heard)
}

// keepsAnotherFollower reports whether a writer that is silent here still has a follower to commit
// with. If this node took the shard, the writer would find it silent in turn, and take the shard back.
func (c *Cluster) keepsAnotherFollower(s Shard, writer *health.Member) bool {
	return slices.ContainsFunc(s.Open().Replicas[1:], func(r shardmap.Replica) bool {
		m := c.Member(r.Node)
		return m.Usable && !c.restarted(r) && !c.Misses(m, writer)
	})
}

// shouldRelieve reports whether this node should take a shard from a writer that is still
// heard. Slowness may follow a shard wherever it goes, so that move is damped.
func (c *Cluster) shouldRelieve(s Shard, writer, self *health.Member) bool {
	if writer.IsRelievedAs(health.Slow) {
		return self.Usable && self.Fault != health.Slow && s.Backoff.mayLeaveSlowWriter(c.Now)
	}
	return writer.Relieved && writer.Fault != health.Silent && self.Usable
}

// reviewAsWriter looks for better followers, and then for a better writer.
func (c *Cluster) reviewAsWriter(s Shard) Change {
	self := c.Member(c.Self)
	if self.Said.Leaving {
		return c.reviewAsStopping(s)
	}
	if !self.Usable {
		// A follower takes over, if one can. This is for when neither does.
		return Change{Reason: writerFaults[self.Fault], Wait: shardmap.Copies * timing.Stagger}
	}
	if heir := c.heirOfBlockedWriter(s, self); heir != 0 {
		return Change{Reason: shardmap.WriterSlow, Writer: heir}
	}
	want := c.replicas(s, self)
	if len(want) < 2 {
		return Change{}
	}
	if s.IsAbandoned() {
		// Now, while the writer can show that the epoch is open, the end needn't be a guess.
		return Change{Reason: shardmap.StoreRebuilt, Writer: c.Self}
	}
	if s.SkipTo != 0 {
		return Change{Reason: shardmap.FloorRaised, Writer: c.Self}
	}
	if reason := c.reviewFollowers(s, want); reason != shardmap.NoReason {
		// Events are held back while a follower is full. While one has restarted, or is dead or lost,
		// no other node could end the epoch without the writer.
		dropsDead := slices.ContainsFunc(s.Open().Replicas, func(r shardmap.Replica) bool { return c.seemsDead(r) && !slices.Contains(want, r) })
		urgent := !s.canCommit() || dropsDead || reason == shardmap.FollowerDiskFull || reason == shardmap.FollowerRestarted || reason == shardmap.FollowerLost
		return Change{Reason: reason, Writer: c.Self, Paced: !urgent}
	}
	next := c.nextWriter(s, func(m *health.Member) bool {
		hasRoom := m.Fault != health.Slow || !m.Said.Busy
		return s.HomeRank(m.ID) < s.HomeRank(c.Self) && hasRoom && c.hasServed(s, m)
	})
	if next == 0 {
		return Change{}
	}
	change := Change{Reason: shardmap.WriterMovingHome, Writer: next, Paced: true}
	// Clients need time to connect to a node that has been away. Only a cluster that is
	// short of room meanwhile, and is just undoing a takeover, does without that.
	if reason := s.Open().Reason; !c.NeedsHelp() || (reason != shardmap.WriterUnreachable && reason != shardmap.FollowerLeftBehind) {
		change.Wait = timing.HandoverAfter
	}
	return change
}

// heirOfBlockedWriter returns the follower that should take over if nothing is committed and
// the others find this node slow, or 0. Other followers would then do no better, so this is an escape.
func (c *Cluster) heirOfBlockedWriter(s Shard, self *health.Member) shardmap.NodeID {
	if self.Fault != health.Slow || s.canCommit() || c.Overloaded() {
		return 0
	}
	for i, r := range s.Open().Replicas[1:] {
		if m := c.Member(r.Node); s.Followers[i].Stalled && mayWrite(m) && m.Fault == health.None {
			return m.ID
		}
	}
	return 0
}

// reviewAsStopping hands the shard to a follower. If none is taking records, it first finds one that does.
func (c *Cluster) reviewAsStopping(s Shard) Change {
	if next := c.nextWriter(s, func(*health.Member) bool { return true }); next != 0 {
		return Change{Reason: shardmap.WriterStopping, Writer: next, Paced: true}
	}
	if !s.canCommit() && c.Any(func(m *health.Member) bool { return m.Usable }) {
		return Change{Reason: shardmap.WriterStopping}
	}
	return Change{}
}

// canCommit reports whether some follower is taking the writer's records.
func (s Shard) canCommit() bool {
	return slices.ContainsFunc(s.Followers[:len(s.Open().Replicas)-1], func(f Follower) bool { return !f.Idle })
}

// reviewFollowers says why the shard needs a new epoch in which want are the replicas, if it does.
func (c *Cluster) reviewFollowers(s Shard, want []shardmap.Replica) (reason shardmap.Reason) {
	open := s.Open()
	if slices.ContainsFunc(want, func(r shardmap.Replica) bool { return !slices.Contains(open.Replicas, r) }) {
		switch {
		case !s.canCommit():
			reason = shardmap.FollowerFailed
		case s.hasEmptiedPlace() && slices.Contains(s.Homes, want[len(want)-1].Node):
			reason = shardmap.FollowerLeftBehind // It starts again, and may have to take the shard back at once.
		default:
			reason = shardmap.ReplicaMovingHome
		}
	}
	for i, r := range open.Replicas[1:] {
		m, f := c.Member(r.Node), s.Followers[i]
		if slices.Contains(want, r) {
			// A follower that is too slow to keep up would soon need yet another epoch.
			due := open.Reason != shardmap.FollowerLeftBehind || s.Age >= timing.ReseatGap || !s.canCommit()
			if f.LeftBehind && m.Usable && due {
				reason = shardmap.FollowerLeftBehind
			}
			continue
		}
		switch {
		case m.IsFormer():
			return shardmap.FollowerLost
		case c.restarted(r):
			return shardmap.FollowerRestarted
		case m.Fault == health.Full:
			return shardmap.FollowerDiskFull
		case m.Said.Leaving:
			reason = shardmap.FollowerStopping
		case f.Idle:
			reason = shardmap.FollowerFailed
		case m.IsSlow() || isLastinglySlow(m):
			reason = shardmap.FollowerSlow
		}
	}
	return reason
}
