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
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/streams"
)

// A state is a shard's machines by name, but for the registry, which no backup has.
type state struct {
	machines map[string]machine.Machine
	applier  operation.Applier
	next     record.Offset
	// info is the map's entry for the shard, but with all that is unsure in the remains.
	info *shardmap.Shard
	// perhapsRemoved has where each stream would begin by the trims and deletions from unsureFrom on. They may have been
	// committed or not, so the events are kept, as unsure. Those that a recovery left unsure are known to have removed nothing.
	perhapsRemoved map[string]record.Offset
	unsureFrom     record.Offset
}

func newState(id record.ShardID, saved shardlog.SavedState, info shardmap.Shard, unsureFrom record.Offset) (*state, error) {
	info.Unsure = slices.Clone(info.Unsure).Add(record.Range{From: unsureFrom, To: shardmap.NoEnd})
	st := &state{machines: map[string]machine.Machine{}, next: saved.Next, info: &info, unsureFrom: unsureFrom, perhapsRemoved: map[string]record.Offset{}}
	shared := machine.Shard{ID: id, Room: machine.NewRoom(math.MaxInt32), Now: func() time.Duration { return 0 }}
	for _, kind := range operation.Machines() {
		if kind == registry.Definition {
			continue
		}
		st.machines[kind.Name] = kind.New(shared)
		st.applier.Add(kind, st.machines[kind.Name])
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
	st.applier.Apply(e, st.info)
	if st.info.IsVoid(e) && e.Offset >= st.unsureFrom {
		name := string(e.Record.Name())
		st.perhapsRemoved[name] = max(st.perhapsRemoved[name], streams.Asked(e))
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
