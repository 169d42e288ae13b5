// Package streams is the state machine that knows where trimmed and deleted streams begin.
//
// A trim or a deletion is one record. Reads obey it as soon as it is applied, and the disks purge the
// events later (history/removal.go). A disk may come back with them at any time, so the machine
// remembers each trim until the retention of the stream's namespace has passed it.
package streams

import (
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Definition is trims as a kind of state machine.
var Definition = &machine.Definition{Name: api.StreamsMachine, New: func(machine.Shard) machine.Machine { return New() }}

// A Machine has one shard's trims. It implements machine.Machine and machine.Active.
//
// The data of a stream's record is a change. That of a record without a name is
// some record.Floors, below which trims are forgotten.
type Machine struct {
	// Retained returns the shard's floors, and the offset below which trims are being purged. Only the writer asks.
	Retained func() (floors record.Floors, purged record.Offset)
	// IsBeingRestored is the map's. Only the writer asks.
	IsBeingRestored func() bool
	// OnRemoval, unless it is nil, is called as each trim or deletion is applied.
	OnRemoval func()

	state
	room    *machine.Room
	pending machine.Pending[string, record.Trim]
	log     machine.Log
	// swept is the floors that the trims were last held against.
	swept record.Floors
	// census is nil until the room has been full.
	census *census
}

type state struct {
	trims map[string]record.Trim
	// shared is set once trims has been given out, and must be copied before it is changed.
	shared bool
	used   fairshare.Account
	// end is the offset after the latest trim's record.
	end record.Offset
	// lastTenant is charged for that trim.
	lastTenant access.Tenant
	// forgotten has the floors below which trims were dropped. They stand in for those trims, since this node's map may have lower floors.
	forgotten record.Floors
}

// A change is the data of a trim or a deletion.
type change struct {
	_ struct{} `cbor:",toarray"`
	// Trim is the stream's after the change. If that moves nothing, it repeats an earlier record's.
	Trim record.Trim
	// Before is what the request itself asked for.
	Before record.Offset
}

// saved is the machine's section of a checkpoint.
type saved struct {
	_         struct{} `cbor:",toarray"`
	Trims     []byte
	Forgotten record.Floors
}

// New returns a machine without trims.
func New() *Machine {
	m := &Machine{state: state{trims: map[string]record.Trim{}}, room: machine.NewRoom(api.MaxShardTrimBytes)}
	m.room.Share(func() *fairshare.Account { return &m.used })
	return m
}

func charge(stream string, t record.Trim) machine.Charge {
	if t.Before == 0 {
		return machine.Charge{}
	}
	return machine.Charge{Tenant: t.Tenant, Bytes: api.TrimBytes + len(stream)}
}

func (s *state) set(stream string, t record.Trim) {
	if s.shared {
		s.trims, s.shared = maps.Clone(s.trims), false
	}
	machine.Exchange(&s.used, charge(stream, s.trims[stream]), charge(stream, t))
	if t.Before == 0 {
		delete(s.trims, stream)
		return
	}
	s.trims[stream] = t
	if t.At >= s.end {
		s.end, s.lastTenant = t.At+1, t.Tenant
	}
}

// Of returns a stream's trim, or one that covers any that was forgotten. It may be zero.
func (s *state) Of(stream string) record.Trim {
	t := s.trims[stream]
	if floor := s.forgotten.Of([]byte(stream)); floor > t.Before {
		return record.Trim{Before: floor, At: floor}
	}
	return t
}

// Frozen returns Of as it is now.
func (m *Machine) Frozen() (of func(stream string) record.Trim) {
	return (&state{trims: m.All(), forgotten: m.forgotten}).Of
}

// End returns an offset above the records of all trims, or 0 if there has been none.
func (m *Machine) End() record.Offset { return m.end }

// Forgotten returns the floors that stand for the trims which were dropped. Nobody modifies the result.
func (m *Machine) Forgotten() record.Floors { return m.forgotten }

// All returns every trim. Nobody modifies the result.
func (m *Machine) All() map[string]record.Trim {
	m.shared = true
	return m.trims
}

// CheckTrim says what is wrong with a request to trim a stream.
func CheckTrim(r *api.Request) error {
	if _, size := binary.Uvarint(r.Write.Command.Args); size <= 0 {
		return errors.New("a trim must say before which offset")
	}
	return nil
}

// Propose implements machine.Machine.
func (m *Machine) Propose(w machine.Write) machine.Proposal {
	if w.Command.Operation == api.OpInheritTrim && !m.IsBeingRestored() {
		return machine.Refuse(api.Code_CONFLICT) // It would remove what has been appended since.
	}
	if w.Command.Operation == api.OpInheritTrim && string(w.Command.Args) == api.InheritNoHead {
		return m.trim(w, record.Command, w.Offset)
	}
	if w.Command.Operation == api.OpInheritTrim && string(w.Command.Args) == api.InheritNoTrim {
		return m.trim(w, record.Deleted, 0)
	}
	if w.Command.Operation != api.OpTrimStream {
		return m.trim(w, record.Deleted, w.Offset+1)
	}
	before, _ := binary.Uvarint(w.Command.Args)
	if record.Offset(before) > w.Offset {
		return machine.Refuse(api.Code_CONFLICT)
	}
	return m.trim(w, record.Command, record.Offset(before))
}

func (m *Machine) trim(w machine.Write, kind record.Kind, before record.Offset) machine.Proposal {
	old, isPending := m.pending.Get(w.Name)
	if !isPending {
		old = m.trims[w.Name]
	}
	t := old
	if _, purged := m.Retained(); before > old.Before {
		t = old.Then(before, w.Offset, purged)
	}
	if old.Before == 0 {
		t.Tenant = w.Tenant
	}
	if !m.reserve(w.Name, charge(w.Name, old), charge(w.Name, t)) {
		return machine.Refuse(api.Code_STATE_FULL)
	}
	m.pending.Set(w.Name, w.Offset, t)
	return machine.Proposal{Kind: kind, Data: codec.Append(nil, change{Trim: t, Before: before})}
}

// Frees implements machine.Freer.
func (m *Machine) Frees(w machine.Write) bool { return m.trims[w.Name].Before == 0 }

// Explain implements machine.Explainer.
func (m *Machine) Explain(w *api.Write) machine.Explanation {
	conditional := w.IfNext != nil || w.Relayed
	return func(refusal *api.Response, _ bool) {
		if refusal.Code == api.Code_STATE_FULL {
			refusal.Message = fullReason
		} else if refusal.Code == api.Code_CONFLICT && !conditional {
			refusal.Message = "the cursor is beyond the end of the shard"
		}
	}
}

// Lookup implements machine.Machine. No look-up is for this one.
func (m *Machine) Lookup(*api.Lookup, *api.Response) {}

// Apply implements machine.Machine.
func (m *Machine) Apply(e record.Entry) {
	if kind := e.Record.Kind(); kind != record.Command && kind != record.Deleted {
		return
	}
	if stream := string(e.Record.Name()); stream != "" {
		m.set(stream, decode[change](e).after(m.trims[stream], e.Offset))
		m.pending.Applied(stream, e.Offset)
		if m.OnRemoval != nil {
			m.OnRemoval()
		}
		return
	}
	floors := decode[record.Floors](e)
	if !floors.Reach(m.forgotten) {
		return // Its writer had an older map than an earlier one.
	}
	m.forgotten = floors
	for _, stream := range slices.Collect(m.below(m.forgotten)) {
		m.set(stream, record.Trim{})
	}
	m.room.ForgetProposals() // It counts afresh, without them.
}

// Asked returns the offset below which a trim or a deletion asked for its stream's events to be removed.
func Asked(e record.Entry) record.Offset { return decode[change](e).Before }

// after returns a stream's trim once the change at an offset is applied. A repeated trim is not trusted,
// since a recovery may have left out the deletion that it came from, and its events must then stay.
func (c change) after(old record.Trim, at record.Offset) record.Trim {
	switch {
	case c.Trim.At == at:
		return c.Trim
	case c.Before <= old.Before:
		return old
	}
	old.Tenant = c.Trim.Tenant
	return old.Then(c.Before, at, 0)
}

func decode[T any](e record.Entry) (value T) {
	if err := codec.Decode(e.Record.Data(), &value); err != nil {
		panic(err) // A writer encoded it, and a checksum has covered it since.
	}
	return value
}

// below yields the streams whose trims some floors have passed.
func (m *Machine) below(floors record.Floors) iter.Seq[string] {
	return func(yield func(string) bool) {
		for stream, t := range m.trims {
			if t.Before <= floors.Of([]byte(stream)) && !yield(stream) {
				return
			}
		}
	}
}

// Lead implements machine.Active.
func (m *Machine) Lead(log machine.Log) { m.log, m.swept = log, nil }

// Sweep implements machine.Active.
func (m *Machine) Sweep(time.Duration) {
	if len(m.trims) == 0 || !m.log.Open() {
		return
	}
	if floors, _ := m.Retained(); !slices.Equal(floors, m.swept) && floors.Reach(m.forgotten) {
		m.swept = floors
		for range m.below(floors) {
			m.log.Append("", codec.Append(nil, floors))
			return
		}
	}
}

// ForgetProposals implements machine.Machine.
func (m *Machine) ForgetProposals() {
	m.pending.Clear()
	m.room.ForgetProposals()
}

// Capture implements machine.Machine.
func (m *Machine) Capture() (encode func() []byte) {
	trims, forgotten := m.All(), m.forgotten
	return func() []byte { return codec.Append(nil, saved{Trims: machine.EncodeMap(trims), Forgotten: forgotten}) }
}

func decodeSection(section []byte) (trims map[string]record.Trim, forgotten record.Floors, err error) {
	var from saved
	if section != nil {
		if err := codec.Decode(section, &from); err != nil {
			return nil, nil, err
		}
	}
	trims, err = machine.DecodeMap[string, record.Trim](from.Trims)
	return trims, from.Forgotten, err
}

// AllIn returns what All and Forgotten would for a checkpoint's section.
func (*Machine) AllIn(section []byte) (map[string]record.Trim, record.Floors, error) {
	return decodeSection(section)
}

// Decode implements machine.Machine.
func (m *Machine) Decode(section []byte) (restore func(), err error) {
	trims, forgotten, err := decodeSection(section)
	decoded := state{trims: make(map[string]record.Trim, len(trims)), forgotten: forgotten}
	for stream, t := range trims {
		decoded.set(stream, t)
	}
	return func() { m.state = decoded }, err
}
