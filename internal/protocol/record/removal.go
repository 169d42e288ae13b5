package record

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
)

// Records leave a shard's history at different times: each namespace has its own retention, and a stream can be
// trimmed or deleted. Their offsets stay. What is left of a removed event is at most a stub, which has only its stream's name.
// Stubs are how a conditional append finds the head of a stream that has no events left, and how a reader knows that it has missed some.

// Hole stands for an offset of which nothing is left. A copy of a range needs a record for each.
var Hole = Record{byte(Removed), 0}

// IsOfStream reports whether r is an event, a stream's deletion, or the stub of either.
func (r Record) IsOfStream() bool {
	kind := r.Kind()
	return kind == Event || kind == Deleted || r.IsStub()
}

// IsStub reports whether r is what is left of an event or a deletion.
func (r Record) IsStub() bool { return r.Kind() == Removed && len(r.Name()) > 0 }

// EndsStream reports whether r is a stream's deletion, or the stub of one.
func (r Record) EndsStream() bool { return r.IsDeletion() || r.IsStub() && len(r.Data()) > 0 }

// IsDeletion reports whether r is one that a client asked for. See TagInherited.
func (r Record) IsDeletion() bool {
	if r.Kind() != Deleted {
		return false
	}
	_, inherited := r.Fields().Get(TagInherited)
	return !inherited
}

// RemovesEvents reports whether r trims or deletes a stream.
func (r Record) RemovesEvents() bool {
	return r.Kind() == Deleted || r.IsCommandOf(api.StreamsMachine) && len(r.Name()) > 0
}

// ChangesTimer reports whether r sets or cancels a timer of the stream with its name.
func (r Record) ChangesTimer() bool { return r.Kind() == Command && r.IsCommandOf(api.TimersMachine) }

// TrimmedWith returns filters that together pick all that a stream's trim can remove.
func TrimmedWith(stream string) [2]Filter {
	return [2]Filter{{Class: Stream, Name: stream}, {Class: State, Name: stream, Machine: api.TimersMachine}}
}

// Stub returns the stub of a record of a stream.
func (r Record) Stub() Record { return r.AppendStub(nil) }

// AppendStub is Stub, in a buffer that it may reuse.
func (r Record) AppendStub(to Record) Record {
	if to = append(append(to, byte(Removed), r[1]), r.Name()...); r.EndsStream() {
		to = append(to, byte(Deleted))
	}
	return to
}

// A Trim is where a stream begins since it was last trimmed or deleted.
type Trim struct {
	_ struct{} `cbor:",toarray"`
	// Before is the offset below which its events are gone, and At is that of the record which said so.
	Before, At Offset
	// Earlier is a Before from an older record. Without it, a stream that is trimmed all the time would never be purged.
	Earlier, EarlierAt Offset
	// Settled is a Before whose record was below the shard's purged offset at the last change.
	Settled Offset
	// Tenant is charged for remembering it.
	Tenant access.Tenant
}

// Then returns the trim after another record, at a time when those below purged are being purged.
func (t Trim) Then(before, at, purged Offset) Trim {
	if t.EarlierAt < purged || t.Earlier == 0 {
		t.Settled, t.Earlier, t.EarlierAt = t.Purged(purged), t.Before, t.At
	}
	t.Before, t.At = before, at
	return t
}

// Purged returns where the stream begins by the records below an offset.
func (t Trim) Purged(below Offset) Offset {
	switch {
	case t.At < below:
		return t.Before
	case t.EarlierAt < below:
		return t.Earlier
	}
	return t.Settled
}

// A Removal says which of a shard's records must leave the disks. It is never modified, so any goroutine may use it.
// The zero Removal removes nothing.
type Removal struct {
	Floors Floors
	// Trims count only as far as their records are below Purged.
	Trims  map[string]Trim
	Purged Offset
	// Forgotten has floors that stand for trims which are no longer in Trims, so their events must go as soon as a trim's. Floors reaches them.
	Forgotten Floors
	// EndOf returns where an epoch's committed records end, if that is known. It may be nil.
	EndOf func(Epoch) (end Offset, known bool)
}

// StartOf returns the offset below which a stream's events are removed.
func (m *Removal) StartOf(stream []byte) Offset {
	return max(m.Floors.Of(stream), m.Trims[string(stream)].Purged(m.Purged))
}

// Removes reports whether a record must go, or has gone.
func (m *Removal) Removes(e Entry) bool {
	switch e.Record.Kind() {
	case Removed:
		return true
	case Event:
		return e.Offset < m.StartOf(e.Record.Name())
	case Deleted:
		return e.Offset < m.Floors.Of(e.Record.Name())
	}
	if e.Record.RemovesEvents() && e.Offset >= m.Floors.Of(e.Record.Name()) {
		return false // If every checkpoint is lost, only the record of a trim keeps its events from being shown again.
	}
	// It has a copy of its event, so it goes as that does. If the timer is still pending, the checkpoints have it.
	if e.Record.ChangesTimer() && e.Offset < m.StartOf(e.Record.Name()) {
		return true
	}
	return e.Offset < m.Floors.Of(nil)
}

// A Thinner works out what is left of some records. It must be given each stream's in order of offset.
//
// Below a namespace's floor, only each stream's last stub is kept. Above it every removed event leaves one,
// since a node that has yet to learn of the trim must not take the stream for unbroken.
type Thinner struct {
	*Removal
	// Left is in no order, and is complete only after Finish.
	Left []Entry
	// Changed is set if anything has been removed that was not removed already.
	Changed bool

	last map[string]*Entry
}

// Survives reports whether a record stays as it is, in which case the caller adds it to Left. It doesn't keep e.
func (t *Thinner) Survives(e Entry) bool {
	if !t.Removes(e) {
		return true
	}
	t.Changed = t.Changed || e.Record.Kind() != Removed
	if !e.Record.IsOfStream() {
		return false
	}
	end, known := Offset(0), false
	if t.EndOf != nil && e.Offset < t.Floors.Of(e.Record.Name()) {
		end, known = t.EndOf(e.Epoch)
	}
	switch last := t.last[string(e.Record.Name())]; {
	case !known: // A later stub can't stand for this one, since its event may never have been committed.
		t.Left = append(t.Left, Entry{e.Epoch, e.Offset, e.Record.Stub()})
	case e.Offset >= end:
		t.Changed = true
	case last != nil:
		*last, t.Changed = Entry{e.Epoch, e.Offset, e.Record.AppendStub(last.Record[:0])}, true
	default:
		if t.last == nil {
			t.last = make(map[string]*Entry)
		}
		t.last[string(e.Record.Name())] = &Entry{e.Epoch, e.Offset, e.Record.Stub()}
	}
	return false
}

// Finish returns all that is left, in order of offset.
func (t *Thinner) Finish() []Entry {
	for e := range maps.Values(t.last) {
		t.Left = append(t.Left, *e)
	}
	slices.SortFunc(t.Left, func(a, b Entry) int { return cmp.Compare(a.Offset, b.Offset) })
	return t.Left
}

// Thin returns what is left of some entries, which must be in order of offset. It overwrites them.
func (m *Removal) Thin(entries []Entry) []Entry {
	t := Thinner{Removal: m, Left: entries[:0]}
	for _, e := range entries {
		if t.Survives(e) {
			t.Left = append(t.Left, e)
		}
	}
	return t.Finish()
}
