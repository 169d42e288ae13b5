// Package cursors is the state machine of a shard's values, and so of its saved cursors, which are values too.
//
// A save that its caller gave up may arrive after the caller's next one. So each cursor
// has a revision, and a save says which it replaces. One that doesn't may only move the
// cursor forwards.
package cursors

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// smallCursorBytes is the least that a cursor's data counts for. A cursor gets longer
// as its offset grows, and a consumer in a full shard must still be able to save it.
const smallCursorBytes = 64

// A cursor is a saved one, or any other value.
type cursor struct {
	data []byte
	// empty tells a value of no bytes from one that is absent, or has been deleted.
	empty    bool
	revision uint64
	tenant   access.Tenant
	// producer saved it, or is 0 if that was before the checkpoint that the state began from.
	producer uint64
}

func (c cursor) exists() bool { return len(c.data) > 0 || c.empty }

// shownRevision is the revision that callers see and name, which is 0 for every absent cursor.
func (c cursor) shownRevision() uint64 {
	if !c.exists() {
		return 0
	}
	return c.revision
}

func (c cursor) charge(name string) machine.Charge {
	if !c.exists() {
		return machine.Charge{}
	}
	return machine.Charge{Tenant: c.tenant, Bytes: api.StateEntryBytes + len(name) + max(len(c.data), smallCursorBytes)}
}

// state is what the committed records have built.
type state struct {
	saved map[string]cursor
	// listing has those of saved, in order.
	listing listing
	used    fairshare.Account
	deleted deletions
}

func (s *state) set(name string, c cursor) {
	replaced := s.saved[name].charge(name)
	c.tenant = machine.Payer(replaced, c.charge(name))
	machine.Exchange(&s.used, replaced, c.charge(name))
	if s.listing.set(name, c); c.exists() {
		s.saved[name] = c
	} else {
		delete(s.saved, name)
	}
}

// renumber is set for a value of which only the revision has changed.
func (s *state) renumber(name string, c cursor) {
	s.saved[name] = c
	s.listing.set(name, c)
}

// Definition is saved cursors as a kind of state machine.
var Definition = &machine.Definition{Name: api.ValuesMachine, Undivided: true, New: func(s machine.Shard) machine.Machine { return New(s.Room) }}

// CheckSave says what is wrong with a request to save a cursor.
func CheckSave(r *api.Request) error {
	if size := len(r.Write.Cursor); size > api.MaxInstanceBytes {
		return fmt.Errorf("the cursor has %d bytes: the limit is %d", size, api.MaxInstanceBytes)
	} else if size > 0 && r.Write.EmptyValue {
		return errors.New("a value that is said to be empty has bytes")
	}
	return nil
}

// A Machine has one shard's saved cursors. It implements machine.Machine.
type Machine struct {
	state
	room    *machine.Room
	pending machine.Pending[string, cursor]
	// IsUnsure reports whether a loss has put the value with this revision in doubt.
	IsUnsure func(revision uint64) bool
}

// New returns a machine without cursors, which keeps them within room.
func New(room *machine.Room) *Machine {
	m := &Machine{state: state{saved: map[string]cursor{}}, room: room, IsUnsure: func(uint64) bool { return false }}
	room.Share(func() *fairshare.Account { return &m.used })
	return m
}

// current returns a cursor as it will be once every proposal is committed.
func (m *Machine) current(name string) cursor {
	if c, ok := m.pending.Get(name); ok {
		return c
	}
	if c, ok := m.saved[name]; ok {
		return c
	}
	return m.deleted.find(name)
}

// ChangedAt returns the revision of a value or of its deletion, or 0 if neither is known.
func (m *Machine) ChangedAt(name string) uint64 {
	if c, ok := m.saved[name]; ok {
		return c.revision
	}
	deleted, _ := m.deleted.recall(name)
	return deleted.revision
}

// CannotRemember reports whether a write is one deletion too many for a shard that is in doubt.
func (m *Machine) CannotRemember(w machine.Write) bool {
	if !deletes(w) || len(m.deleted.latest) < maxDeletionsInDoubt || m.IsUnsure(m.deleted.latest[0].revision) {
		return false
	}
	_, remembered := m.deleted.recall(w.Name)
	return !remembered
}

// Propose saves a cursor, or deletes it if it is empty.
func (m *Machine) Propose(w machine.Write) machine.Proposal {
	old := m.current(w.Name)
	if code := mayReplace(w, old); code != api.Code_OK && !m.takesFreeName(w, old) {
		return machine.Refuse(code)
	}
	saved := cursor{w.Cursor, w.EmptyValue, machine.Revision(w.Offset), w.Tenant, w.Producer}
	saved.tenant = machine.Payer(old.charge(w.Name), saved.charge(w.Name))
	if !m.room.Reserve(old.charge(w.Name), saved.charge(w.Name)) {
		return machine.Refuse(api.Code_STATE_FULL)
	}
	m.pending.Set(w.Name, w.Offset, saved)
	if w.EmptyValue {
		return machine.Proposal{Kind: record.Command} // A CursorSaved without data is a deletion.
	}
	return machine.Proposal{Kind: record.CursorSaved, Data: w.Cursor}
}

// IsConditional reports whether a write depends on what it replaces: it names a revision, or only moves forwards.
func IsConditional(w machine.Write) bool {
	_, bounded := w.Bound()
	return w.Revision != nil || !bounded
}

// mayReplace applies the rule that the write has chosen.
func mayReplace(w machine.Write, old cursor) api.Code {
	switch bound, bounded := w.Bound(); {
	case w.Revision != nil && *w.Revision != old.shownRevision():
		return api.Code_CONFLICT
	case bounded && old.revision > bound && !w.Follows(old.producer):
		return api.Code_OVERTAKEN
	case w.Revision == nil && !bounded && (deletes(w) && old.exists() || !movesForwards(old.data, w.Cursor)):
		return api.Code_CONFLICT
	}
	return api.Code_OK
}

// takesFreeName reports whether a write that names nothing undoes nothing, as far as the shard remembers.
// Without this, no such write could take any name once the shard had forgotten a deletion.
func (m *Machine) takesFreeName(w machine.Write, old cursor) bool {
	return w.Unstated && w.Revision == nil && !old.exists() && (deletes(w) || old.revision <= m.deleted.forgotten)
}

func deletes(w machine.Write) bool { return len(w.Cursor) == 0 && !w.EmptyValue }

// movesForwards is true of a repeat too.
func movesForwards(from, to []byte) bool {
	if len(from) == 0 || bytes.Equal(from, to) {
		return true
	}
	earlier, err := place.Parse(string(from))
	if err != nil {
		return false
	}
	later, err := place.Parse(string(to))
	return err == nil && later.Reaches(earlier)
}

// Frees reports whether a write deletes a cursor that exists.
func (m *Machine) Frees(w machine.Write) bool {
	old := m.current(w.Name)
	return deletes(w) && old.exists() && mayReplace(w, old) == api.Code_OK
}

// Explain returns the explanation of a conflict.
func (m *Machine) Explain(w *api.Write) machine.Explanation {
	name, named := w.Name, w.Revision != nil || w.MaxRevision != nil
	return func(refusal *api.Response, mayRead bool) {
		if refusal.Code != api.Code_CONFLICT {
			return
		}
		c := m.saved[name]
		if refusal.Revision = c.revision; mayRead && !m.IsUnsure(c.revision) { // A conflict has no place for the mark.
			refusal.Cursor = c.data
		}
		if named {
			refusal.Message = fmt.Sprintf("the value or saved cursor has changed: to replace the present one, name revision %d", c.revision)
		} else {
			refusal.Message = fmt.Sprintf("this call only moves a saved cursor forwards:"+
				" to move it back or elsewhere, or to delete it, name revision %d", c.revision)
		}
	}
}

// Apply implements machine.Machine.
func (m *Machine) Apply(e record.Entry) {
	if !e.Record.IsCommandOf(api.ValuesMachine) {
		return
	}
	// The record shares its memory with a whole batch, which a copy lets go of.
	name, origin := string(e.Record.Name()), e.Record.Origin()
	c := cursor{bytes.Clone(e.Record.Data()), e.Record.Kind() == record.Command, machine.Revision(e.Offset), origin.Tenant, origin.Producer}
	if m.set(name, c); !c.exists() {
		m.deleted.add(name, c, m.IsUnsure)
	}
	m.pending.Applied(name, e.Offset)
}

// Spare takes an unsure record in Apply's place if that would delete a value, and reports whether it did.
// The value stays, as if the record had saved it, and so is marked and listed as unsure.
func (m *Machine) Spare(e record.Entry) bool {
	if e.Record.Kind() != record.CursorSaved || len(e.Record.Data()) > 0 {
		return false
	}
	name := string(e.Record.Name())
	c, exists := m.saved[name]
	if exists {
		c.revision = machine.Revision(e.Offset)
		m.renumber(name, c)
		m.pending.Applied(name, e.Offset)
	}
	return exists
}

// Renumber gives each value that an unsure record saved the last revision of the loss around it, which no write has had.
// Otherwise a caller whose lost write had the same offset could replace a value that it has never seen.
func (m *Machine) Renumber(unsure, losses record.Ranges) {
	for name, c := range m.saved {
		if offset := record.Offset(c.revision - 1); unsure.Has(offset) {
			c.revision = machine.Revision(losses.Reach(offset) - 1)
			m.renumber(name, c)
		}
	}
}

// ForgetProposals implements machine.Machine.
func (m *Machine) ForgetProposals() { m.pending.Clear() }

// Lookup answers with the cursor that a filter names, with the values under a prefix, or with all of them.
func (m *Machine) Lookup(l *api.Lookup, answer *api.Response) {
	if f := l.Filter; f.Kind == api.Filter_CURSOR {
		answer.Cursor, answer.Revision = m.saved[f.Name].data, m.saved[f.Name].revision
		answer.Unsure = m.IsUnsure(m.ChangedAt(f.Name))
		return
	}
	if l.Filter.Kind == api.Filter_STATE_PREFIX {
		answer.Snapshot = m.Snapshot(record.Filter{Name: l.Filter.Name})
		return
	}
	answer.Cursors = make(map[string][]byte, len(m.saved))
	for name, c := range m.saved {
		answer.Cursors[name] = c.data
	}
}
