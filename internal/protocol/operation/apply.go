package operation

import (
	"github.com/harborline/tideline/internal/protocol/fences"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timers"
)

// An Applier gives a shard's records to its machines. A node and a salvage both use one, so they reach the same state.
type Applier struct {
	fences *fences.Machine
	timers *timers.Machine
	others []namedMachine
}

type namedMachine struct {
	machine.Machine
	name string
}

// A sparer is a machine that keeps what an unsure record would remove, since that may never have been committed.
type sparer interface {
	// Spare takes an unsure record in Apply's place if it must, and reports whether it did.
	Spare(record.Entry) bool
}

// Add takes one of the shard's machines. Those of the fences and the timers must be among them.
func (a *Applier) Add(kind *machine.Definition, m machine.Machine) {
	if kind == timers.Definition {
		a.timers = m.(*timers.Machine)
	}
	if kind == fences.Definition {
		a.fences = m.(*fences.Machine)
	} else {
		a.others = append(a.others, namedMachine{m, kind.Name})
	}
}

// Apply takes the shard's next record.
func (a *Applier) Apply(e record.Entry, info *shardmap.Shard) {
	unsure := info.Unsure.Has(e.Offset)
	if !unsure || !a.fences.Spare(e) { // A record of any kind may raise a fence.
		a.fences.Apply(e)
	}
	kind := e.Record.Kind()
	if kind == record.Event {
		if id, fired := e.Record.Timer(); fired {
			a.timers.ApplyEvent(e, id, unsure)
		}
		return
	}
	if info.IsVoid(e) {
		if e.Record.IsDeletion() {
			a.timers.SpareStream(e)
		}
		return
	}
	for _, m := range a.others {
		if kind == record.Command && !e.Record.IsCommandOf(m.name) {
			continue
		}
		if s, ok := m.Machine.(sparer); !unsure || !ok || !s.Spare(e) {
			m.Apply(e)
		}
	}
}
