package registry

import (
	"cmp"
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// Definition is the registry as a kind of state machine.
var Definition = &machine.Definition{Name: "registry", Undivided: true, New: func(s machine.Shard) machine.Machine { return NewMachine(s.Room, s.Now) }}

// A Machine is one shard's registry. It implements machine.Machine.
type Machine struct {
	Table *Table
	// Leases is nil unless this node is the shard's writer.
	Leases *Leases
	// OnChange, if set, is called after each record that changes the registry.
	OnChange func(record.Entry, *Registration)

	// listed is kept up on every replica, and becomes Leases on the writer. It is nil while the registry has had no record.
	listed *Leases
	room   *machine.Room
	now    func() time.Duration
}

// NewMachine returns an empty registry, which keeps itself within room.
func NewMachine(room *machine.Room, now func() time.Duration) *Machine {
	m := &Machine{Table: NewTable(), room: room, now: now}
	room.Share(func() *fairshare.Account { return &m.Table.used })
	room.Yielding = m.heldRoom
	return m
}

// TakeUpLeases starts the timers of a writer that begins to serve. See Leases.restart.
func (m *Machine) TakeUpLeases(doubtLimit time.Duration) {
	if m.listed == nil || m.Table.bypassed || m.listed.Len() != m.Table.byAge.live {
		m.listed, m.Table.bypassed = NewLeases(m.Table, m.now(), doubtLimit), false
	} else {
		m.listed.restart(m.now(), doubtLimit)
	}
	m.Leases, m.listed.room = m.listed, m.room
}

// Propose registers, updates or deregisters an instance.
func (m *Machine) Propose(w machine.Write) machine.Proposal {
	l := m.Leases
	if w.Deregister != nil {
		return l.Deregister(w.Deregister, w.Offset)
	}
	if code := l.mayReplace(w); code != api.Code_OK {
		return machine.Refuse(code)
	}
	if w.Update != nil {
		return l.Update(w.Update, w.Tenant, w.Offset)
	}
	return l.Register(w.Register, w.IfAbsent, Caller{Producer: w.Producer, Tenant: w.Tenant, Token: w.Token}, w.Offset, w.Arrived)
}

// Frees reports whether a write removes a registration that exists.
func (m *Machine) Frees(w machine.Write) bool {
	in := w.Deregister
	return in != nil && Check(m.Leases.current(Key{in.Service, in.Instance}), in.Incarnation) == api.Code_OK
}

// Explain returns the explanation of a conflict.
func (m *Machine) Explain(w *api.Write) machine.Explanation {
	in := cmp.Or(w.Register, w.Update, w.Deregister)
	key, update, lock := Key{in.Service, in.Instance}, w.Update != nil, w.IfAbsent
	return func(refusal *api.Response, mayRead bool) {
		reg := m.Table.Get(key)
		if refusal.Code != api.Code_CONFLICT || reg == nil {
			return
		}
		if refusal.Incarnation, refusal.Revision = reg.Incarnation, reg.Revision; mayRead {
			refusal.Instance = reg.Data
		}
		switch {
		case update:
			refusal.Message = fmt.Sprintf("the instance is at revision %d: to replace what it says now, give the update that revision", reg.Revision)
		case lock:
			refusal.Message = fmt.Sprintf("incarnation %d has the name", reg.Incarnation)
		default:
			refusal.Message = fmt.Sprintf("incarnation %d has the name: to end its lease, register with replaces set to that", reg.Incarnation)
		}
	}
}

// Apply implements machine.Machine.
func (m *Machine) Apply(e record.Entry) {
	if !e.Record.Kind().IsChange() {
		return
	}
	if m.listed == nil {
		m.listed = NewLeases(m.Table, 0, 0)
	}
	reg := m.Table.Apply(e.Record)
	m.listed.Applied(e, reg, m.now())
	if m.OnChange != nil {
		m.OnChange(e, reg)
	}
}

// ForgetProposals implements machine.Machine.
func (m *Machine) ForgetProposals() {
	if m.Leases != nil {
		m.Leases.ForgetProposals()
	}
}

// Lookup answers with a subset of a service, or with all of List in one piece.
func (m *Machine) Lookup(l *api.Lookup, answer *api.Response) {
	if l.Subset == nil {
		answer.Snapshot = watch.Whole(m.List(l))
		return
	}
	encoded, _ := m.Subset(l.Filter.Name, l.Subset).Snapshot()
	answer.Snapshot = [][]byte{encoded}
}

// List returns the instances of a service, or of every service under a prefix.
func (m *Machine) List(l *api.Lookup) watch.Snapshot {
	f := record.Filter{Class: record.Service, Name: l.Filter.Name}
	if l.Filter.Kind == api.Filter_PREFIX {
		f.Class = record.Prefix
	}
	if l.IncludeUnheard {
		return m.Table.Snapshot(f)
	}
	return m.Table.Offered(f)
}

// Capture implements machine.Machine.
func (m *Machine) Capture() (encode func() []byte) { return m.Table.Capture() }

// Decode implements machine.Machine.
func (m *Machine) Decode(section []byte) (restore func(), err error) {
	table, err := Decode(section)
	var listed *Leases
	if err == nil && section != nil {
		listed = NewLeases(table, 0, 0)
	}
	return func() { m.Table, m.listed = table, listed }, err
}
