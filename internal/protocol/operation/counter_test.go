package operation_test

import (
	"errors"
	"maps"
	"strconv"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/record"
)

// This file is all that it takes to add an operation: counters that never go below zero.
// The rows would go in table.go, and the rest in a package of its own.

func init() {
	operation.AddRows(
		&operation.Operation{Name: "add to a counter", Is: operation.Command("counter.add"), Machine: definition,
			About: "counter", Right: access.Write, Priority: operation.Changes, Takes: operation.Fence, Check: checkAdd,
			Since: api.NewestClusterVersion}, // A real row names its version's own constant.
		&operation.Operation{Name: "read a counter", Is: operation.Query("counter.get"), Machine: definition,
			About: "counter", Right: access.Read, Priority: operation.Reads},
	)
}

var definition = &machine.Definition{Name: "counters", New: func(s machine.Shard) machine.Machine {
	m := &counters{values: map[string]counter{}, room: s.Room}
	s.Room.Share(m.used)
	return m
}}

func checkAdd(r *api.Request) error {
	if _, err := strconv.ParseInt(string(r.Write.Command.Args), 10, 32); err != nil {
		return errors.New("give a whole number to add")
	}
	return nil
}

// A counter is charged to the tenant that made it.
type counter struct {
	Value  int
	Tenant access.Tenant
}

func (c counter) charge(name string) machine.Charge {
	return machine.Charge{Tenant: c.Tenant, Bytes: api.StateEntryBytes + len(name)}
}

type counters struct {
	values  map[string]counter
	pending machine.Pending[string, counter]
	room    *machine.Room
}

func (m *counters) used() *fairshare.Account {
	used := new(fairshare.Account)
	for name, c := range m.values {
		machine.Exchange(used, machine.Charge{}, c.charge(name))
	}
	return used
}

func (m *counters) Propose(w machine.Write) machine.Proposal {
	c, exists := m.pending.Get(w.Name)
	if !exists {
		c, exists = m.values[w.Name]
	}
	delta, _ := strconv.Atoi(string(w.Command.Args))
	if c.Value += delta; c.Value < 0 {
		return machine.Refuse(api.Code_CONFLICT)
	}
	if !exists {
		if c.Tenant = w.Tenant; !m.room.Reserve(machine.Charge{}, c.charge(w.Name)) {
			return machine.Refuse(api.Code_STATE_FULL)
		}
	}
	m.pending.Set(w.Name, w.Offset, c)
	return machine.Proposal{Kind: record.Command, Data: codec.Append(nil, c)}
}

func (m *counters) Apply(e record.Entry) {
	if e.Record.Kind() != record.Command {
		return
	}
	var c counter
	if err := codec.Decode(e.Record.Data(), &c); err != nil {
		panic(err) // Propose encoded it.
	}
	m.values[string(e.Record.Name())] = c
	m.pending.Applied(string(e.Record.Name()), e.Offset)
}

func (m *counters) Lookup(l *api.Lookup, answer *api.Response) {
	answer.Result = []byte(strconv.Itoa(m.values[l.Filter.GetName()].Value))
}

func (m *counters) ForgetProposals() { m.pending.Clear() }

func (m *counters) Capture() func() []byte {
	values := maps.Clone(m.values)
	return func() []byte { return machine.EncodeMap(values) }
}

func (m *counters) Decode(section []byte) (restore func(), err error) {
	values, err := machine.DecodeMap[string, counter](section)
	return func() { m.values = values }, err
}
