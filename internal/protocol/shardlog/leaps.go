package shardlog

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// leapTo returns where the shard must go on because the replies rest on disks that may be old, or 0. See shardmap/leaps.go.
// It goes by this node's time of day, since one that answered may not yet have heard the other members' clocks.
func (s *Shard) leapTo() record.Offset {
	if !mayEndTooEarly(s.segment, s.Info().Committed(), s.recovery.answers, s.log.Map.Has) {
		return 0
	}
	return shardmap.FloorAbove(s.log.UnixSeconds(), 0)
}

// hasSealedWriter reports whether knownCommit includes the writer's own commit point, which is then final.
func (s *Shard) hasSealedWriter() bool {
	return slices.ContainsFunc(s.recovery.answers, func(r Reply) bool { return r.From == s.segment.Writer() && r.Sure })
}

// keepsLoneTail reports whether the recovery, which has just decided, keeps records on an operator's word that only a
// restarted writer holds. See shardmap/lonetail.go.
func (s *Shard) keepsLoneTail() bool {
	r := s.recovery
	writer := s.segment.Writer().Node
	if s.log.Map.ClusterVersion() < api.ClusterVersion4 || r.evidence != AllButOne || r.safe() || !slices.Contains(r.holders, writer) {
		return false
	}
	return !s.hasSealedWriter() && (s.Info().WillLeap || s.leapTo() != 0)
}

// loneTail returns the part of the recovery's tail that no follower has answered with.
func (s *Shard) loneTail() record.Range {
	lone := s.recovery.tail
	for _, reply := range s.recovery.answers {
		if reply.From.Node != s.segment.Writer().Node {
			lone.From = min(max(lone.From, reply.Held.End()), lone.To)
		}
	}
	return lone
}

// noteLoneTail asks the map to note it. In an epoch of two replicas the writer's answer alone decides,
// so it waits a while for the follower's. Without that, all since the last checkpoint would be lone.
func (s *Shard) noteLoneTail(now time.Duration) {
	if len(s.recovery.answers) < 2 && now-s.recovery.decidedAt < timing.CopyTimeout/2 {
		s.sendSeals()
		return
	}
	s.log.store.Propose(shardmap.Command{LoneTail: &shardmap.LoneTail{Shard: s.ID, Epoch: s.segment.Epoch, Offsets: s.loneTail()}})
}

// mayEndTooEarly takes ChooseEnd's arguments. One doubted disk is enough, since the other with a record may be lost.
func mayEndTooEarly(segment shardmap.Segment, committed record.Offset, replies []Reply, isMember func(shardmap.NodeID) bool) bool {
	if !slices.ContainsFunc(replies, func(r Reply) bool { return r.DoubtedAt != 0 }) {
		return false
	}
	unvouched := slices.Clone(replies)
	for i, reply := range unvouched {
		unvouched[i].Trusted = reply.Trusted && reply.DoubtedAt == 0
	}
	// Every disk is not enough, since all may be old, and the map with them.
	_, evidence := ChooseEnd(segment, committed, unvouched, isMember)
	return evidence != AllButOne && evidence != TheWriter
}

// LeaptOver says so if this disk has records beyond an end that rests on an operator's word, or returns "". It looks at the leaps
// after a version of the map. No disk shows whether the records were acknowledged: if the word was true, they were not.
func (l *Log) LeaptOver(after uint64) string {
	var shards []record.ShardID
	for _, s := range l.shards {
		leftOut := func(leap shardmap.Leap) bool {
			return leap.Version > after && !leap.Exact && l.Disk.Held(s.ID, leap.Ended).End() > leap.Offsets.From
		}
		if slices.ContainsFunc(s.Info().Leaps, leftOut) {
			shards = append(shards, s.ID)
		}
	}
	if len(shards) == 0 {
		return ""
	}
	return fmt.Sprintf("this disk has records of shards %v that the cluster went on without after `tideline vouch`."+
		" If a disk that was vouched for was old or had lost data, they may have been acknowledged, and are lost. Otherwise none was", shards)
}
