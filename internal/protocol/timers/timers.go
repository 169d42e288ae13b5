// Package timers is the state machine of a shard's pending timers.
//
// A timer belongs to a stream, and fires as one ordinary event there, whose record.TagTimer names it. Applying
// that event ends the timer, so the two are committed together or not at all. A cancellation, a replacement and
// the stream's deletion end it too, and the writer numbers none of the four for a timer that an earlier one will end.
//
// The committed timers are in table.go and sorted.go, and what only the writer knows in proposals.go and due.go.
// Package shard decides when an event may be appended (shard/timers.go).
package timers

import (
	"fmt"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Definition is timers as a kind of state machine.
var Definition = &machine.Definition{Name: api.TimersMachine, New: func(s machine.Shard) machine.Machine { return New(s.Room) }}

// A Shard is what the machine asks of its shard, to propose and to list. Applying asks nothing.
type Shard interface {
	// LatestTime returns the time of day from which a delay counts, in Unix milliseconds.
	LatestTime() int64
	// IsUnsure reports whether a loss has put the change with this revision in doubt.
	IsUnsure(revision uint64) bool
	// IsBeingRestored is the map's.
	IsBeingRestored() bool
}

// A Machine has one shard's timers. It implements machine.Machine and machine.Durable.
type Machine struct {
	Shard Shard

	table
	room      *machine.Room
	proposals proposals
	due       dueTimers
}

// New returns a machine without timers, which keeps them within room.
func New(room *machine.Room) *Machine {
	m := &Machine{room: room}
	room.Share(func() *fairshare.Account { return &m.used })
	return m
}

// A change is the data of a stream's command, and of an entry in a backup. Without a time it is a cancellation.
type change struct {
	ID      string        `cbor:"1,keyasint"`
	AtMs    int64         `cbor:"2,keyasint,omitempty"`
	Data    []byte        `cbor:"3,keyasint,omitempty"`
	Headers []byte        `cbor:"4,keyasint,omitempty"`
	Tenant  access.Tenant `cbor:"5,keyasint,omitempty"`
	Doubts  doubts        `cbor:"6,keyasint,omitempty"`
}

// CheckSet says what is wrong with a request to set a timer.
func CheckSet(r *api.Request) error {
	var t api.TimerChange
	if err := t.UnmarshalVT(r.Write.Command.Args); err != nil {
		return err
	}
	return t.CheckSet()
}

// CheckCancel says what is wrong with a request to cancel one.
func CheckCancel(r *api.Request) error {
	var t api.TimerChange
	if err := t.UnmarshalVT(r.Write.Command.Args); err != nil {
		return err
	}
	return api.CheckName("timer", t.Id)
}

func argsOf(w machine.Write) *api.TimerChange {
	t := new(api.TimerChange)
	if err := t.UnmarshalVT(w.Command.Args); err != nil {
		panic(err) // The operation's check has decoded it.
	}
	return t
}

// Propose implements machine.Machine.
func (m *Machine) Propose(w machine.Write) machine.Proposal {
	m.proposals.begin(w.Offset)
	asked := argsOf(w)
	key := api.TimerKey(w.Name, asked.Id)
	old, cancels := m.current(w.Name, key), w.Command.Operation == api.OpCancelTimer
	switch {
	case cancels && old == "":
		m.proposals.ends.add(key, w.Offset) // Its caller relies on that, so a late setting must not follow.
		return machine.Refuse(api.Code_NO_TIMER)
	case m.isOvertaken(w, key, old):
		return machine.Refuse(api.Code_OVERTAKEN)
	case cancels:
		m.proposals.end(key, w.Offset, 0)
		return machine.Proposal{Kind: record.Command, Data: codec.Append(nil, change{ID: asked.Id})}
	}
	c := change{ID: asked.Id, AtMs: asked.AtMs, Data: asked.Data, Headers: asked.Headers}
	if asked.AfterMs != nil {
		c.AtMs = max(m.Shard.LatestTime(), 1) + int64(*asked.AfterMs)
	}
	return m.set(w, old, c, m.room.Limit()/2) // The other half is left to leases and values.
}

// current returns a timer as it will be once every proposal is committed, or "".
func (m *Machine) current(stream, key string) entry {
	if proposed, ok := m.proposals.of(stream, key); ok {
		return proposed
	}
	return m.find(key)
}

// isOvertaken reports whether the timer may have been set or ended since w's caller last saw the shard.
func (m *Machine) isOvertaken(w machine.Write, key string, old entry) bool {
	bound, bounded := w.Bound()
	if old != "" {
		return old.decode().revision > bound
	}
	ends := &m.proposals.ends
	if max(ends.recall(key), ends.recall(w.Name)) > bound {
		return true
	}
	// A caller that names nothing could otherwise never take a free name.
	return bounded && !w.Unstated && ends.forgotten > bound
}

// set proposes a timer in old's place, if the room stays within a limit.
func (m *Machine) set(w machine.Write, old entry, c change, limit int) machine.Proposal {
	from := old.charge()
	to := machine.Charge{Tenant: w.Tenant, Bytes: chargeFor(len(w.Name)+len(c.ID), len(c.Headers), len(c.Data))}
	to.Tenant = machine.Payer(from, to)
	if !m.room.ReserveWithin(from, to, limit) {
		return machine.Refuse(api.Code_STATE_FULL)
	}
	c.Tenant = to.Tenant
	m.proposals.set(c.entry(w.Name, w.Offset), w.Offset)
	return machine.Proposal{Kind: record.Command, Data: codec.Append(nil, c)}
}

// Deleting says that the writer has numbered a stream's deletion.
func (m *Machine) Deleting(stream string, offset record.Offset) {
	m.proposals.begin(offset)
	m.proposals.delete(stream, offset)
}

// Frees implements machine.Freer.
func (m *Machine) Frees(w machine.Write) bool {
	if w.Command.Operation != api.OpCancelTimer {
		return false
	}
	key := api.TimerKey(w.Name, argsOf(w).Id)
	old := m.current(w.Name, key)
	return old != "" && !m.isOvertaken(w, key, old)
}

// Explain implements machine.Explainer.
func (m *Machine) Explain(w *api.Write) machine.Explanation {
	if w.Command.Operation == api.OpCancelTimer {
		return func(*api.Response, bool) {}
	}
	return func(refusal *api.Response, _ bool) {
		if refusal.Code == api.Code_STATE_FULL {
			refusal.Message = fmt.Sprintf("a shard takes timers only while its state is under %d KiB, and a tenant gets half of what others leave."+
				" Each counts as its names, headers and payload, and %d bytes more: cancel some, or make them smaller", m.room.Limit()/2>>10, api.TimerEntryBytes)
		}
	}
}

// Apply implements machine.Machine.
func (m *Machine) Apply(e record.Entry) {
	switch r := e.Record; {
	case r.Kind() == record.Command:
		m.applyChange(string(r.Name()), changeIn(r), e.Offset)
	case r.IsDeletion():
		stream := string(r.Name())
		for _, t := range m.allOf(stream) {
			m.end(t)
		}
		m.proposals.deleted(stream, e.Offset)
	}
}

func changeIn(r record.Record) (c change) {
	if err := codec.Decode(r.Data(), &c); err != nil {
		panic(err) // A writer encoded it, and a checksum has covered it since.
	}
	return c
}

func (m *Machine) applyChange(stream string, c change, offset record.Offset) {
	key := api.TimerKey(stream, c.ID)
	if old := m.find(key); c.AtMs == 0 {
		m.end(old)
	} else {
		m.remove(old)
		m.due.noteEnd(old)
		m.noteSet(m.add(c.entry(stream, offset)))
	}
	m.proposals.applied(key, offset)
}

// end removes a timer, unless it is "". The room of one that ends is free only now, and not when that is proposed.
func (m *Machine) end(t entry) {
	m.remove(t)
	m.due.noteEnd(t)
	m.room.Release(t.charge())
}

// ApplyEvent takes the event of the timer with an id. It changes nothing outside the shard.
// An unsure event leaves its timer, since readers never get it.
func (m *Machine) ApplyEvent(e record.Entry, id []byte, unsure bool) {
	key := api.TimerKey(string(e.Record.Name()), string(id))
	if unsure {
		m.doubt(key, unsureEvent)
	} else {
		m.end(m.find(key))
	}
	m.proposals.applied(key, e.Offset)
}

// Spare takes an unsure record in Apply's place if that would cancel a timer, and reports whether it did.
func (m *Machine) Spare(e record.Entry) bool {
	if e.Record.Kind() != record.Command {
		return false
	}
	stream, c := string(e.Record.Name()), changeIn(e.Record)
	if c.AtMs == 0 {
		key := api.TimerKey(stream, c.ID)
		m.doubt(key, unsureChange)
		m.proposals.applied(key, e.Offset)
	} else {
		c.Doubts |= unsureChange
		m.applyChange(stream, c, e.Offset)
	}
	return true
}

// SpareStream takes an unsure deletion, which leaves the stream's timers.
func (m *Machine) SpareStream(e record.Entry) {
	stream := string(e.Record.Name())
	for _, t := range m.allOf(stream) {
		m.doubt(t.key(), unsureChange)
	}
	m.proposals.deleted(stream, e.Offset)
}

// doubt marks a timer that an unsure record would have ended.
func (m *Machine) doubt(key string, why doubts) {
	if old := m.find(key); old != "" {
		t := old.decode()
		t.doubts |= why
		m.remove(old)
		m.add(t.encode())
		m.due = dueTimers{} // They may lack it.
	}
}

// ForgetProposals implements machine.Machine.
func (m *Machine) ForgetProposals() {
	m.proposals = proposals{}
	m.due = dueTimers{}
}

// IsIdle reports whether the shard has no timer, and none is about to be committed.
func (m *Machine) IsIdle() bool { return m.Len() == 0 && len(m.proposals.changes) == 0 }
