package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/tally"
)

// A recovery's second step is to choose an end that no committed record lies beyond.
// Rivals may choose different ones, and any of them would do.

// evidence is why a set of answers must include every committed record.
type evidence uint8

const (
	tooLittle evidence = iota
	// allButOne: a commit takes two replicas, so one of them has answered.
	allButOne
	// theWriter: it has synced all that it ever sent, and commits no more.
	theWriter
	// everyDisk: a restarted replica's disk may be an old copy, so its tail is
	// only a lower bound. But at most one disk is ever bad, and all have answered.
	everyDisk
	// aGuess: too many disks are lost, and an operator has said to go on.
	aGuess
)

// evidence weighs the answers so far. Silence counts for nothing.
func (s *Shard) evidence() evidence {
	var certain, lost, awaited int
	var writer bool
	for i, replica := range s.segment.Replicas {
		a := s.recovery.answerOf(replica.Node)
		switch {
		case a == nil && !s.log.Map.Has(replica.Node):
			lost++
		case a == nil:
			awaited++
		case a.from == replica:
			certain++
			writer = writer || i == 0
		case a.Trusted:
			certain++
		}
	}
	switch {
	case certain >= len(s.segment.Replicas)-1:
		return allButOne
	case writer:
		return theWriter
	case awaited == 0 && lost <= 1:
		return everyDisk
	case awaited == 0 && s.Info().IsAbandoned():
		return aGuess
	}
	return tooLittle
}

// decide chooses the end, if the answers allow it.
func (s *Shard) decide(now time.Duration) bool {
	r := s.recovery
	switch s.evidence() {
	case tooLittle:
		return false
	case theWriter:
		s.log.Count(tally.WriterAlone)
	case everyDisk:
		s.log.Count(tally.HeardEveryone)
	case aGuess:
		r.confirmed = false
	}
	if slices.ContainsFunc(s.segment.Replicas, func(r shardmap.Replica) bool { return !s.log.Map.Has(r.Node) }) {
		s.log.Count(tally.LostReplica)
	}
	r.decidedAt, r.tail = now, s.uncertainTail()
	for _, a := range r.answers {
		if len(a.Held.Gaps(r.tail)) == 0 {
			r.holders = append(r.holders, a.from.Node)
		}
	}
	return true
}

// uncertainTail returns the records that may or may not have been committed,
// and so must be kept. Damage can leave holes in what a replica holds, so the
// tail goes on for as long as any of them has the next record.
func (s *Shard) uncertainTail() record.Range {
	var held record.Ranges
	var longest, tail record.Offset
	from := max(s.segment.Start, s.Info().Committed())
	for _, a := range s.recovery.answers {
		for _, r := range a.Held {
			held = held.Add(r)
		}
		// What two replicas have synced needs no copy: any hole in it is repair's work.
		from = max(from, a.Commit, min(longest, a.Held.End()))
		longest, tail = max(longest, a.Held.End()), max(tail, a.Tail)
	}
	return record.Range{From: from, To: held.Reach(max(from, tail))}
}
