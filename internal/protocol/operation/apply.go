package operation

import (
	"github.com/harborline/tideline/internal/protocol/cursors"
	"github.com/harborline/tideline/internal/protocol/fences"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// An Applier gives a shard's records to its machines. A node and a salvage both use one, so they reach the same state.
type Applier struct {
	fences machine.Machine
	values *cursors.Machine
	others []namedMachine
}

type namedMachine struct {
	machine.Machine
	name string
}

// Add takes one of the shard's machines. Those of the fences and the values must be among them.
func (a *Applier) Add(kind *machine.Definition, m machine.Machine) {
	if values, ok := m.(*cursors.Machine); ok {
		a.values = values
	}
	if kind == fences.Definition {
		a.fences = m
	} else {
		a.others = append(a.others, namedMachine{m, kind.Name})
	}
}

// Apply takes the shard's next record.
func (a *Applier) Apply(e record.Entry, info *shardmap.Shard) {
	a.fences.Apply(e) // A record of any kind may raise a fence.
	kind := e.Record.Kind()
	if kind == record.Event || info.IsVoid(e) || info.Unsure.Has(e.Offset) && a.values.Spare(e) {
		return
	}
	for _, m := range a.others {
		if kind != record.Command || e.Record.IsCommandOf(m.name) {
			m.Apply(e)
		}
	}
}
