package dedup

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/harborline/tideline/internal/hashtable"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/reuse"
)

// producers remembers where recent writes went, so that a retry gets the first
// position. It is part of the shard's state: built from the records, the same
// on every replica, and kept in checkpoints.
type producers struct {
	byID hashtable.Table[producer]
	// pipelines has the writes before the newest, for producers that pipeline. unused has the numbers of the empty ones.
	pipelines []reuse.Queue[pastWrite]
	unused    []uint32
	// writes counts the remembered writes of them all.
	writes int
	// forgotten is an offset below which writes may have been forgotten.
	forgotten record.Offset
}

type producer struct {
	// since is what forgotten was when the producer was (again) first seen. None of its
	// writes from there on has a higher sequence than newest.
	since  record.Offset
	newest pastWrite
	// pipeline is its place in pipelines, counted from 1, or 0 if it has only its newest write.
	pipeline uint32
}

type pastWrite struct {
	sequence uint64
	epoch    record.Epoch
	offset   record.Offset
	refusal  byte
}

// clone returns a copy that shares no memory with t.
func (t *producers) clone() *producers {
	c := *t
	c.byID, c.unused, c.pipelines = t.byID.Clone(), slices.Clone(t.unused), slices.Clone(t.pipelines)
	for i := range c.pipelines {
		c.pipelines[i] = c.pipelines[i].Clone()
	}
	return &c
}

func pastWriteOf(e record.Entry, sequence uint64) pastWrite {
	w := pastWrite{sequence: sequence, epoch: e.Epoch, offset: e.Offset}
	if e.Record.Kind() == record.Refused {
		w.refusal = e.Record.Data()[0]
	}
	return w
}

func (w pastWrite) outcome() Outcome {
	return Outcome{Status: Committed, Refusal: w.refusal, Epoch: w.epoch, Offset: w.offset}
}

// find returns a producer. One that is not known has a newest sequence of 0.
func (t *producers) find(id uint64) producer {
	if p := t.byID.Get(id); p != nil {
		return *p
	}
	return producer{since: t.forgotten}
}

// earlier returns a producer's writes before its newest, oldest first, in two pieces.
func (t *producers) earlier(p producer) (pieces [2][]pastWrite) {
	if p.pipeline != 0 {
		writes := &t.pipelines[p.pipeline-1]
		pieces[0], pieces[1] = writes.Parts(0, writes.Len())
	}
	return pieces
}

// pipelineOf returns the queue of a producer's earlier writes, which it makes if need be.
func (t *producers) pipelineOf(p *producer) *reuse.Queue[pastWrite] {
	if last := len(t.unused) - 1; p.pipeline == 0 && last >= 0 {
		p.pipeline, t.unused = t.unused[last], t.unused[:last]
	} else if p.pipeline == 0 {
		t.pipelines = append(t.pipelines, reuse.Queue[pastWrite]{})
		p.pipeline = uint32(len(t.pipelines))
	}
	return &t.pipelines[p.pipeline-1]
}

// dropEarlier forgets all but a producer's newest write.
func (t *producers) dropEarlier(p *producer) {
	if p.pipeline == 0 {
		return
	}
	writes := t.pipelineOf(p)
	t.writes -= writes.Len()
	writes.Reset()
	t.unused = append(t.unused, p.pipeline)
	p.pipeline = 0
}

// recall returns the write from origin, whose producer is p, if it is remembered.
func (t *producers) recall(p producer, origin record.Origin) (pastWrite, bool) {
	if origin.Sequence >= p.newest.sequence {
		return p.newest, origin.Sequence == p.newest.sequence
	}
	for _, writes := range t.earlier(p) {
		if i, ok := slices.BinarySearchFunc(writes, origin.Sequence, func(w pastWrite, s uint64) int { return cmp.Compare(w.sequence, s) }); ok {
			return writes[i], true
		}
	}
	return pastWrite{}, false
}

// apply remembers the write that e begins, if any, keeping at most limit writes.
func (t *producers) apply(e record.Entry, limit int) {
	origin := e.Record.Origin()
	if origin.Producer == 0 {
		return
	}
	if t.add(origin, t.forgotten, pastWriteOf(e, origin.Sequence)); t.writes > limit {
		t.forget(limit * 3 / 4)
	}
}

// add remembers w, and lets go of the producer's writes below its floor.
func (t *producers) add(origin record.Origin, since record.Offset, w pastWrite) {
	p, added := t.byID.Put(origin.Producer)
	switch {
	case added:
		p.since = since
		t.writes++
	case p.newest.sequence >= origin.Floor:
		earlier := t.pipelineOf(p)
		for earlier.Len() > 0 && earlier.At(0).sequence < origin.Floor {
			earlier.Pop()
			t.writes--
		}
		earlier.ShrinkIfSparse()
		earlier.Push(p.newest)
		t.writes++
	default:
		t.dropEarlier(p)
	}
	p.newest = w
}

// forget goes down to keep writes, starting with the producers that have been quiet
// longest. Half of that room is reserved for the newest write of each producer.
// Otherwise a few clients with long pipelines, as after an outage, could push out
// everyone who has yet to reconnect and ask what became of their last write.
func (t *producers) forget(keep int) {
	all := t.sorted(func(a, b namedProducer) int { return cmp.Compare(a.newest.offset, b.newest.offset) })
	t.byID = hashtable.Table[producer]{}
	for i, p := range all {
		if t.writes > keep {
			t.dropEarlier(p.producer)
		}
		remaining := len(all) - i
		if t.writes > keep && remaining > keep/2 {
			t.forgotten = max(t.forgotten, p.newest.offset+1)
			t.writes--
		} else {
			kept, _ := t.byID.Put(p.id)
			*kept = *p.producer
		}
	}
}

type namedProducer struct {
	id uint64
	*producer
}

func (t *producers) sorted(compare func(a, b namedProducer) int) []namedProducer {
	all := make([]namedProducer, 0, t.byID.Len())
	for id, p := range t.byID.All() {
		all = append(all, namedProducer{id, p})
	}
	slices.SortFunc(all, compare)
	return all
}

// numbersPerWrite is how many varints encode writes for each remembered write, and
// MaxDedupBytes the most that they can take in a checkpoint.
const (
	numbersPerWrite = 6
	MaxDedupBytes   = numbersPerWrite * binary.MaxVarintLen64
)

// encode packs the table as varints: forgotten, and then for each write its
// producer, since, sequence, epoch, offset and refusal. Producers are in order of
// id, so that replicas with the same state write the same bytes.
func (t *producers) encode() []byte {
	b := binary.AppendUvarint(make([]byte, 0, 24*t.writes+binary.MaxVarintLen64), uint64(t.forgotten))
	for _, p := range t.sorted(func(a, b namedProducer) int { return cmp.Compare(a.id, b.id) }) {
		put := func(w pastWrite) {
			for _, n := range [numbersPerWrite]uint64{p.id, uint64(p.since), w.sequence, uint64(w.epoch), uint64(w.offset), uint64(w.refusal)} {
				b = binary.AppendUvarint(b, n)
			}
		}
		for _, writes := range t.earlier(*p.producer) {
			for _, w := range writes {
				put(w)
			}
		}
		put(p.newest)
	}
	return b
}

var errMalformedProducers = errors.New("malformed table of producers")

func decodeProducers(b []byte) (producers, error) {
	numbers := make([]uint64, 0, len(b)/2)
	for len(b) > 0 {
		n, size := binary.Uvarint(b)
		if size <= 0 {
			break
		}
		numbers, b = append(numbers, n), b[size:]
	}
	if len(b) > 0 || len(numbers)%numbersPerWrite != 1 {
		return producers{}, errMalformedProducers
	}
	t := producers{forgotten: record.Offset(numbers[0])}
	t.byID.Reserve(len(numbers) / numbersPerWrite)
	for n := range slices.Chunk(numbers[1:], numbersPerWrite) {
		if n[0] == 0 {
			return producers{}, errMalformedProducers
		}
		t.add(record.Origin{Producer: n[0]}, record.Offset(n[1]), pastWrite{n[2], record.Epoch(n[3]), record.Offset(n[4]), byte(n[5])})
	}
	return t, nil
}
