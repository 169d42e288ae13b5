package node

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/cursors"
	"github.com/harborline/tideline/internal/protocol/fences"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/shardlog"
)

// This file joins a shard's log to its state machines.

// A section is a machine, and the name of its part of the checkpoint.
type section struct {
	name string
	machine.Machine
	// inUndivided says that a checkpoint from before there were sections has its state.
	inUndivided bool
}

func (s *shard) startMachines() {
	room := machine.NewRoom(api.MaxShardStateBytes)
	s.registry, s.cursors, s.fences = registry.NewMachine(room, s.node.host.Now), cursors.New(room), fences.New()
	s.registry.OnChange = s.registryChanged
	s.machines = []section{{"registry", s.registry, true}, {"cursors", s.cursors, true}, {"fences", s.fences, false}}
}

// machineOf returns the machine that judges a write, or nil for events.
func (s *shard) machineOf(w *api.Write) machine.Machine {
	switch {
	case len(w.Events) > 0:
		return nil
	case w.Cursor != nil:
		return s.cursors
	case w.FenceChange != nil:
		return s.fences
	}
	return s.registry
}

// Apply implements shardlog.App.
func (s *shard) Apply(e record.Entry) {
	if e.Record.Kind() != record.Event || e.Record.Fields() != nil {
		for _, m := range s.machines {
			m.Apply(e)
		}
	}
	if s.Info().Unsure.Has(e.Offset) {
		s.hub.Jumped() // Reading from here, its watchers meet the loss.
	} else {
		s.hub.Publish(e)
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
	s.proposalsEpoch = s.Epoch()
	for _, m := range s.machines {
		m.ForgetProposals()
	}
}

// Checkpoint implements shardlog.App.
func (s *shard) Checkpoint() (encode func() []shardlog.Section) {
	var encoders []func() []byte
	for _, m := range s.machines {
		encoders = append(encoders, m.Capture())
	}
	return func() (sections []shardlog.Section) {
		for i, m := range s.machines {
			sections = append(sections, shardlog.Section{Name: m.name, Data: encoders[i]()})
		}
		return sections
	}
}

// Decode implements shardlog.App. A machine whose section is missing is newer than the checkpoint, and starts empty.
func (s *shard) Decode(sections []shardlog.Section) (restore func(), err error) {
	data := map[string][]byte{}
	for _, saved := range sections {
		if saved.Name != "" && !slices.ContainsFunc(s.machines, func(m section) bool { return m.name == saved.Name }) {
			return nil, fmt.Errorf("it has a section %q, which this release doesn't know", saved.Name)
		}
		data[saved.Name] = saved.Data
	}
	restorers := make([]func(), len(s.machines))
	for i, m := range s.machines {
		own, divided := data[m.name]
		if !divided && m.inUndivided {
			own = data[""]
		}
		if restorers[i], err = m.Decode(own); err != nil {
			return nil, err
		}
	}
	return func() {
		for _, restore := range restorers {
			restore()
		}
		s.hub.Jumped()
	}, nil
}
