package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A recovery's second step is to choose an end that no committed record lies beyond.
// Rival recoveries may choose different ends, and any of them would do.

// A Reply is what one replica answered to a seal.
type Reply struct {
	// From names the boot that answered, which may be later than the segment's.
	From shardmap.Replica
	peer.Sealed
}

// Evidence says whether a set of replies must include every committed record, and why.
type Evidence uint8

const (
	// Incomplete means that a replica which has not replied may hold committed
	// records that no reply shows. The recovery must wait for it.
	Incomplete Evidence = iota
	// TooManyBadDisks means that every remaining replica has replied, but two disks
	// are lost or damaged, so committed records may be gone. Only an operator can
	// let the epoch close.
	TooManyBadDisks
	// AllButOne means that all replicas but one have reported a tail that is certain.
	// A commit takes two replicas, so one of those two is among them.
	AllButOne
	// TheWriter means that the writer has replied without having restarted. It has
	// synced every record that it ever sent, and will commit no more. That is not enough
	// if its followers may have agreed on an end which no reply shows.
	TheWriter
	// EveryDisk means that every remaining replica has replied. A restarted one may have
	// an old disk, but at most one disk is bad, so each committed record is on a good one.
	EveryDisk
	// TheNextEpoch means that too many disks are bad, but one has the first record of a planned or an agreed epoch, just after this end.
	TheNextEpoch
)

// Sufficient reports whether the epoch can be closed without losing a committed record.
func (e Evidence) Sufficient() bool { return e != Incomplete && e != TooManyBadDisks }

func (e Evidence) String() string {
	return [...]string{
		Incomplete:      "too few replies",
		TooManyBadDisks: "too many disks lost or damaged",
		AllButOne:       "all replicas but one",
		TheWriter:       "the writer",
		EveryDisk:       "every remaining disk",
		TheNextEpoch:    "the next epoch's first record",
	}[e]
}

// ChooseEnd weighs the replies to a segment's seal, at most one from each replica.
// The range that it returns ends where the epoch should, and covers the records that
// must first be copied to two disks. committed is an offset below which all records
// are known to be committed, and isMember is false for a node whose disk is lost.
//
// With TooManyBadDisks the range ends after the last record that survives. With
// Incomplete it means nothing.
func ChooseEnd(segment shardmap.Segment, committed record.Offset, replies []Reply, isMember func(shardmap.NodeID) bool) (record.Range, Evidence) {
	tail, held := uncertainTail(max(segment.Start, committed), replies)
	// Replicas store records in order, so a record after a gap shows that a disk is damaged.
	damaged := held.End() > tail.To
	agreed := Agreed(replies, tail)
	if agreed != nil {
		tail = record.Range{From: min(tail.From, agreed.End), To: agreed.End}
	}

	var certain, lost, spoiled, awaited int
	var fromWriter, granted bool
	for _, replica := range segment.Replicas {
		reply := replyOf(replies, replica.Node)
		switch {
		case reply == nil && !isMember(replica.Node):
			lost++
		case reply == nil:
			awaited++
		case reply.From == replica:
			certain++
			fromWriter = fromWriter || replica == segment.Writer()
			granted = granted || reply.Granted
		case reply.Trusted && !damaged:
			certain++
		case reply.LostRecords:
			spoiled++ // It leaves no gap if it has lost this shard's last records.
		}
	}
	switch {
	case certain >= len(segment.Replicas)-1:
		return tail, AllButOne
	case fromWriter && (!granted || agreed != nil || awaited == 0):
		// An acceptance that mattered is on both followers' disks, of which one at most is bad.
		return tail, TheWriter
	case awaited > 0:
		return tail, Incomplete
	case lost+spoiled < 2 && (lost == 0 || !damaged):
		// Any gap is on the only bad disk. The good ones lack its records, so none was committed.
		return tail, EveryDisk
	case damaged:
		// The records after the gap may have been acknowledged, so they are kept.
		// Repair will find the gap itself, and report it as a loss of its own.
		return held[len(held)-1], TooManyBadDisks
	}
	return tail, TooManyBadDisks
}

// Agreed returns the takeover that the epoch must end by, since the followers may have gone on from it, or nil.
// If the replies lack records below its end, some follower has not synced them, and so none has gone on.
func Agreed(replies []Reply, tail record.Range) *shardmap.Takeover {
	for _, reply := range replies {
		if reply.Accepted != nil && reply.Accepted.End <= tail.To {
			return reply.Accepted
		}
	}
	return nil
}

// uncertainTail returns the records from an offset on that may or may not have been
// committed, and so must be kept, and all that the replies hold between them. Damage
// can leave gaps in one replica's records, so the tail goes on for as long as any
// replica has the next record.
func uncertainTail(from record.Offset, replies []Reply) (tail record.Range, held record.Ranges) {
	var longest, taken record.Offset
	for _, reply := range replies {
		for _, r := range reply.Held {
			held = held.Add(r)
		}
		// What two replicas have synced needs no copy: any gap in it is left to repair.
		from = max(from, reply.Commit, min(longest, reply.Held.End()))
		longest, taken = max(longest, reply.Held.End()), max(taken, reply.Tail)
	}
	return record.Range{From: from, To: held.Reach(max(from, taken))}, held
}

func replyOf(replies []Reply, node shardmap.NodeID) *Reply {
	for i := range replies {
		if replies[i].From.Node == node {
			return &replies[i]
		}
	}
	return nil
}

// chooseEnd weighs the replies that this shard's recovery has so far.
func (s *Shard) chooseEnd() (record.Range, Evidence) {
	if tail, enough := s.endWithoutWriter(); enough {
		return tail, AllButOne
	}
	tail, evidence := ChooseEnd(s.segment, s.Info().Committed(), s.recovery.answers, s.log.Map.Has)
	if evidence == TooManyBadDisks && s.isFollowedAt(tail) {
		evidence = TheNextEpoch
	}
	return tail, evidence
}

// isFollowedAt reports whether the next epoch began where a tail ends, without the map. To give this epoch's end up would skip that one's records.
// It must have the same nodes, so that its own recovery meets the same bad disks, and reports what they may have lost.
func (s *Shard) isFollowedAt(tail record.Range) bool {
	info, replies := s.Info(), s.recovery.answers
	var next shardmap.Segment
	switch agreed := Agreed(replies, tail); {
	case info.IsAbandoned():
		return false
	case agreed != nil && len(s.segment.Replicas) == shardmap.Copies:
		next = s.log.Map.HandoverOf(*agreed).Next
	case info.Planned != nil:
		next = info.PlannedFrom(tail.To)
	default:
		return false
	}
	isLeftOut := func(r shardmap.Replica) bool {
		_, named := next.On(r.Node)
		return !named
	}
	return next.PreviousEnd() == tail.To && !slices.ContainsFunc(s.segment.Replicas, isLeftOut) &&
		slices.ContainsFunc(replies, func(r Reply) bool { return r.NextFrom != 0 && r.NextFrom == next.Start })
}

// endWithoutWriter weighs only the followers' replies, if the writer has a fault. The records that
// it alone holds can't have been committed, and they may never get through to another disk.
func (s *Shard) endWithoutWriter() (tail record.Range, enough bool) {
	writer := s.segment.Writer().Node
	if writer == s.log.ID() || !s.log.detector.View().Member(writer).Relieved {
		return tail, false
	}
	followers := slices.DeleteFunc(slices.Clone(s.recovery.answers), func(r Reply) bool { return r.From.Node == writer })
	tail, evidence := ChooseEnd(s.segment, s.Info().Committed(), followers, s.log.Map.Has)
	return tail, evidence == AllButOne
}

// mayEnd reports whether the evidence, or failing that an operator, lets the epoch end.
func (s *Shard) mayEnd(evidence Evidence) bool {
	return evidence.Sufficient() || (evidence == TooManyBadDisks && s.Info().IsAbandoned())
}

// decide fixes the end that this recovery will propose, if the replies allow it.
func (s *Shard) decide(now time.Duration) bool {
	tail, evidence := s.chooseEnd()
	if !s.mayEnd(evidence) || len(s.awaitedSurvivors()) > 0 {
		return false
	}
	r := s.recovery
	switch evidence {
	case TheWriter:
		s.log.Count(coverage.WriterAlone)
	case EveryDisk:
		s.log.Count(coverage.HeardEveryone)
	case TooManyBadDisks:
		r.confirmed = false
	}
	if slices.ContainsFunc(s.segment.Replicas, func(r shardmap.Replica) bool { return !s.log.Map.Has(r.Node) }) {
		s.log.Count(coverage.LostReplica)
	}
	r.decidedAt, r.tail, r.evidence = now, tail, evidence
	r.agreed = Agreed(r.answers, tail)
	if r.agreed != nil {
		s.log.Count(coverage.ClosedAsAgreed)
	}
	for _, reply := range r.answers {
		if len(reply.Held.Gaps(tail)) == 0 {
			r.holders = append(r.holders, reply.From.Node)
		}
	}
	return true
}
