package dedup

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// This file is the first step of a write: telling a new one from a retry.

// An Attempt is one try at a write. See api.Write for its fields.
type Attempt struct {
	record.Origin
	After uint64
	Known record.Offset
}

// Status is how an attempt at a write ended.
type Status uint8

const (
	// Committed: the write has a position, from this attempt or an earlier one.
	Committed Status = iota
	// OutOfTurn: the write that it must follow has not arrived.
	OutOfTurn
	// Forgotten: the shard can't tell whether an earlier attempt was committed.
	Forgotten
	// Interrupted: the write was numbered, and has no answer yet, as when the epoch ended.
	Interrupted
	// GivenUp: an earlier attempt has a position that a loss has since taken away, or put in doubt.
	GivenUp
)

// An Outcome has a position if the write was committed.
type Outcome struct {
	Status Status
	// Refusal is the reason, if what was committed is a record.Refused.
	Refusal byte
	Epoch   record.Epoch
	Offset  record.Offset
}

// AfterLosses returns what may still be said of a remembered write with so many events. The state
// outlives the records, so a change to it stays true when its record is lost, and an event doesn't.
func (o Outcome) AfterLosses(info *shardmap.Shard, events int) Outcome {
	if o.Status == Committed && (info.Unsure.Has(o.Offset) || info.Lost.Overlaps(o.stored(events))) {
		return Outcome{Status: GivenUp}
	}
	return o
}

// stored returns the offsets of a committed write's events.
func (o Outcome) stored(events int) record.Range {
	if o.Refusal != 0 {
		return record.Range{}
	}
	return record.Range{From: o.Offset, To: o.Offset + record.Offset(events)}
}

// Admit reports whether an attempt is a new write, with no earlier one missing.
// Otherwise it sees to it that the reply is sent. The shard must be serving.
func (w *Writer) Admit(a Attempt, reply Reply) bool {
	past := w.producers.find(a.Producer)
	if write, ok := w.producers.recall(past, a.Origin); ok {
		w.Count(coverage.RetryRemembered)
		reply.Send(write.outcome())
		return false
	}
	last := max(past.newest.sequence, w.active.find(a.Producer).numbered)
	if a.Sequence <= last && w.await(a.Origin, reply) {
		w.Count(coverage.RetryPending)
		return false
	}
	// A sequence that differs from the last only in its tag is no new one. It may be a resend that was changed.
	used := api.UntagSequence(a.Sequence) == api.UntagSequence(last)
	switch {
	case used, a.Sequence <= last || a.Known < past.since:
		w.Count(coverage.RetryForgotten)
		reply.Send(Outcome{Status: Forgotten})
	case a.After > last:
		w.Count(coverage.OutOfTurn)
		reply.Send(Outcome{Status: OutOfTurn})
	default:
		return true
	}
	return false
}

// maxRepeats bounds the later attempts that wait for one pending write. Nobody is charged for them.
const maxRepeats = 4

// await has reply sent too when a pending write ends, if there is one from origin.
// The oldest repeat gives way, since its client is the likeliest to have stopped waiting.
func (w *Writer) await(origin record.Origin, reply Reply) bool {
	for i := w.pending.Len() - 1; i >= 0; i-- {
		if p := w.pending.At(i); p.sequence == origin.Sequence && p.producer == origin.Producer {
			if p.repeats = append(p.repeats, reply); len(p.repeats) > maxRepeats {
				oldest := p.repeats[0]
				p.repeats = slices.Delete(p.repeats, 0, 1)
				oldest.Send(Outcome{Status: Interrupted})
			}
			return true
		}
	}
	return false
}
