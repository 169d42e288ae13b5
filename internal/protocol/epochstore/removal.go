package epochstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A removal can't be undone: the node's disk is never taken back, and its address is free for
// another. So the node that is asked for one first surveys the members, and refuses if
//
//   - any of them hears the node;
//   - the node may hold the last copy of some records; or
//   - a member that has voted may still take the node for a voter. With an empty disk at the
//     free address, that member and one on an old disk would pass their restart checks, and go
//     on apart from the rest. lab/model/restart shows that this refusal is enough.
//
// An operator can overrule the last two, and so declare that the node's disk is lost.

// ErrSurveying means that a removal can't be judged until more members have answered.
var ErrSurveying = errors.New("the members have yet to say what they hold")

// CheckRemoval returns why a member must not be removed, or nil.
func (s *Store) CheckRemoval(gone shardmap.Member, force bool) error {
	if s.isHeard(gone.ID) {
		return fmt.Errorf("%s is running: drain it and stop it first", gone.Addr)
	}
	if force {
		return nil
	}
	answers, complete := s.survey()
	if !complete {
		return ErrSurveying
	}
	if shard, ok := s.lastCopyOn(gone.ID, answers); ok {
		return fmt.Errorf("%s may hold the last copy of records of shard %d: start it again, and wait until no node is catching up."+
			" If its disk is gone for good, add --force", gone.Addr, shard)
	}
	if unaware := s.unawareOf(gone); len(unaware) > 0 {
		return fmt.Errorf("%s may still take %s for a voter: start that first, or mend its network or its disk."+
			" If it is gone for good too, add --force", addresses(unaware), gone.Addr)
	}
	return nil
}

// isHeard reports whether this node, or one that it can reach, doesn't suspect a member.
func (s *Store) isHeard(id shardmap.NodeID) bool {
	return s.view().Any(func(m *health.Member) bool { return m.Reachable && !slices.Contains(m.Unheard, id) })
}

// survey asks every member, and returns the recent answers. They are complete if all in reach have given one.
func (s *Store) survey() (answers map[shardmap.NodeID]answer, complete bool) {
	answers, complete = map[shardmap.NodeID]answer{}, true
	for _, member := range s.host.Map.Members {
		if a := s.answers[member.Addr]; a.Surveyed && a.from.Node == member.ID && s.isRecent(a) {
			answers[member.ID] = a
		} else if s.view().Reachable(member.ID) {
			complete = false
		}
		s.askAt(member.Addr).Survey = true
	}
	return answers, complete
}

// lastCopyOn returns a shard that might lose records with a node's disk. Either no other home
// has all of its history, or the node is the second replica of its open epoch to go.
// A planned epoch counts too, since a handover that no running node knows of may have begun it.
func (s *Store) lastCopyOn(id shardmap.NodeID, answers map[shardmap.NodeID]answer) (record.ShardID, bool) {
	m := s.host.Map
	isSecondToGo := func(segment shardmap.Segment) bool {
		_, isReplica := segment.On(id)
		return isReplica && slices.ContainsFunc(segment.Replicas, func(r shardmap.Replica) bool { return !m.Has(r.Node) })
	}
	for i, info := range m.Shards {
		shard := record.ShardID(i)
		isWhole := func(home shardmap.NodeID) bool {
			_, whole := slices.BinarySearch(answers[home].WholeShards, shard)
			return whole && home != id && s.view().Reachable(home)
		}
		if !slices.ContainsFunc(info.Homes, isWhole) || isSecondToGo(info.Open()) || info.Planned != nil && isSecondToGo(*info.Planned) {
			return shard, true
		}
	}
	return 0, false
}

// unawareOf returns the members that have voted, and whose disks may lack the map in which gone
// lost its vote. If it votes still, they must have the present one.
func (s *Store) unawareOf(gone shardmap.Member) []shardmap.Member {
	needed := gone.VotedUntil
	if gone.Voter {
		needed = s.host.Map.Version
	}
	return slices.DeleteFunc(slices.Clone(s.host.Map.Members), func(n shardmap.Member) bool {
		return n.ID == gone.ID || !n.HasVoted() || s.savedMapOf(n) >= needed
	})
}

// savedMapOf returns the map that a member last said its disk has. The answer may be of any age, since
// a disk that has lost that map since is a bad one, just as if it had done so after the removal.
func (s *Store) savedMapOf(member shardmap.Member) uint64 {
	if a := s.answers[member.Addr]; a.from.Node == member.ID {
		return max(a.SavedMap, member.Saved)
	}
	return member.Saved
}

// noteSaved has the map record that this node, which is draining, knows of every vote that was lost.
// It may be stopped before another is removed, and can't be asked then.
func (s *Store) noteSaved(self shardmap.Member) {
	var needed uint64
	for _, m := range s.host.Map.Members {
		needed = max(needed, m.VotedUntil)
	}
	if self.State == shardmap.Draining && self.HasVoted() && self.Saved < needed && needed <= s.log.savedMap() {
		s.Propose(shardmap.Command{Member: &shardmap.MemberChange{Op: shardmap.NoteSaved, ID: self.ID, Saved: needed}})
	}
}

// SavedMap returns the version of a map whose voters are those on this node's disk. A draining node
// claims only what the map has recorded, so that no drain ends before that.
func (s *Store) SavedMap() uint64 {
	if self, _ := s.known().Member(s.host.ID()); self.State == shardmap.Draining && s.host.Map != nil {
		return self.Saved
	}
	return s.log.savedMap()
}
