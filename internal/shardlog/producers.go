package shardlog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harborline/tideline/internal/record"
)

// producers remembers where recent writes went, so that a retry gets the first
// position. It is part of the shard's state: built from the records, the same
// on every replica, and kept in checkpoints.
type producers struct {
	byID map[uint64]producer
	// writes counts the remembered writes of them all.
	writes int
	// forgotten is an offset below which writes may have been forgotten.
	forgotten record.Offset
}

type producer struct {
	// since is what forgotten was when the producer was (again) first seen. Of
	// its writes from there on, all that it may ask about are in writes.
	since  record.Offset
	writes []pastWrite
}

type pastWrite struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	Epoch    record.Epoch
	Offset   record.Offset
	Refusal  byte
}

func outcomeOf(e record.Entry) Outcome {
	o := Outcome{Status: Committed, Epoch: e.Epoch, Offset: e.Offset}
	if e.Record.Kind() == record.Refused {
		o.Refusal = e.Record.Data()[0]
	}
	return o
}

func (t *producers) find(id uint64) producer {
	if p, ok := t.byID[id]; ok {
		return p
	}
	return producer{since: t.forgotten}
}

func (p producer) search(sequence uint64) (int, bool) {
	return slices.BinarySearchFunc(p.writes, sequence, func(w pastWrite, s uint64) int { return cmp.Compare(w.Sequence, s) })
}

func (p producer) outcome(sequence uint64) (Outcome, bool) {
	i, ok := p.search(sequence)
	if !ok {
		return Outcome{}, false
	}
	w := p.writes[i]
	return Outcome{Status: Committed, Refusal: w.Refusal, Epoch: w.Epoch, Offset: w.Offset}, true
}

// last returns the producer's highest sequence, or 0.
func (p producer) last() uint64 {
	if len(p.writes) == 0 {
		return 0
	}
	return p.writes[len(p.writes)-1].Sequence
}

// apply remembers the write that e begins, if any, keeping at most limit writes.
func (t *producers) apply(e record.Entry, limit int) {
	origin := e.Record.Origin()
	if origin.Producer == 0 {
		return
	}
	p := t.find(origin.Producer)
	settled, _ := p.search(origin.Floor)
	if settled == len(p.writes) {
		p.writes = p.writes[:0] // The usual case, which needs no new memory.
	} else {
		p.writes = p.writes[settled:]
	}
	p.writes = append(p.writes, pastWrite{Sequence: origin.Sequence, Epoch: e.Epoch, Offset: e.Offset, Refusal: outcomeOf(e).Refusal})
	t.byID[origin.Producer] = p
	if t.writes += 1 - settled; t.writes > limit {
		t.forget(limit * 3 / 4)
	}
}

// forget drops the producers that have been quiet longest, down to keep writes.
func (t *producers) forget(keep int) {
	newest := func(id uint64) record.Offset {
		writes := t.byID[id].writes
		return writes[len(writes)-1].Offset
	}
	for _, id := range slices.SortedFunc(maps.Keys(t.byID), func(a, b uint64) int { return cmp.Compare(newest(a), newest(b)) }) {
		if t.writes <= keep {
			return
		}
		t.forgotten = max(t.forgotten, newest(id)+1)
		t.writes -= len(t.byID[id].writes)
		delete(t.byID, id)
	}
}

// savedProducer is a producer in a checkpoint.
type savedProducer struct {
	_      struct{} `cbor:",toarray"`
	ID     uint64
	Since  record.Offset
	Writes []pastWrite
}

func (t *producers) save() []savedProducer {
	saved := make([]savedProducer, 0, len(t.byID))
	for id, p := range t.byID {
		saved = append(saved, savedProducer{ID: id, Since: p.since, Writes: p.writes})
	}
	return saved
}

func restoreProducers(saved []savedProducer, forgotten record.Offset) producers {
	t := producers{byID: make(map[uint64]producer, len(saved)), forgotten: forgotten}
	for _, p := range saved {
		if len(p.Writes) > 0 {
			t.byID[p.ID] = producer{since: p.Since, writes: p.Writes}
			t.writes += len(p.Writes)
		}
	}
	return t
}
