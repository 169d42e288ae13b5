package epochstore

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Once most voters' disks are lost, Raft never has a quorum again. An operator
// can then have the store rebuilt from the newest map that survives, which
// shardmap/rebuild.go makes safe to go on from. Two stores must never run side
// by side, so this takes proof, not patience:
//
//   - a voter is lost only if an empty disk answers at its address, or it says that it is blank;
//   - every other member must answer too, since one may have a newer map;
//   - so must any other node that has called or that their --join lists name, since the map may
//     be from an old disk, and lack the members that have the real store; and
//   - of the members, only the one with the lowest id rebuilds.

// A census sorts the members by who has lately answered at their addresses.
type census struct {
	lost, blank, silent []shardmap.Member
	// rebuilder is the surviving member that would rebuild the store.
	rebuilder shardmap.NodeID
	// noQuorum means that the voters that aren't lost are no majority.
	noQuorum bool
}

func (s *Store) census() census {
	c := census{rebuilder: s.host.ID()}
	voters := len(s.host.Map.VoterList())
	left := voters
	for _, member := range s.host.Map.Members {
		switch a, ok := s.answers[member.Addr]; {
		case member.ID == s.host.ID():
		case !ok || s.host.Now()-a.at > timing.RaftStatusMemory:
			c.silent = append(c.silent, member)
		case a.from.Node == member.ID:
			if a.LastIndex != 0 {
				c.rebuilder = min(c.rebuilder, member.ID)
			}
		case s.succeeds(a):
			if c.lost = append(c.lost, member); member.Voter {
				left--
			}
		default:
			c.silent = append(c.silent, member)
		}
	}
	isSilent := func(m shardmap.Member) bool { return slices.Contains(c.silent, m) }
	if blank := s.blankQuorum(); !slices.ContainsFunc(blank, isSilent) {
		c.blank = blank
	}
	c.noQuorum = 2*(left-len(c.blank)) <= voters
	return c
}

// watchQuorum notes when the store was last available, and last could have been.
func (s *Store) watchQuorum(now time.Duration) {
	switch {
	case s.Available():
		s.availableAt, s.possibleAt = now, now
	case s.census().noQuorum:
		s.lostMap = s.host.Map.Version
	default:
		s.possibleAt = now
	}
}

// outsiders returns the addresses that the map knows nothing of, from the --join lists of this
// node and of whoever has answered at a member's address, and those that have called with a newer map.
func (s *Store) outsiders() []string {
	addrs := slices.Clone(s.Join)
	for _, member := range s.host.Map.Members {
		addrs = append(addrs, s.answers[member.Addr].Founders...)
	}
	slices.Sort(addrs)
	addrs = slices.DeleteFunc(slices.Compact(addrs), func(addr string) bool {
		return s.host.Map.Knows(addr) || slices.Contains(s.newerCallers, addr)
	})
	return append(addrs, s.newerCallers...)
}

func (s *Store) silentOutsiders() []string {
	return slices.DeleteFunc(s.outsiders(), func(addr string) bool { return s.isRecent(s.answers[addr]) })
}

// Lost reports whether the store will never have a quorum again unless it is rebuilt.
func (s *Store) Lost() bool { return s.seemsLost() && len(s.silentOutsiders()) == 0 }

// RebuildAwaits returns the addresses that must answer before a store that seems lost is rebuilt.
func (s *Store) RebuildAwaits() []string {
	if !s.seemsLost() {
		return nil
	}
	addrs := s.silentOutsiders()
	for _, member := range s.census().silent {
		addrs = append(addrs, member.Addr)
	}
	return addrs
}

// seemsLost reports whether the store is lost if this node's map is the newest.
func (s *Store) seemsLost() bool {
	return s.host.Map != nil && s.host.Now()-s.possibleAt > host.Padded(timing.RebuildDelay) && s.census().noQuorum
}

// Rebuild starts a new store in the place of a lost one, and calls done when that is
// on the disk. It reports false if that does not fall to this node, or not yet.
func (s *Store) Rebuild(order shardmap.Order, done func()) bool {
	c := s.census()
	if !s.Lost() || len(c.silent) > 0 || c.rebuilder != s.host.ID() || s.log.savingSince != 0 || s.Retiring() {
		return false
	}
	held, complete := s.heldByMembers(c.lost)
	if !complete {
		return false
	}
	s.host.Log.Warn("rebuilding the epoch store", "map", s.host.Map.Version, "lost", addresses(c.lost))
	m := s.host.Map.Rebuild(s.host.ID(), c.lost, order).WithFound(held).WithVoters(s.successors(c.lost))
	// Raft sends nothing until the log has been saved.
	s.excuseBlank(m.Version)
	s.log.begin(m, func() {
		s.publish(m)
		done()
	})
	s.behind = false
	s.startRaft(m.Term)
	return true
}

// heldFrom returns what this node's disk holds of each shard, from that shard's epoch on.
func (s *Store) heldFrom(epochs []record.Epoch) (held [][]record.Stretch) {
	for id, epoch := range epochs {
		held = append(held, s.host.Disk.HeldFrom(record.ShardID(id), epoch))
	}
	return held
}

// heldByMembers returns what the disks that are left hold of the map's open epochs and of any
// later ones, if all have said. An answer for an older map of this node's has no less.
func (s *Store) heldByMembers(lost []shardmap.Member) (held [][]record.Stretch, complete bool) {
	held = s.heldFrom(s.host.Map.OpenEpochs())
	for _, member := range s.host.Map.Members {
		if member.ID == s.host.ID() || slices.Contains(lost, member) {
			continue
		}
		theirs := s.answers[member.Addr].Held
		if len(theirs) != len(held) {
			return nil, false
		}
		for id := range held {
			held[id] = append(held[id], theirs[id]...)
		}
	}
	return held, true
}

// successors returns the empty disks that have answered at the addresses of these members.
func (s *Store) successors(lost []shardmap.Member) (members []shardmap.Member) {
	for _, member := range lost {
		a := s.answers[member.Addr]
		members = append(members, shardmap.Member{ID: a.from.Node, Addr: member.Addr, Zone: a.Zone})
	}
	return members
}

func (s *Store) lostProblem() string {
	c := s.census()
	if silent := s.silentOutsiders(); len(silent) > 0 {
		return fmt.Sprintf("the disks of the voters at %s are gone, but %s, which has called or is in a --join list, may have a newer map with other voters:"+
			" start that, or mend the network. If it is gone for good, start a node with an empty disk there, or take it off the lists",
			addresses(slices.Concat(c.lost, c.blank)), strings.Join(silent, " and "))
	}
	problem := fmt.Sprintf("the epoch store has lost its quorum for good, with the disks of %s: put those back if they exist, or else ", addresses(slices.Concat(c.lost, c.blank)))
	if len(c.blank) > 0 {
		problem += fmt.Sprintf("keep %s running (don't wipe a disk that has lost only its Raft log) and ", addresses(c.blank))
	}
	if len(c.silent) > 0 {
		problem += fmt.Sprintf("start %s (with an empty disk if its own is gone) and ", addresses(c.silent))
	}
	// No node can tell that its disk is an old one if it is cut off from all that have joined since.
	return problem + "run `tideline accept-loss`, which gives up whatever no member's disk still has. But if the cluster has a member other than " +
		addresses(s.host.Map.Members) + ", this node's map is old and the store may be sound: mend the network instead"
}

func addresses(members []shardmap.Member) string {
	var addrs []string
	for _, member := range members {
		addrs = append(addrs, member.Addr)
	}
	slices.Sort(addrs)
	return strings.Join(addrs, ", ")
}
