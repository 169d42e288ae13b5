package dedup

import (
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/reuse"
)

// A Writer has the writes that a shard's writer has numbered in one epoch, until they are committed.
type Writer struct {
	*Table
	// pending has those writes, in order. The first folded of them only wait for AnswerFolded.
	pending    reuse.Queue[pendingWrite]
	folded     int
	active     activeProducers
	prefetches prefetch.Queue
	// pendingKeys has the idempotency keys of pending writes, and tickPending says
	// that a record.KeyTick is pending.
	pendingKeys map[record.KeyID]pendingKey
	tickPending bool
	// fromReserve counts the registrations since the last tick whose keys had no other room.
	fromReserve fairshare.Account
}

type pendingKey struct {
	key     record.Key
	refused bool
}

type pendingWrite struct {
	// producer is 0 for a record that the writer has made by itself.
	producer uint64
	sequence uint64
	first    record.Offset
	bytes    int
	// These three are set once it is folded, and are as in its Outcome.
	status  Status
	refusal byte
	epoch   record.Epoch
	reply   Reply
	// repeats has the reply of each later attempt that waits, oldest first.
	repeats []Reply
}

// outcome is for a write that is folded.
func (p *pendingWrite) outcome() Outcome {
	if p.status != Committed {
		return Outcome{Status: p.status}
	}
	return Outcome{Status: Committed, Refusal: p.refusal, Epoch: p.epoch, Offset: p.first}
}

func (p *pendingWrite) end(o Outcome) {
	p.reply.Send(o)
	for _, reply := range p.repeats {
		reply.Send(o)
	}
}

// NewWriter begins an epoch that this node writes.
func (t *Table) NewWriter() *Writer {
	return &Writer{Table: t, active: activeProducers{sweptAt: t.Now()}, pendingKeys: map[record.KeyID]pendingKey{}}
}

// Numbered notes a write of so many bytes, whose first record is at offset.
func (w *Writer) Numbered(first record.Record, offset record.Offset, bytes int, reply Reply) {
	p := pendingWrite{first: offset, bytes: bytes, reply: reply}
	if origin := first.Origin(); origin.Producer != 0 {
		p.producer, p.sequence = origin.Producer, origin.Sequence
		w.active.add(origin, w.Entries)
	}
	if first.HasKey() {
		key := first.Key()
		w.pendingKeys[key.ID()] = pendingKey{key, first.Kind() == record.Refused}
	}
	w.pending.Push(p)
}

// Folded takes each record that the Table has taken. It changes nothing but the Writer.
// A write that is unsure is not acknowledged, since another may have been at its position.
func (w *Writer) Folded(e record.Entry, unsure bool) {
	if e.Record.HasKey() {
		delete(w.pendingKeys, e.Record.Key().ID())
	} else if e.Record.Kind() == record.KeyTick {
		w.tickPending, w.fromReserve = false, fairshare.Account{}
	}
	if w.folded == w.pending.Len() || w.pending.At(w.folded).first != e.Offset {
		return
	}
	p := w.pending.At(w.folded)
	w.folded++
	w.active.settle(p.producer, p.sequence)
	p.epoch, p.refusal = e.Epoch, pastWriteOf(e, p.sequence).refusal
	if unsure {
		p.status = Interrupted
	}
}

// AnswerFolded answers the writes that Folded has been given, and returns their bytes.
func (w *Writer) AnswerFolded() (bytes int) {
	for n := 1; w.folded > 0; n++ {
		p := w.pending.Pop()
		w.folded--
		p.end(p.outcome())
		bytes += p.bytes
		if n%prefetchedWrites == 0 {
			w.PrefetchAnswering(&w.prefetches, 0)
			w.prefetches.Run()
		}
	}
	return bytes
}

// Interrupt answers the writes that were pending when the epoch closed.
func (w *Writer) Interrupt() {
	for i := range w.pending.Len() {
		w.pending.At(i).end(Outcome{Status: Interrupted})
	}
}
