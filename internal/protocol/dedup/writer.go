package dedup

import (
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Writer has the writes that a shard's writer has numbered in one epoch, until they are committed.
type Writer struct {
	*Table
	// pending has those writes, in order.
	pending []pendingWrite
	// numbered has the last sequence of each producer with a pending write.
	numbered  map[uint64]uint64
	unsettled unsettled
	// pendingKeys has the idempotency keys of pending writes, and tickPending says
	// that a record.KeyTick is pending.
	pendingKeys map[record.KeyID]record.Key
	tickPending bool
	// fromReserve counts the registrations since the last tick whose keys had no other room.
	fromReserve fairshare.Account
}

type pendingWrite struct {
	origin record.Origin
	first  record.Offset
	bytes  int
	done   func(Outcome)
	// repeats has the done of each later attempt that waits, oldest first.
	repeats []func(Outcome)
}

func (p *pendingWrite) end(o Outcome) {
	if p.done == nil {
		return
	}
	p.done(o)
	for _, done := range p.repeats {
		done(o)
	}
}

// NewWriter begins an epoch that this node writes.
func (t *Table) NewWriter() *Writer {
	return &Writer{Table: t, numbered: map[uint64]uint64{}, pendingKeys: map[record.KeyID]record.Key{}}
}

// Numbered notes a write of so many bytes, whose first record is at offset. done
// gets its outcome, and is nil for a record that the writer has made by itself.
func (w *Writer) Numbered(first record.Record, offset record.Offset, bytes int, done func(Outcome)) {
	origin := first.Origin()
	if origin.Producer != 0 {
		w.numbered[origin.Producer] = origin.Sequence
		w.unsettled.add(origin, w.Config)
	}
	if first.HasKey() {
		key := first.Key()
		w.pendingKeys[key.ID()] = key
	}
	w.pending = append(w.pending, pendingWrite{origin: origin, first: offset, bytes: bytes, done: done})
}

// Settle answers the pending write that begins with e, which has just been applied, and returns its bytes.
// One that is unsure is not acknowledged, since another may have been at its position.
func (w *Writer) Settle(e record.Entry, unsure bool) (bytes int) {
	if e.Record.HasKey() {
		delete(w.pendingKeys, e.Record.Key().ID())
	} else if e.Record.Kind() == record.KeyTick {
		w.tickPending, w.fromReserve = false, fairshare.Account{}
	}
	if len(w.pending) == 0 || w.pending[0].first != e.Offset {
		return 0
	}
	p := w.pending[0]
	w.pending[0], w.pending = pendingWrite{}, w.pending[1:]
	if w.numbered[p.origin.Producer] == p.origin.Sequence {
		delete(w.numbered, p.origin.Producer)
	}
	if unsure {
		p.end(Outcome{Status: Interrupted})
	} else {
		p.end(pastWriteOf(e, p.origin.Sequence).outcome())
	}
	return p.bytes
}

// Interrupt answers the writes that were pending when the epoch closed.
func (w *Writer) Interrupt() {
	for _, p := range w.pending {
		p.end(Outcome{Status: Interrupted})
	}
}
