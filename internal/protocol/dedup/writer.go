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
	// pending has those writes, in order.
	pending    reuse.Queue[pendingWrite]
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
	reply    Reply
	// repeats has the reply of each later attempt that waits, oldest first.
	repeats []Reply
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

// Settle answers the pending write that begins with e, which has just been applied, and returns its bytes.
// One that is unsure is not acknowledged, since another may have been at its position.
func (w *Writer) Settle(e record.Entry, unsure bool) (bytes int) {
	if e.Record.HasKey() {
		delete(w.pendingKeys, e.Record.Key().ID())
	} else if e.Record.Kind() == record.KeyTick {
		w.tickPending, w.fromReserve = false, fairshare.Account{}
	}
	if w.pending.Len() == 0 || w.pending.At(0).first != e.Offset {
		return 0
	}
	p := w.pending.Pop()
	w.active.settle(p.producer, p.sequence)
	if unsure {
		p.end(Outcome{Status: Interrupted})
	} else {
		p.end(pastWriteOf(e, p.sequence).outcome())
	}
	return p.bytes
}

// SettleEvents is Settle for the writes below an offset, which are all events without a key.
func (w *Writer) SettleEvents(epoch record.Epoch, applied record.Offset) (bytes int) {
	const prefetchedWrites = 32
	for n := 0; w.pending.Len() > 0 && w.pending.At(0).first < applied; n++ {
		if n%prefetchedWrites == 0 {
			w.PrefetchSettling(&w.prefetches, min(prefetchedWrites, uint64(applied-w.pending.At(0).first)))
			w.prefetches.Run()
		}
		p := w.pending.Pop()
		w.active.settle(p.producer, p.sequence)
		p.end(Outcome{Status: Committed, Epoch: epoch, Offset: p.first})
		bytes += p.bytes
	}
	return bytes
}

// Interrupt answers the writes that were pending when the epoch closed.
func (w *Writer) Interrupt() {
	for i := range w.pending.Len() {
		w.pending.At(i).end(Outcome{Status: Interrupted})
	}
}
