package backup

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/protocol/cursors"
	"github.com/harborline/tideline/internal/protocol/fences"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/streams"
)

// Machines has a shard's by name, but for the registry, which no backup has.
type Machines map[string]machine.Machine

// DecodeMachines returns those whose state some sections of a checkpoint have.
func DecodeMachines(id record.ShardID, sections []shardlog.Section) (Machines, error) {
	machines := Machines{}
	shared := machine.Shard{ID: id, Room: machine.NewRoom(math.MaxInt32), Now: func() time.Duration { return 0 }}
	for _, kind := range operation.Machines() {
		if kind == registry.Definition {
			continue
		}
		machines[kind.Name] = kind.New(shared)
		for _, section := range sections {
			if section.Name == kind.Name || section.Name == "" && kind.Undivided {
				restore, err := machines[kind.Name].Decode(section.Data)
				if err != nil {
					return nil, err
				}
				restore()
			}
		}
	}
	return machines, nil
}

// Applier returns what gives them the shard's further records.
func (m Machines) Applier() (applier operation.Applier) {
	for _, kind := range operation.Machines() {
		if m[kind.Name] != nil {
			applier.Add(kind, m[kind.Name])
		}
	}
	return applier
}

// Trims returns the machine that knows where streams begin.
func (m Machines) Trims() *streams.Machine { return m[streams.Definition.Name].(*streams.Machine) }

// Parts returns a shard's values, fences and other entries. followFork may move the i-th offset of a saved cursor.
func (m Machines) Parts(cluster client.Cluster, shard uint32, followFork func(p place.Place, i int, saved *api.BackupPart_SavedCursor) error) (parts []*api.BackupPart, _ error) {
	found := new(api.Response)
	m[cursors.Definition.Name].Lookup(&api.Lookup{Filter: &api.Filter{Kind: api.Filter_CURSORS}}, found)
	m[fences.Definition.Name].Lookup(&api.Lookup{Filter: &api.Filter{Kind: api.Filter_FENCES}}, found)
	for _, name := range slices.Sorted(maps.Keys(found.Cursors)) {
		saved, p := locateCursor(cluster, name, client.Cursor(found.Cursors[name]))
		for i := range p.Next {
			if err := followFork(p, i, saved); err != nil {
				return nil, err
			}
		}
		parts = append(parts, &api.BackupPart{Part: &api.BackupPart_Cursor{Cursor: saved}})
	}
	for _, f := range found.Fences {
		kept := client.KeptFence{Name: f.Name, OfCursor: f.OfCursor, Fence: client.Fence{Lock: f.Fence.Lock, Token: f.Fence.Token}}
		parts = append(parts, &api.BackupPart{Part: &api.BackupPart_Fence{Fence: kept.Message()}})
	}
	for _, name := range operation.BackedUp() {
		for entry := range m[name].(machine.Durable).Export("") {
			entry.Machine, entry.Shard = name, shard
			part := &api.BackupPart{Part: &api.BackupPart_State_{State: entry}}
			if name == api.TimersMachine { // An older release refuses a part that it doesn't know, and would take any state.
				part.Part = &api.BackupPart_Timer{Timer: entry}
			}
			parts = append(parts, part)
		}
	}
	return parts, nil
}

// ValuesPutAt names the values among the machines' parts that were last put at one of some offsets.
func (m Machines) ValuesPutAt(offsets record.Ranges, parts []*api.BackupPart) (names []string) {
	values := m[cursors.Definition.Name].(*cursors.Machine)
	for _, part := range parts {
		if v := part.GetCursor(); v != nil && offsets.Has(record.Offset(values.ChangedAt(v.Name)-1)) {
			names = append(names, v.Name)
		}
	}
	return names
}

// locateCursor says where a cursor goes on, if it is of one shard, or of the streams of all. Any other value is kept as it is.
// The two results share their offsets.
func locateCursor(cluster client.Cluster, name string, cursor client.Cursor) (*api.BackupPart_SavedCursor, place.Place) {
	saved := &api.BackupPart_SavedCursor{Name: name, Overtaken: cluster.Overtaken(cursor)}
	p, err := place.Parse(string(cursor))
	switch {
	case err != nil || p.Cluster != cluster.ID:
		p.Next, saved.Value = nil, append([]byte{}, cursor...)
	case slices.Contains(p.Next, place.NotBegun):
		p.Next = nil
	case len(p.Next) == 1 && p.First < uint32(cluster.Shards):
		saved.Shard, saved.Next = p.First, &p.Next[0]
	case len(p.Next) == cluster.Shards && p.First == 0 && p.Source <= place.LogSource:
		saved.Nexts = p.Next
	default:
		p.Next = nil
	}
	if saved.Value == nil {
		saved.NotBeforeMs = p.NotBefore
	}
	return saved, p
}
