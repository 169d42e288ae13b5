package health

import "github.com/harborline/tideline/internal/trial"
import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A View is how the cluster looks from one node, at one moment. It is never modified.
type View struct {
	Self shardmap.NodeID
	// Members has those of the map, in its order.
	Members []Member
}

// An Observation is what a node's detector knows of one member, which may be itself.
type Observation struct {
	// Boot is the one that it was last heard under, or 0.
	Boot shardmap.Boot
	// Said, Unheard and Slow are from its last heartbeat: how it is, whom it suspects,
	// and whom it finds slow.
	Said    peer.Health
	Unheard []shardmap.NodeID
	Slow    []peer.Lateness
	// Syncing is how long its syncs take, and Use the share of its time that its turns do.
	Syncing time.Duration
	Use     float64
	// Near members are watched closely, and partners share a shard with this node.
	Near, Partner bool
	// HeardAt is when it was last heard, or first listened for, and Silence how long this node has run since.
	HeardAt, Silence time.Duration
	// Overdue is set once its heartbeats are late. That is sooner than suspicion when the
	// timeout has grown, and a short lease can't wait for that.
	Overdue bool
	// Answering is set while its heartbeats echo this node's latest. One that takes
	// this node for far needs seconds to say that it no longer hears it.
	Answering bool
	// WellFor is how long it has been able to work, and not relieved. FaultFor is how long it has had some fault.
	WellFor, FaultFor time.Duration
	// SlowFor is how long it has lately been slow, less the time that it has not. A verdict lapses
	// whenever the others are late for a moment, and that must not bring the member's replicas back.
	SlowFor time.Duration
	// StuckFor is how long its fault has been a stuck disk.
	StuckFor time.Duration
	// GoneFor is how much of its Silence was the member's own: a second node missed it too, and this one reached most voters.
	GoneFor time.Duration
}

// A Member is a member of the map, and how it is doing.
type Member struct {
	shardmap.Member
	Observation
	// Reachable is set if it and this node hear each other.
	Reachable bool
	Fault     Fault
	// Relieved is set if it should write no shard that another node can.
	Relieved bool
	// Usable is set if it may be made a replica or a voter. A slow member may, relieved or not.
	Usable bool
}

// formerMember stands for any node that is not in the map.
var formerMember = &Member{Relieved: true}

// Member returns a member. For a node that is not one, it returns one that IsFormer.
func (v *View) Member(id shardmap.NodeID) *Member {
	for i := range v.Members {
		if v.Members[i].ID == id {
			return &v.Members[i]
		}
	}
	return formerMember
}

// IsFormer reports whether the node is not in the map.
func (m *Member) IsFormer() bool { return m == formerMember }

// Cause says what is wrong with the member, for people. It is empty if nothing is.
func (m *Member) Cause() string {
	if m.Fault == Slow && m.Said.Busy {
		return "short of CPU"
	}
	return [...]string{Silent: "silent", Stuck: "stuck disk", Full: "full disk", Slow: "slow network", SlowDisk: "slow disk"}[m.Fault]
}

// IsRelievedAs reports whether the member is relieved for this fault.
func (m *Member) IsRelievedAs(fault Fault) bool { return m.Relieved && m.Fault == fault }

// Punctual reports whether the member is reachable, and its heartbeats are on time.
func (m *Member) Punctual() bool { return m.Reachable && !m.Overdue }

// Replica returns the name that a segment would have for the member now.
func (m *Member) Replica() shardmap.Replica { return shardmap.Replica{Node: m.ID, Boot: m.Boot} }

// able reports whether the member could work, however slowly.
func (m *Member) able() bool { return m.Reachable && !m.isDown() }

// isDown reports whether the member can't work, or is stopping.
func (m *Member) isDown() bool { return m.Said.Leaving || (m.Fault != None && !m.IsSlow()) }

// SeemsDead reports whether the member has been silent for longer than a stall lasts.
func (m *Member) SeemsDead() bool {
	return m.Fault == Silent && m.Silence > timing.DeadAfter && (!trial.LateDead || m.Silence > timing.ReplaceAfter)
}

// IsSlow reports whether the member works, but is late in some way.
func (m *Member) IsSlow() bool { return m.Fault == Slow || m.Fault == SlowDisk }

func (m *Member) suspects(id shardmap.NodeID) bool { return slices.Contains(m.Unheard, id) }

func linked(a, b *Member) bool { return !a.suspects(b.ID) && !b.suspects(a.ID) }

// Linked reports whether two members hear each other.
func (v *View) Linked(a, b shardmap.NodeID) bool { return linked(v.Member(a), v.Member(b)) }

// Misses reports whether a witness in reach has no link to a member. What
// the member said of its own links counts only while it is still heard.
func (v *View) Misses(witness, m *Member) bool {
	return witness.suspects(m.ID) || (!v.Member(v.Self).suspects(m.ID) && m.suspects(witness.ID))
}

// Reachable reports whether a node is a member that is linked to this one.
func (v *View) Reachable(id shardmap.NodeID) bool { return v.Member(id).Reachable }

// Count returns the number of members that match.
func (v *View) Count(match func(*Member) bool) (count int) {
	for i := range v.Members {
		if match(&v.Members[i]) {
			count++
		}
	}
	return count
}

// Any reports whether some member matches.
func (v *View) Any(match func(*Member) bool) bool { return v.Count(match) > 0 }

// Majority reports whether where is true of most of the members that of picks.
func (v *View) Majority(of, where func(*Member) bool) bool {
	return 2*v.Count(func(m *Member) bool { return of(m) && where(m) }) > v.Count(of)
}

// Spare reports whether two other members could take a node's work.
func (v *View) Spare(id shardmap.NodeID) bool {
	return v.Count(func(m *Member) bool { return m.ID != id && m.able() }) >= 2
}

// Budget returns how many members may be without writers, for slowness or probation or
// because they are down. A cluster is sized to lose one machine, or a tenth if it is large.
func (v *View) Budget() int {
	return max(v.Count(func(m *Member) bool { return m.State != shardmap.Away })/10, 1)
}

// HasRoom reports whether the members that work well could take on the shards of one more.
// Those go to its partners, which are about as many as this node's.
func (v *View) HasRoom() bool {
	heirs := max(v.Count(func(m *Member) bool { return m.Partner && m.ID != v.Self }), 1)
	growth := 1 + 1/float64(heirs)
	someBusy := v.Any(func(m *Member) bool { return worksWell(m) && m.isBusy() })
	return !someBusy && v.Majority(worksWell, func(m *Member) bool { return m.Use*growth < fullUse })
}

// canDoWithout reports whether the members that work well are most of the cluster, and could do all the
// work of so many others with half of their time left. already says that they are doing it.
func (v *View) canDoWithout(idle int, already bool) bool {
	sharing := v.Count(func(m *Member) bool { return m.Partner || m.ID == v.Self })
	if 2*idle >= sharing || !v.Majority(func(m *Member) bool { return m.State == shardmap.Active }, worksWell) {
		return false
	}
	limit := fullUse / 2 * float64(sharing-idle) / float64(sharing)
	if already {
		limit = fullUse * 3 / 4
	}
	return !v.Any(func(m *Member) bool { return worksWell(m) && (m.isBusy() || m.Use > limit) })
}

// Busy reports whether this node has no CPU to spare or rations appends, or most of those that work well do.
// Shards are inherited unevenly, so one node can be swamped while the rest have room.
func (v *View) Busy() bool {
	return v.selfOrMost(func(m *Member) bool { return m.Said.Busy || m.Said.Rationing })
}

// OutOfCPU is Busy without the nodes that are only late. On a shared machine work often waits for a turn though turns leave half of the time free.
func (v *View) OutOfCPU() bool { return v.selfOrMost((*Member).isOutOfCPU) }

func (m *Member) isOutOfCPU() bool { return m.Use > fullUse || m.Said.Overloaded || m.Said.Rationing }

func (v *View) selfOrMost(match func(*Member) bool) bool {
	return match(v.Member(v.Self)) || v.Majority(worksWell, match)
}

func (m *Member) isBusy() bool { return m.Said.Busy || m.Said.Congested || m.Said.Rationing }

// Saturated is OutOfCPU with the nodes whose links seem full, as jitter can make them.
func (v *View) Saturated() bool {
	return v.selfOrMost(func(m *Member) bool { return m.isOutOfCPU() || m.Said.Congested })
}

// NeedsHelp is Busy or Saturated, for deciding whether shards must hurry back to a node, before clients have reconnected to it. That
// makes appends wait for hundreds of milliseconds, so waits for a turn count only if turns take most of the time.
func (v *View) NeedsHelp() bool {
	const mostUse = 0.7
	needy := func(m *Member) bool { return m.Said.Busy && m.Use > mostUse || m.Said.Congested || m.Said.Rationing }
	return v.selfOrMost(needy)
}

// Overloaded reports whether most of the members that work well are well behind with their work.
func (v *View) Overloaded() bool {
	return v.Majority(worksWell, func(m *Member) bool { return m.Said.Overloaded || m.Said.Rationing })
}

func worksWell(m *Member) bool { return m.able() && m.Fault != Slow }
