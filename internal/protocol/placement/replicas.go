package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Successors returns the replicas of a shard's next epoch, the writer first, or nil.
// The writer is the first of the candidates that is not relieved, or else the first
// that can serve at all.
func (c *Cluster) Successors(s Shard, candidates []shardmap.NodeID) []shardmap.Replica {
	i := slices.IndexFunc(candidates, func(id shardmap.NodeID) bool { return mayWrite(c.Member(id)) })
	if i < 0 {
		i = slices.IndexFunc(candidates, func(id shardmap.NodeID) bool { return c.Member(id).Usable })
	}
	if i < 0 {
		return nil
	}
	return c.replicas(s, c.Member(candidates[i]))
}

// replicas returns the best replicas for an epoch with this writer.
func (c *Cluster) replicas(s Shard, writer *health.Member) []shardmap.Replica {
	chosen := append(make([]shardmap.Replica, 0, shardmap.Copies), writer.Replica())
	for len(chosen) < shardmap.Copies {
		best, found := c.idealFollower(s, chosen)
		if !found {
			best = c.bestFollower(s, chosen)
		}
		if best.fitness == unfit || best.fitness == notYet {
			break
		}
		chosen = append(chosen, best.Replica())
	}
	return chosen
}

// bestFollower weighs every member for the place after those that are chosen.
func (c *Cluster) bestFollower(s Shard, chosen []shardmap.Replica) (best candidate) {
	for i := range c.Members {
		next := c.weigh(s, &c.Members[i], chosen)
		if next.fitness != unfit && (best.fitness == unfit || c.compareFollowers(s, next, best) < 0) {
			best = next
		}
	}
	return best
}

// idealFollower returns the next home, if compareFollowers could prefer nobody to it. That is
// the rule, and spares each sweep of a large cluster from weighing every member for every shard.
func (c *Cluster) idealFollower(s Shard, chosen []shardmap.Replica) (_ candidate, found bool) {
	i := slices.IndexFunc(s.Homes, func(id shardmap.NodeID) bool { return !slices.Contains(chosen, c.Member(id).Replica()) })
	if i < 0 || i >= shardmap.Copies {
		return candidate{}, false
	}
	home := c.weigh(s, c.Member(s.Homes[i]), chosen)
	if home.fitness != fit || home.secondSlow || home.State != shardmap.Active || !c.welcomes(s, home.Member) {
		return candidate{}, false
	}
	return home, home.addsZone || !c.hasZoneBeyond(chosen)
}

// hasZoneBeyond reports whether some member is in a zone that none of the chosen is in.
func (c *Cluster) hasZoneBeyond(chosen []shardmap.Replica) bool {
	zones := make([]string, 0, shardmap.Copies)
	for _, r := range chosen {
		zones = append(zones, c.Member(r.Node).Zone)
	}
	return c.Any(func(m *health.Member) bool { return !slices.Contains(zones, m.Zone) })
}

// fitness says whether a member may have a place among a shard's followers.
type fitness uint8

const (
	unfit fitness = iota
	// A lastResort has the place only if no member is fit for it.
	lastResort
	// notYet is a stand-in that is fit, while the place is kept empty. See keepsPlaceEmpty.
	notYet
	fit
)

// A candidate is a member that is weighed for the next place among the followers.
type candidate struct {
	*health.Member
	fitness fitness
	// addsZone is set if no replica that has been chosen is in its zone.
	addsZone bool
	// secondSlow is set if it is slow, and so is a replica that has been chosen. One slow
	// replica costs nothing, but with two every commit waits.
	secondSlow bool
}

// weigh judges a member for the place after those that are chosen.
func (c *Cluster) weigh(s Shard, m *health.Member, chosen []shardmap.Replica) candidate {
	if slices.Contains(chosen, m.Replica()) {
		return candidate{}
	}
	sharesZone := slices.ContainsFunc(chosen, func(r shardmap.Replica) bool { return c.Member(r.Node).Zone == m.Zone })
	result := candidate{Member: m, addsZone: m.State == shardmap.Active && !sharesZone}
	if isLastinglySlow(m) && slices.ContainsFunc(chosen, func(r shardmap.Replica) bool { return isLastinglySlow(c.Member(r.Node)) }) {
		// A stand-in has to be sent the shard's state, so without room a replica keeps its place.
		result.secondSlow = !s.has(m) || c.HasRoom()
	}
	linked := m.Reachable && c.Linked(chosen[0].Node, m.ID)
	if len(chosen) == 1 {
		result.fitness = fitnessToCommit(s, m, linked)
	} else {
		result.fitness = c.fitnessAsThird(s, m, linked)
	}
	return result
}

// fitnessToCommit judges a member as the first follower, without which nothing is committed.
func fitnessToCommit(s Shard, m *health.Member, linked bool) fitness {
	switch {
	case !linked:
		return unfit
	case m.Usable && !s.follower(m).Stalled:
		return fit
	case m.Usable || (m.Said.Leaving && s.has(m)):
		return lastResort
	}
	return unfit
}

// fitnessAsThird judges a member as the second follower. Commits don't wait for that one,
// and most absences are short, so a replica that is out of reach or stuck keeps its place for a while.
func (c *Cluster) fitnessAsThird(s Shard, m *health.Member, linked bool) fitness {
	if linked && m.Usable && m.Fault != health.Stuck && !s.follower(m).Stalled {
		if !s.has(m) && !slices.Contains(s.Homes, m.ID) && c.keepsPlaceEmpty(s) {
			return notYet
		}
		return fit
	}
	// A restart leaves only one replica that can speak for its disk. That one can end an
	// epoch of two by itself, but would have to wait for an absent third.
	someoneStops := slices.ContainsFunc(s.Open().Replicas, func(r shardmap.Replica) bool { return c.Member(r.Node).Said.Leaving })
	switch {
	case !s.has(m) || m.State == shardmap.Away || m.Fault == health.Full || someoneStops:
		return unfit
	case m.Fault == health.Stuck && m.StuckFor >= timing.ReplaceAfter:
		return lastResort // IdleFor begins again with each epoch, so it could keep its place for good.
	case !m.SeemsDead() && s.follower(m).IdleFor < c.replaceAfter(m):
		return fit
	}
	return lastResort
}

// keepsPlaceEmpty reports whether a dead follower's place should wait for a home. A stand-in takes CPU just when a cluster
// without room lacks a node. An epoch of two replicas takes none, and either can end it alone, so it outlives a second failure too.
// A node that keeps failing gets a stand-in all the same, or each of its returns would cost two epochs.
func (c *Cluster) keepsPlaceEmpty(s Shard) bool {
	lacksFollower := s.hasEmptiedPlace() || slices.ContainsFunc(s.Open().Replicas, c.seemsDead)
	return lacksFollower && s.Backoff.probation() < timing.LatestReplacement && !c.HasRoom()
}

// hasEmptiedPlace reports whether the shard has lately dropped a follower, and taken no other.
func (s Shard) hasEmptiedPlace() bool {
	open := s.Open()
	return len(open.Replicas) < shardmap.Copies && open.Reason == shardmap.FollowerFailed && s.Age < timing.LatestReplacement
}

func (c *Cluster) seemsDead(r shardmap.Replica) bool { return c.Member(r.Node).SeemsDead() }

// replaceAfter returns how long a follower may take no records before another takes its place.
// A stand-in has to be sent the shard's state, so a cluster without room waits for longer. Not
// for a stuck disk, though: that goes on taking records, and a seal would wait for all of them.
func (c *Cluster) replaceAfter(follower *health.Member) time.Duration {
	if follower.Fault == health.Stuck || c.HasRoom() {
		return timing.ReplaceAfter
	}
	return timing.LatestReplacement
}

// compareFollowers orders two candidates, the better first. Zones come before any matter
// of health, so slowness and probation only ever choose among the nodes of a zone.
func (c *Cluster) compareFollowers(s Shard, a, b candidate) int {
	order := cmp.Or(
		cmp.Compare(b.fitness, a.fitness),
		prefer(a.addsZone, b.addsZone),
		prefer(!a.secondSlow, !b.secondSlow),
		prefer(a.State == shardmap.Active, b.State == shardmap.Active))
	if order != 0 {
		return order
	}
	return cmp.Or(
		prefer(c.welcomes(s, a.Member), c.welcomes(s, b.Member)),
		cmp.Compare(s.HomeRank(a.ID), s.HomeRank(b.ID)),
		prefer(s.has(a.Member), s.has(b.Member)),
		cmp.Compare(shardmap.Affinity(s.ID, a.ID), shardmap.Affinity(s.ID, b.ID)))
}

// welcomes reports whether a member is a replica or has served its probation, and keeps up.
func (c *Cluster) welcomes(s Shard, m *health.Member) bool {
	fellBehindAgain := m.Usable && s.follower(m).LeftBehind && s.Open().Reason == shardmap.FollowerLeftBehind
	return !fellBehindAgain && (s.has(m) || c.hasServed(s, m))
}

// isLastinglySlow reports whether a member has been slow for long enough to move a copy.
func isLastinglySlow(m *health.Member) bool {
	return m.SlowFor > timing.ReplaceSlowAfter
}

// nextWriter returns the follower that would best take over from this node, among
// those that are acceptable, or 0.
func (c *Cluster) nextWriter(s Shard, acceptable func(*health.Member) bool) shardmap.NodeID {
	var best *health.Member
	for i, r := range s.Open().Replicas[1:] {
		m, f := c.Member(r.Node), s.Followers[i]
		if !f.Ready || f.Idle || !m.Usable || !acceptable(m) || len(c.replicas(s, m)) < 2 {
			continue
		}
		if best == nil || compareWriters(s, m, best) < 0 {
			best = m
		}
	}
	if best == nil {
		return 0
	}
	return best.ID
}

// compareWriters orders two members that could write a shard. Among those that are well,
// the order of the homes decides, which balance.go has chosen to spread the load.
func compareWriters(s Shard, a, b *health.Member) int {
	return cmp.Or(
		prefer(mayWrite(a), mayWrite(b)),
		prefer(a.Fault != health.Slow, b.Fault != health.Slow),
		s.CompareWriters(s.ID, a.ID, b.ID))
}
