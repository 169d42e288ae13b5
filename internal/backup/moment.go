package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/operator"
)

// A moment is all that a backup has of a shard at one position, but for the events before it.
type moment struct {
	end, horizon uint64
	floors       record.Floors
	trims        map[string]record.Trim
	trimOf       func(stream string) record.Trim
	// state has its values, fences and groups.
	state []*api.BackupPart
	// unsure names those of its values that are marked so.
	unsure []string
	// void has the offsets without records, if knowsVoid.
	void      record.Ranges
	knowsVoid bool
}

// recordsFrom returns about how many records the moment has from an offset on.
func (m *moment) recordsFrom(offset uint64) uint64 {
	return m.void.Gaps(record.Range{From: record.Offset(offset), To: record.Offset(m.end)}).Count()
}

// after returns the offset that follows so many records from an offset on, or the end if there are no more.
func (m *moment) after(offset, records uint64) uint64 {
	for _, r := range m.void.Gaps(record.Range{From: record.Offset(offset), To: record.Offset(m.end)}) {
		if records == 0 {
			break
		}
		taken := min(records, uint64(r.To-r.From))
		offset = uint64(r.From) + taken
		records -= taken
	}
	if records > 0 {
		return m.end
	}
	return offset
}

func fromWire(wire []*api.Loss) (ranges record.Ranges) {
	for _, r := range wire {
		ranges = ranges.Add(record.Range{From: record.Offset(r.From), To: record.Offset(r.To)})
	}
	return ranges
}

// retains reports whether a stream still had an event at an offset.
func (m *moment) retains(stream string, offset uint64) bool {
	return record.Offset(offset) >= max(m.floors.Of([]byte(stream)), m.trimOf(stream).Before)
}

// moveToNow makes the present the moment that the backup is of.
func (t *taking) moveToNow(ctx context.Context) error {
	cuts, err := outwaitStall(func() (cuts []operator.ShardCut, err error) {
		cuts, t.together, err = operator.New(t.client).CutShards(ctx)
		return cuts, err
	})
	switch {
	case errors.Is(err, client.ErrInvalid):
		return fmt.Errorf("use the command of the release that the nodes run, or first upgrade them all: %w", err)
	case err != nil:
		return fmt.Errorf("reading the shards' states: %w", err)
	case t.wasRecovered(ctx):
		return errRecovered
	}
	if t.namespaces, err = takeNamespaces(ctx, t.client); err != nil {
		return fmt.Errorf("reading the namespaces: %w", err)
	}
	t.unconfirmed = slices.ContainsFunc(cuts, func(cut operator.ShardCut) bool { return cut.Unconfirmed })
	for _, cut := range cuts {
		t.lead = max(t.lead, cut.OffsetLead)
	}
	t.inDoubt = slices.ContainsFunc(cuts, func(cut operator.ShardCut) bool { return cut.InDoubt })
	// Some writer may have yet to hear of its end.
	t.halfRestored = !slices.ContainsFunc(cuts, func(cut operator.ShardCut) bool { return !cut.HalfRestored })
	known, moments := len(t.groups), make([]*moment, len(cuts))
	for id, cut := range cuts {
		if moments[id], err = t.momentOf(ctx, uint32(id), cut); err != nil {
			return fmt.Errorf("reading the state of shard %d: %w", id, err)
		}
		cuts[id].State = nil
	}
	return t.eachShard(func(s *takingShard) error { return t.sendPage(s, t.move(s, moments[s.id], t.groups[known:])) })
}

func (t *taking) momentOf(ctx context.Context, shard uint32, cut operator.ShardCut) (*moment, error) {
	var sections []shardlog.Section
	if err := codec.Decode(cut.State, &sections); err != nil {
		return nil, err
	}
	machines, err := DecodeMachines(record.ShardID(shard), sections)
	if err != nil {
		return nil, err
	}
	m := &moment{end: cut.End, horizon: cut.Horizon, trims: machines.Trims().All(), trimOf: machines.Trims().Frozen()}
	m.floors, _ = splitFloors(cut.Floors)
	m.state, err = machines.Parts(t.cluster, shard, func(p place.Place, i int, saved *api.BackupPart_SavedCursor) error {
		return t.followFork(ctx, p, i, saved)
	})
	t.groups.Add(m.state)
	m.unsure = machines.ValuesPutAt(fromWire(cut.UnsureValues), m.state)
	m.void, m.knowsVoid = fromWire(cut.Void), len(cut.Void) > 0
	return m, err
}

// move gives a shard a later moment. It returns a page that voids what was copied and has been removed since.
// newGroups has the prefixes of which the earlier pages have said nothing.
func (t *taking) move(s *takingShard, to *moment, newGroups GroupPrefixes) *api.BackupPart_Page {
	from, page := s.moment, &api.BackupPart_Page{End: to.end}
	if s.moment, s.outdated = to, false; from == nil {
		t.passHorizon(s, page, to.horizon)
		return page
	}
	if s.thinnedBelow > 0 {
		newGroups.noteRemovedUnder(page, "", s.thinnedBelow)
	}
	for stream, trim := range to.trims {
		if below := min(uint64(trim.Before), s.next); trim.Before > from.trimOf(stream).Before && t.copied.mayHave(stream) {
			page.Floors, page.ThinnedBelow = append(page.Floors, &api.BackupPart_Floor{Name: stream, Offset: below}), max(page.ThinnedBelow, below)
			t.groups.NoteRemoved(page, stream, below)
		}
	}
	for _, f := range to.floors {
		floor := &api.BackupPart_Floor{Name: f.Prefix, IsPrefix: true, Offset: uint64(s.voided.Of([]byte(f.Prefix)))}
		if t.trims(f.Prefix) { // What has only aged out was retained when the backup began, and stays.
			floor.Offset = max(floor.Offset, min(uint64(f.Offset), s.next))
		}
		if record.Offset(floor.Offset) > from.floors.Of([]byte(f.Prefix)) {
			page.ThinnedBelow = max(page.ThinnedBelow, floor.Offset)
			t.groups.noteRemovedUnder(page, f.Prefix, floor.Offset)
		}
		page.NamespaceFloors = append(page.NamespaceFloors, floor)
	}
	s.voided, _ = splitFloors(page.NamespaceFloors)
	s.voidBelow = max(s.voidBelow, page.ThinnedBelow)
	return page
}
