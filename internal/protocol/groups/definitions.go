// Package groups has the two replicated state machines of consumer groups. A group's definition is
// in the shard of its name (definitions.go). Its progress through a shard's streams is in that shard
// (progress.go, ledger.go), so the log that has the events also decides which acknowledgements count.
//
// Package dispatch hands the events to the members, and proposes the progress.
package groups

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Definitions is the kind of machine that has the definitions.
var Definitions = &machine.Definition{Name: "groups", New: func(s machine.Shard) machine.Machine {
	m := &definitions{saved: map[string]definition{}, room: s.Room}
	s.Room.Share(m.used)
	return m
}}

// A definition is an encoded api.GroupDefinition, or empty for a group that doesn't exist.
// It is also the data of the machine's records, and the snapshot of a watch.
type definition []byte

func (d definition) decode() *api.GroupDefinition {
	g := new(api.GroupDefinition)
	if err := g.UnmarshalVT(d); err != nil {
		panic(err) // Nothing is stored or proposed unchecked.
	}
	return g
}

func (d definition) charge() machine.Charge {
	if len(d) == 0 {
		return machine.Charge{}
	}
	return machine.Charge{Tenant: access.Tenant(d.decode().Tenant), Bytes: api.StateEntryBytes + len(d)}
}

type definitions struct {
	saved   map[string]definition
	pending machine.Pending[string, definition]
	room    *machine.Room
}

func (m *definitions) used() *fairshare.Account {
	used := new(fairshare.Account)
	for _, d := range m.saved {
		machine.Exchange(used, machine.Charge{}, d.charge())
	}
	return used
}

// current returns a definition as it will be once every proposal is committed.
func (m *definitions) current(name string) definition {
	if d, ok := m.pending.Get(name); ok {
		return d
	}
	return m.saved[name]
}

// Propose creates, resets, changes or deletes a group. Each names the generation that it replaces, so
// one that its caller has given up can't undo a later one.
func (m *definitions) Propose(w machine.Write) machine.Proposal {
	old, g := m.current(w.Name).decode(), definition(w.Command.Args).decode()
	if g.Generation != old.Generation || old.Generation != 0 && g.Streams != old.Streams {
		return machine.Refuse(api.Code_CONFLICT)
	}
	switch w.Command.Operation {
	case api.OpUpdateGroup:
		old.ParkAfter = g.ParkAfter
		return m.replace(w, old)
	case api.OpDeleteGroup:
		return m.replace(w, nil)
	case api.OpResetGroup:
		g.ParkAfter = old.ParkAfter // It may have changed since the caller read it.
	}
	return m.replace(w, &api.GroupDefinition{
		Name: w.Name, Streams: g.Streams, Generation: machine.Revision(w.Offset), ParkAfter: g.ParkAfter, Start: g.Start,
		NotBeforeMs: g.NewNotBeforeMs, Tenant: uint64(w.Tenant),
	})
}

func (m *definitions) replace(w machine.Write, g *api.GroupDefinition) machine.Proposal {
	old := m.current(w.Name)
	data, _ := g.MarshalVT() // It can't fail.
	if !m.room.Reserve(old.charge(), definition(data).charge()) {
		return machine.Refuse(api.Code_STATE_FULL)
	}
	m.pending.Set(w.Name, w.Offset, data)
	return machine.Proposal{Kind: record.Command, Data: data}
}

// Confirms reports whether w would create a group that exists, or is a new member's word. A reset or deletion that was sent before it must then fail.
func (m *definitions) Confirms(w machine.Write) bool {
	return w.Command.Operation == api.OpCreateGroup && len(m.current(w.Name)) > 0 ||
		w.Command.Operation == api.OpUpdateGroup && definition(w.Command.Args).decode().Generation == api.JoinedGeneration
}

// Frees implements machine.Freer.
func (m *definitions) Frees(w machine.Write) bool {
	return w.Command.Operation == api.OpDeleteGroup && definition(w.Command.Args).decode().Generation == m.current(w.Name).decode().Generation
}

func (m *definitions) Apply(e record.Entry) {
	if e.Record.Kind() != record.Command {
		return
	}
	name := string(e.Record.Name())
	if m.saved[name] = bytes.Clone(e.Record.Data()); len(m.saved[name]) == 0 {
		delete(m.saved, name)
	}
	m.pending.Applied(name, e.Offset)
}

// Spare takes an unsure record in Apply's place if its group exists, and reports whether it did. The record may
// have been acknowledged or never committed, and the group must skip no event that is due in either case.
// So it is not deleted or given other streams, and a reset begins it at the earlier of the two starts.
func (m *definitions) Spare(e record.Entry) bool {
	name := string(e.Record.Name())
	saved, exists := m.saved[name]
	if e.Record.Kind() != record.Command || !exists {
		return false
	}
	if old, g := saved.decode(), definition(e.Record.Data()).decode(); g.Generation != 0 && g.Streams == old.Streams {
		g.Start = g.Start[:min(len(g.Start), len(old.Start))] // Empty is the oldest event.
		for shard := range g.Start {
			g.Start[shard] = min(g.Start[shard], old.Start[shard])
		}
		g.NotBeforeMs, g.Overtaken = min(g.NotBeforeMs, old.NotBeforeMs), old.Overtaken
		m.saved[name], _ = g.MarshalVT() // It can't fail.
	}
	m.pending.Applied(name, e.Offset)
	return true
}

// LeftOut says what an unsure record asked, if a machine of Definitions has spared its group from that, and
// nobody has reset or deleted the group since. Otherwise it returns 0.
func LeftOut(m machine.Machine, e record.Entry) api.UnsureChange {
	if !e.Record.IsCommandOf(Definitions.Name) {
		return 0
	}
	kept, asked := m.(*definitions).saved[string(e.Record.Name())].decode(), definition(e.Record.Data()).decode()
	switch revision := machine.Revision(e.Offset); {
	case kept.Generation == 0 || kept.Generation > revision:
	case asked.Generation == 0:
		return api.UnsureGroupDeletion
	case asked.Generation == revision && (asked.Streams != kept.Streams || asked.NotBeforeMs != kept.NotBeforeMs || !slices.Equal(asked.Start, kept.Start)):
		return api.UnsureGroupReset
	}
	return 0
}

func (m *definitions) Lookup(l *api.Lookup, answer *api.Response) {
	if l.Command.Operation == api.OpGetGroup {
		answer.Result = m.saved[l.Filter.GetName()]
		return
	}
	var list api.GroupDefinitions
	for _, name := range slices.Sorted(maps.Keys(m.saved)) {
		if strings.HasPrefix(name, l.Filter.GetName()) {
			g := m.saved[name].decode()
			g.Start, list.Groups = nil, append(list.Groups, g)
		}
	}
	answer.Result, _ = list.MarshalVT() // It can't fail.
}

// Snapshot implements machine.Watchable, for one name.
func (m *definitions) Snapshot(f record.Filter) [][]byte { return [][]byte{m.saved[f.Name]} }

func (m *definitions) ForgetProposals() { m.pending.Clear() }

func (m *definitions) Capture() func() []byte {
	saved := maps.Clone(m.saved)
	return func() []byte { return machine.EncodeMap(saved) }
}

func (m *definitions) Decode(section []byte) (restore func(), err error) {
	saved, err := machine.DecodeMap[string, definition](section)
	return func() { m.saved = saved }, err
}

// Export implements machine.Durable. The places are where the group starts.
func (m *definitions) Export(after string) iter.Seq[*api.BackupPart_State] {
	return machine.ExportMap(m.saved, after, func(d definition, entry *api.BackupPart_State) {
		g := d.decode()
		for shard, next := range g.Start {
			entry.Places = append(entry.Places, &api.BackupPart_Place{Shard: uint32(shard), Next: next})
		}
		g.Start = nil
		entry.Data, _ = g.MarshalVT() // It can't fail.
	})
}

// Import implements machine.Durable. The group keeps its generation, which its progress names.
// That is below every offset of the new cluster, and so below any later generation.
func (m *definitions) Import(w machine.Write, entry *api.BackupPart_State) machine.Proposal {
	g := new(api.GroupDefinition)
	if g.UnmarshalVT(entry.Data) != nil || g.Generation == 0 || g.Generation > uint64(w.Offset) || api.CheckGroupName(w.Name) != nil || len(m.current(w.Name)) > 0 {
		return machine.Refuse(api.Code_CONFLICT)
	}
	g.Name, g.Tenant = w.Name, uint64(w.Tenant)
	for _, p := range entry.Places {
		if g.Start = append(g.Start, p.Next); p.Overtaken {
			g.Overtaken = append(g.Overtaken, p.Shard)
		}
	}
	return m.replace(w, g)
}
