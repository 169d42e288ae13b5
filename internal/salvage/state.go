package salvage

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/protocol/cursors"
	"github.com/harborline/tideline/internal/protocol/fences"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/streams"
)

// A state is a shard's machines by name, but for the registry, which no backup has.
type state struct {
	machines map[string]machine.Machine
	next     record.Offset
	isUnsure func(record.Offset) bool
	// perhapsDeleted has the offset of each stream's last unsure deletion with a condition. A later
	// writer may have refused that, so the events before it are kept as unsure.
	perhapsDeleted map[string]record.Offset
}

func newState(id record.ShardID, saved shardlog.SavedState, isUnsure func(record.Offset) bool) (*state, error) {
	st := &state{machines: map[string]machine.Machine{}, next: saved.Next, isUnsure: isUnsure, perhapsDeleted: map[string]record.Offset{}}
	shared := machine.Shard{ID: id, Room: machine.NewRoom(math.MaxInt32), Now: func() time.Duration { return 0 }}
	for _, kind := range operation.Machines() {
		if kind == registry.Definition {
			continue
		}
		st.machines[kind.Name] = kind.New(shared)
		for _, section := range saved.Sections {
			if section.Name == kind.Name || section.Name == "" && kind.Undivided {
				restore, err := st.machines[kind.Name].Decode(section.Data)
				if err != nil {
					return nil, err
				}
				restore()
			}
		}
	}
	return st, nil
}

func (st *state) trims() *streams.Machine {
	return st.machines[streams.Definition.Name].(*streams.Machine)
}

func (st *state) replay(p piece) error {
	return p.read(func(entries []record.Entry) error {
		for _, e := range entries {
			if e.Offset >= max(st.next, p.From) && e.Offset < p.To {
				st.apply(e)
			}
		}
		return nil
	})
}

func (st *state) apply(e record.Entry) {
	st.next = e.Offset + 1
	if st.isUnsure(e.Offset) && e.Record.IsConditionalDeletion() {
		st.perhapsDeleted[string(e.Record.Name())] = e.Offset
		return
	}
	for name, m := range st.machines {
		// A record of any kind may raise a fence.
		if kind := e.Record.Kind(); name == fences.Definition.Name || kind != record.Event && (kind != record.Command || e.Record.IsCommandOf(name)) {
			m.Apply(e)
		}
	}
}

func (c *copying) sendState(id record.ShardID) error {
	machines, found := c.states[id].machines, new(api.Response)
	machines[cursors.Definition.Name].Lookup(&api.Lookup{Filter: &api.Filter{Kind: api.Filter_CURSORS}}, found)
	machines[fences.Definition.Name].Lookup(&api.Lookup{Filter: &api.Filter{Kind: api.Filter_FENCES}}, found)
	var parts []*api.BackupPart
	cluster := client.Cluster{ID: c.known.Cluster, Shards: len(c.shards)}
	for _, name := range slices.Sorted(maps.Keys(found.Cursors)) {
		saved, p := backup.LocateCursor(cluster, name, client.Cursor(found.Cursors[name]))
		for i := range p.Next {
			if next, diverges := c.known.Diverges(record.ShardID(int(p.First)+i), p.History(i), record.Offset(p.Next[i])); diverges {
				p.Next[i], saved.Overtaken = uint64(next), true
			}
		}
		parts = append(parts, &api.BackupPart{Part: &api.BackupPart_Cursor{Cursor: saved}})
	}
	for _, f := range found.Fences {
		kept := client.KeptFence{Name: f.Name, OfCursor: f.OfCursor, Fence: client.Fence{Lock: f.Fence.Lock, Token: f.Fence.Token}}
		parts = append(parts, &api.BackupPart{Part: &api.BackupPart_Fence{Fence: kept.Message()}})
	}
	for _, name := range operation.BackedUp() {
		for entry := range machines[name].(machine.Durable).Export("") {
			entry.Machine, entry.Shard = name, uint32(id)
			c.groups.Add(entry)
			parts = append(parts, &api.BackupPart{Part: &api.BackupPart_State_{State: entry}})
		}
	}
	for _, part := range parts {
		if err := c.send(part); err != nil {
			return err
		}
	}
	return nil
}
