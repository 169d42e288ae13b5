package shard

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/cursors"
	"github.com/harborline/tideline/internal/protocol/fences"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// This file joins a shard's log to its state machines.

// A runningMachine is one of a shard's machines, and its kind.
type runningMachine struct {
	machine.Machine
	kind *machine.Definition
	// empty is its encoding without any state.
	empty []byte
}

// startMachines starts every machine in the table of operations. The node itself knows four: it runs the registry's
// timers and fires clients', any write may have to pass a fence, and a loss leaves values unconfirmed.
func (s *shard) startMachines() {
	shared := machine.Shard{ID: s.ID, Room: machine.NewRoom(s.set.tuning.MaxStateBytes), Now: s.set.host.Now}
	s.room = shared.Room
	for _, kind := range operation.Machines() {
		m := kind.New(shared)
		s.machines = append(s.machines, runningMachine{m, kind, m.Capture()()})
		s.applier.Add(kind, m)
	}
	s.registry, s.fences = s.machine(registry.Definition).(*registry.Machine), s.machine(fences.Definition).(*fences.Machine)
	s.values = s.machine(cursors.Definition).(*cursors.Machine)
	s.values.IsUnsure = s.isUnsureValue
	s.startStreams()
	s.startTimers()
	s.registry.OnChange = s.registryChanged
}

// machine returns the shard's machine of a kind, or nil for nil.
func (s *shard) machine(kind *machine.Definition) machine.Machine {
	if kind == nil {
		return nil
	}
	for _, m := range s.machines {
		if m.kind == kind {
			return m.Machine
		}
	}
	return nil
}

// Unwatched implements shardlog.App.
func (s *shard) Unwatched() bool { return s.hub.Unwatched() }

// Publish implements shardlog.App.
func (s *shard) Publish() { s.hub.Publish() }

// IsLocal implements shardlog.App. A change to the registry may resume a writer's renewals, and
// the watchers of a subset look at the state that it leaves.
func (s *shard) IsLocal(r record.Record) bool {
	kind := r.Kind()
	return kind == record.Event && !s.hub.MustPublish() || kind.IsChange() && !s.IsWriter() && s.registry.Leases == nil && s.hub.Unwatched()
}

// Apply implements shardlog.App. For a record that IsLocal it must change nothing of s.set, since it may run beside other shards' Apply.
func (s *shard) Apply(e record.Entry) {
	s.History.Count(e)
	kind, info := e.Record.Kind(), s.Info()
	if kind == record.Event || kind == record.Deleted {
		s.followHead(e)
	}
	s.applier.Apply(e, info)
	if info.Unsure.Has(e.Offset) {
		s.hub.Jumped() // Reading from here, its watchers meet the loss.
	} else {
		s.hub.Match(e)
	}
}

func (s *shard) registryChanged(e record.Entry, reg *registry.Registration) {
	if s.registry.Leases != nil {
		s.resumeRenewals(reg.Key)
	}
	if e.Record.Kind() == record.Updated && s.Info().Unsure.Has(e.Offset) {
		s.registry.Table.End(reg) // Neither what it said before nor what it says now is known to be true.
	}
}

// forgetProposals drops what the machines have proposed in an epoch that has ended.
func (s *shard) forgetProposals() {
	if s.proposalsEpoch == s.Epoch() {
		return
	}
	s.proposalsEpoch, s.leading = s.Epoch(), nil
	s.room.ForgetProposals()
	for _, m := range s.machines {
		m.ForgetProposals()
	}
}

// leadMachines tells the machines that act by themselves, once in an epoch, that this node serves as its writer.
func (s *shard) leadMachines() {
	if s.leading != nil || !s.Serving() {
		return
	}
	for _, m := range s.machines {
		if active, ok := m.Machine.(machine.Active); ok {
			s.leading = append(s.leading, active)
			active.Lead(machineLog{s, m.kind, s.Epoch()})
		}
	}
}

func (s *shard) sweepMachines(now time.Duration) {
	for _, m := range s.leading {
		m.Sweep(now)
	}
}

// A machineLog is the machine.Log of one machine in one epoch.
type machineLog struct {
	shard *shard
	kind  *machine.Definition
	epoch record.Epoch
}

func (l machineLog) Open() bool {
	s := l.shard
	return s.Epoch() == l.epoch && s.Serving() && !s.WillEndOnAGuess() && s.Info().SkipTo == 0
}

func (l machineLog) Append(name string, data []byte) record.Offset {
	s := l.shard
	offset, owner := s.Next(), record.Fields(nil).With(record.TagMachine, []byte(l.kind.Name))
	s.Append([]record.Record{record.Parts{Kind: record.Command, Name: name, Fields: owner, Data: data}.Encode()}, nil)
	return offset
}

// Snapshot implements watch.Log.
func (s *shard) Snapshot(f record.Filter) watch.Snapshot {
	if f.Machine == cursors.Definition.Name {
		return s.listValues(f.Name)
	}
	for _, m := range s.machines {
		if m.kind.Name == f.Machine {
			return watch.Encoded(m.Machine.(machine.Watchable).Snapshot(f))
		}
	}
	return s.registry.Table.Snapshot(f)
}

// Checkpoint implements shardlog.App. It leaves out a machine that is empty, so that
// the nodes of a release without that machine can load it until the upgrade is finished.
func (s *shard) Checkpoint() (encode func() []shardlog.Section) {
	var encoders []func() []byte
	for _, m := range s.machines {
		encoders = append(encoders, m.Capture())
	}
	return func() (sections []shardlog.Section) {
		for i, m := range s.machines {
			if data := encoders[i](); !bytes.Equal(data, m.empty) {
				sections = append(sections, shardlog.Section{Name: m.kind.Name, Data: data})
			}
		}
		return sections
	}
}

// LastingBytes implements shardlog.App.
func (s *shard) LastingBytes() int { return s.timers.Bytes() }

// Decode implements shardlog.App. A machine whose section is missing starts empty.
func (s *shard) Decode(sections []shardlog.Section) (restore func(), err error) {
	data := map[string][]byte{}
	for _, saved := range sections {
		if saved.Name != "" && !slices.ContainsFunc(s.machines, func(m runningMachine) bool { return m.kind.Name == saved.Name }) {
			return nil, fmt.Errorf("it has a section %q, which this release doesn't know", saved.Name)
		}
		data[saved.Name] = saved.Data
	}
	restorers := make([]func(), len(s.machines))
	for i, m := range s.machines {
		own, divided := data[m.kind.Name]
		if !divided && m.kind.Undivided {
			own = data[""]
		}
		if restorers[i], err = m.Decode(own); err != nil {
			return nil, err
		}
	}
	return func() {
		s.heads = nil
		for _, restore := range restorers {
			restore()
		}
		s.hub.Jumped()
	}, nil
}
