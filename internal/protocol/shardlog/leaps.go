package shardlog

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// leapTo returns where the shard must go on because the replies rest on disks that may be old, or 0. See shardmap/leaps.go.
// It goes by this node's time of day, since one that answered may not yet have heard the other members' clocks.
func (s *Shard) leapTo() record.Offset {
	if !mayEndTooEarly(s.segment, s.Info().Committed(), s.recovery.answers, s.log.Map.Has) {
		return 0
	}
	if s.Info().IsAbandoned() { // The operator's floor may be of this second. A leap to later in it would only lengthen the map.
		return shardmap.FloorAbove(s.log.UnixSeconds(), 0)
	}
	return shardmap.LeapFloor(s.log.TimeOfDay())
}

// hasSealedWriter reports whether knownCommit includes the writer's own commit point, which is then final.
func (s *Shard) hasSealedWriter() bool {
	return slices.ContainsFunc(s.recovery.answers, func(r Reply) bool { return r.From == s.segment.Writer() && r.Sure })
}

// endsWithLoneRecord reports whether no follower that has answered had the last record when it was sealed.
func (s *Shard) endsWithLoneRecord() bool {
	r := s.recovery
	lone := r.tail.From < r.tail.To
	for _, reply := range r.answers {
		if reply.From.Node != s.segment.Writer().Node && reply.Held.End() >= r.tail.To {
			if !reply.Copied {
				return false
			}
			lone = true
		}
	}
	return lone
}

// mayEndTooEarly takes ChooseEnd's arguments. One doubted disk is enough, since the other with a record may be lost.
func mayEndTooEarly(segment shardmap.Segment, committed record.Offset, replies []Reply, isMember func(shardmap.NodeID) bool) bool {
	// Followers that are both lost may have gone on without the writer.
	granted := slices.ContainsFunc(replies, func(r Reply) bool { return r.Granted })
	if granted && !isMember(segment.Replicas[1].Node) && !isMember(segment.Replicas[2].Node) {
		return true
	}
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
	return fmt.Sprintf("this disk has records of shards %v that the cluster went on without, after `tideline vouch` or after the shard's replicas had restarted or lost a disk."+
		" If a disk that it went on from was old or had lost data, they may have been acknowledged, and are lost. Otherwise none was", shards)
}
