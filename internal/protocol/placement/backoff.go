package placement

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A Backoff damps the moves that a shard can do without: those back to a home, and those
// away from a slow writer. Each time that the shard has to leave again after it came back,
// its probation doubles. So it comes to rest whatever keeps driving it out: a node, a
// link, a disk, or its own load.
//
// Every node keeps one for each shard, from the maps that it sees. They needn't agree.
type Backoff struct {
	strikes int
	// struckAt is when the last strike was, and away is set until the shard has moved back.
	struckAt time.Duration
	away     bool
	// struckFor is the reason for the last strike.
	struckFor shardmap.Reason
	// excused is set if it was for a planned stop, and didn't double the probation.
	excused bool
	// leftSlowWriter is set by a strike for a slow writer, until all the strikes are forgiven.
	leftSlowWriter bool
}

// Note takes the reason for which an epoch has just begun.
func (b *Backoff) Note(reason shardmap.Reason, now time.Duration) {
	switch reason {
	case shardmap.NoReason, shardmap.FirstEpoch:
	case shardmap.WriterMovingHome, shardmap.ReplicaMovingHome:
		b.away = false
	default:
		// One fault can take several changes, which count once. Slowness can drive a shard on without its coming back.
		relapsed := !b.away && (b.strikes == 0 || now-b.struckAt >= timing.Probation)
		if relapsed || (reason == shardmap.WriterSlow && b.mayLeaveSlowWriter(now)) {
			b.strike(reason, now)
		}
		// A follower that was left behind often keeps its place, so that is a return too.
		b.away = reason != shardmap.FollowerLeftBehind
	}
}

// strike doubles the probation. One earlier strike is forgiven for each LongestProbation since the last.
//
// A deploy stops each of a shard's nodes in turn, and costs clients no wait. So only every
// second planned stop doubles it, which still brings to rest a node that is stopped in a loop.
func (b *Backoff) strike(reason shardmap.Reason, now time.Duration) {
	planned := reason == shardmap.WriterStopping || reason == shardmap.FollowerStopping
	b.struckFor, b.excused = reason, planned && !b.excused
	forgiven := int(max(now-b.struckAt-b.probation(), 0) / timing.LongestProbation)
	b.strikes, b.struckAt = max(b.strikes-forgiven, 0), now
	b.leftSlowWriter = reason == shardmap.WriterSlow || (b.leftSlowWriter && b.strikes > 0)
	if b.strikes == 0 || (!b.excused && b.probation() < timing.LongestProbation) {
		b.strikes++
	}
}

func (b Backoff) probation() time.Duration { return b.doubled(timing.Probation) }

// doubled doubles d for each strike after the first.
func (b Backoff) doubled(d time.Duration) time.Duration { return d << max(b.strikes-1, 0) }

// mayLeaveSlowWriter damps the moves of a shard that has left a slow writer, since its own load may be what makes each writer slow.
// It then waits a whole probation from its last strike of any kind, or the kinds could follow each other without rest.
func (b Backoff) mayLeaveSlowWriter(now time.Duration) bool {
	return !b.leftSlowWriter || now-b.struckAt >= b.probation()
}

// ProbationLeft returns how much longer a member must be well before it may be given a
// role in the shard that another node is filling.
//
// A member on probation is idle, so that is cut to an eighth when the others have no CPU to spare
// without it, or another has had trouble since and needs its place in the budget. It still
// doubles, or the member would flap for as long as it was needed. One that was only slow
// can't be relieved again while it is needed, so it waits the least.
func (c *Cluster) ProbationLeft(s Shard, m *health.Member) time.Duration {
	probation := s.Backoff.probation()
	if c.standInIsBeyondLimit(s) {
		probation = timing.Probation
	}
	left := max(probation-m.WellFor, s.Backoff.struckAt+probation-c.Now)
	if s.Backoff.strikes == 0 || left <= 0 {
		return 0
	}
	needier := c.Count(func(other *health.Member) bool {
		// The nodes of a zone come back moments apart, and none of them has had trouble since another.
		troubled := other.State == shardmap.Active && other.WellFor < min(m.WellFor-timing.ShortestProbation, probation)
		return other != m && (troubled || other.State == shardmap.Draining)
	})
	// A member counts as well until its silence has outlasted the timeout, and that must not end so short a wait.
	heardWellFor := m.WellFor - m.Silence
	switch {
	case c.couldNotKeepUp(s, m):
		return left
	case !c.NeedsHelp() && needier < c.Budget():
		return left
	case s.Backoff.struckFor == shardmap.WriterSlow:
		return max(timing.ShortestProbation-heardWellFor, 0)
	}
	return max(s.Backoff.doubled(timing.ShortestProbation)-heardWellFor, 0)
}

// couldNotKeepUp reports whether a member has lost its place as a follower, and no fault has idled it since, or it is still
// well behind. It has no CPU lying idle then, and would only fall behind again. Each round costs two copies of the shard's state.
func (c *Cluster) couldNotKeepUp(s Shard, m *health.Member) bool {
	reason := s.Backoff.struckFor
	asFollower := reason == shardmap.FollowerLeftBehind || reason == shardmap.FollowerFailed || reason == shardmap.FollowerSlow
	return asFollower && !s.has(m) && (m.WellFor > c.Now-s.Backoff.struckAt || m.Said.Overloaded)
}

// standInIsBeyondLimit reports whether a replica that is no home is well over its limit on retained
// bytes. It can't drop its copy of the shard until the homes have that, so it can't wait for long.
func (c *Cluster) standInIsBeyondLimit(s Shard) bool {
	return slices.ContainsFunc(s.Open().Replicas, func(r shardmap.Replica) bool {
		return c.Member(r.Node).Said.BeyondLimit && !slices.Contains(s.Homes, r.Node)
	})
}

func (c *Cluster) hasServed(s Shard, m *health.Member) bool { return c.ProbationLeft(s, m) == 0 }
