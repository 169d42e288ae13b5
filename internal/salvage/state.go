package salvage

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/streams"
)

// A state is a shard's machines, as far as its records have been replayed.
type state struct {
	machines backup.Machines
	applier  operation.Applier
	next     record.Offset
	// info is the map's entry for the shard, but with all that is unsure in the remains.
	info *shardmap.Shard
	// perhapsRemoved has where each stream would begin by the trims and deletions from unsureFrom on. They may have been
	// committed or not, so the events are kept. Those that a recovery left unsure are known to have removed nothing.
	perhapsRemoved map[string]record.Trim
	unsureFrom     record.Offset
	// changed has what the replay has changed, and whether the last such record was unsure.
	changed map[subject]bool
	// thinned spans the records that the replay found removed. Any of them may have changed the state: even an event can raise a fence.
	thinned record.Range
	// lacksRecords says that some were thinned out, missing or unreadable.
	lacksRecords bool
	// firstLacking is the first offset after the checkpoint that is missing or unreadable, or shardmap.NoEnd.
	firstLacking record.Offset
	// purgedSince spans the evicted events that the archive has removed, and the disks had not.
	purgedSince record.Range
	// lastEvents has the offset of each stream's last event so far, of those that are copied from before the shard's fork.
	lastEvents map[string]record.Offset
}

// A subject is a value, a fence or a group, by the kind of its records.
type subject struct {
	kind record.Kind
	name string
}

func newState(id record.ShardID, saved shardlog.SavedState, info shardmap.Shard, unsureFrom record.Offset) (*state, error) {
	info.Unsure = slices.Clone(info.Unsure).Add(record.Range{From: unsureFrom, To: shardmap.NoEnd})
	machines, err := backup.DecodeMachines(id, saved.Sections)
	return &state{machines: machines, applier: machines.Applier(), next: saved.Next, info: &info, unsureFrom: unsureFrom, perhapsRemoved: map[string]record.Trim{}, changed: map[subject]bool{},
		lastEvents: map[string]record.Offset{}, firstLacking: shardmap.NoEnd}, err
}

func (st *state) replay(p piece) error {
	void := st.info.Lost
	err := p.read(func(b batch) error {
		void = void.Union(b.skipped(st.info))
		for _, e := range b.entries {
			if next := max(st.next, p.From); e.Offset >= next && e.Offset < p.To && !history.IsRemoved(e) {
				st.passOver(record.Range{From: next, To: e.Offset}, void)
				st.apply(e)
			}
		}
		return nil
	})
	if err == nil {
		st.passOver(record.Range{From: max(st.next, p.From), To: p.To}, void)
	}
	return err
}

// passOver notes some offsets of a piece that have no records to replay, unless they are void.
func (st *state) passOver(span record.Range, void record.Ranges) {
	for _, gap := range void.Gaps(span) {
		if st.thinned.To == 0 {
			st.thinned.From = gap.From
		}
		st.thinned.To = gap.To
	}
}

// hasPassedAHole reports whether the replay has gone on beyond records that it lacks. The shard then never had this
// state: a value or a fence may be older than the events that are restored with it.
func (st *state) hasPassedAHole() bool {
	return st.firstLacking < st.next || st.thinned.To > 0 && st.thinned.From < st.next
}

func (st *state) apply(e record.Entry) {
	st.next = e.Offset + 1
	st.applier.Apply(e, st.info)
	if kind := e.Record.Kind(); kind == record.CursorSaved || kind == record.FenceChanged || e.Record.IsCommandOf(groups.Definitions.Name) {
		st.changed[subject{kind, string(e.Record.Name())}] = st.info.Unsure.Has(e.Offset)
	}
	if st.info.IsVoid(e) && e.Offset >= st.unsureFrom {
		name := string(e.Record.Name())
		st.perhapsRemoved[name] = record.Trim{Before: max(st.perhapsRemoved[name].Before, streams.Asked(e)), At: e.Offset}
	}
}

// unsureState returns the shard's part of api.BackupPart_End.UnsureState. It takes the parts of its state.
func (st *state) unsureState(parts []*api.BackupPart) (names []string) {
	names = st.machines.ValuesPutAt(st.info.UnsureValues(), parts)
	for s, unsure := range st.changed {
		if unsure {
			names = append(names, s.name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// isStrayStub reports whether a record is a stub from before the shard's fork, with a loss between it and its stream's last event.
// A history that was given up may have left it, and the cluster then serves the events before it. The loss marks the gap.
func (st *state) isStrayStub(e record.Entry) bool {
	if !e.Record.IsStub() || e.Offset >= st.info.Fork.At {
		return false
	}
	last, found := st.lastEvents[string(e.Record.Name())]
	return found && st.info.HasLoss(record.Range{From: last, To: e.Offset + 1})
}

// removedBelow returns the offset below which a record shows that its stream has no events left, or 0.
func (st *state) removedBelow(e record.Entry) record.Offset {
	switch {
	case e.Record.IsStub():
		return e.Offset + 1
	case e.Record.RemovesEvents() && !st.info.IsVoid(e):
		return streams.Asked(e)
	}
	return 0
}

func (c *copying) sendState(id record.ShardID) error {
	cluster := client.Cluster{ID: c.known.Cluster, Shards: len(c.shards)}
	parts, err := c.states[id].machines.Parts(cluster, uint32(id), func(p place.Place, i int, saved *api.BackupPart_SavedCursor) error {
		shard := record.ShardID(int(p.First) + i)
		if next, diverges := c.known.Diverges(shard, p.History(i), record.Offset(p.Next[i])); diverges {
			p.Next[i], saved.Overtaken = uint64(next), true
		}
		// Each shard ends at its own time, so a reader may have had events that another shard's remains lack.
		info := c.known.Shards[shard]
		beyond := record.Range{From: info.Lost.Reach(max(c.endOf(shard), info.Horizon)), To: record.Offset(p.Next[i])}
		if info.FitsSkips(beyond) {
			p.Next[i] = uint64(beyond.From)
		} else if beyond.From < beyond.To {
			saved.Overtaken = true
		}
		return nil
	})
	if err != nil {
		return err
	}
	c.groups.Add(parts)
	c.unsureState = append(c.unsureState, c.states[id].unsureState(parts)...)
	for _, part := range parts {
		c.timersInDoubt = c.timersInDoubt || part.GetTimer() != nil && c.states[id].lacksRecords
		if err := c.send(part); err != nil {
			return err
		}
	}
	return nil
}
