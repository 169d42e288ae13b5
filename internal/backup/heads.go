package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A stream whose first events are gone keeps its head, and a read says that its start may be trimmed. So a backup
// names those streams, and the namespaces whose floors have risen. Before any event, a restore removes something of each in the
// same way: in such a namespace by raising the floor past a head that no reader gets, and elsewhere by a trim that is itself the head.
// A deleted stream gets no head.

// Removed has, for each stream, the last record that is known to be gone or to be its deletion.
type Removed map[string]*api.BackupPart_Floor

// Add takes some, in any order.
func (r Removed) Add(floors ...*api.BackupPart_Floor) {
	for _, f := range floors {
		if old := r[f.Name]; old == nil || f.Offset > old.Offset {
			r[f.Name] = f
		}
	}
}

// List returns them in order of name.
func (r Removed) List() (floors []*api.BackupPart_Floor) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		floors = append(floors, r[name])
	}
	return floors
}

// Risen returns the floors that are above 0, for a page's Removed.
func Risen(floors record.Floors) (risen []*api.BackupPart_Floor) {
	for _, f := range floors {
		if f.Offset > 0 {
			risen = append(risen, &api.BackupPart_Floor{Name: f.Prefix, IsPrefix: true, Offset: uint64(f.Offset)})
		}
	}
	return risen
}

// TrimPages names the streams that have trims, since a trim may have no removed record to show for it, as a restored
// deletion has none. Each counts as deleted at offset 0, so it has no head unless such a record gives it one.
func TrimPages(trims map[string]record.Trim) (pages []*api.BackupPart_Page) {
	const streamsPerPage = 2048
	for some := range slices.Chunk(slices.Sorted(maps.Keys(trims)), streamsPerPage) {
		page := new(api.BackupPart_Page)
		for _, stream := range some {
			page.Removed = append(page.Removed, &api.BackupPart_Floor{Name: stream, Deleted: true})
		}
		pages = append(pages, page)
	}
	return pages
}

// copyHeads sends what the pages of events have not: all from below the horizon, and what has been removed since it was copied.
func (t *taking) copyHeads(ctx context.Context, s *takingShard) error {
	for from, to := uint64(0), min(max(s.horizon, s.voidBelow), s.moment.end); from < to; {
		var next uint64
		floors, err := outwaitStall(func() (floors []*api.BackupPart_Floor, err error) {
			floors, next, err = t.client.ListRemoved(ctx, s.id, from, to)
			return floors, err
		})
		if err != nil {
			return err
		}
		removed := Removed{}
		removed.Add(slices.DeleteFunc(floors, func(f *api.BackupPart_Floor) bool { return s.moment.retains(f.Name, f.Offset-1) && !s.outdated })...)
		if err := t.sendPage(s, &api.BackupPart_Page{Removed: removed.List()}); err != nil {
			return err
		}
		from = next
	}
	for _, page := range TrimPages(s.moment.trims) {
		if err := t.sendPage(s, page); err != nil {
			return err
		}
	}
	return t.sendPage(s, &api.BackupPart_Page{Removed: Risen(s.moment.floors)})
}

// namespaceOf returns the prefix of the one that a name is in.
func namespaceOf(all []*api.Namespace, name string) string {
	if len(all) == 0 || all[0].Prefix != "" {
		return ""
	}
	return all[record.LongestPrefix([]byte(name), len(all), func(i int) string { return all[i].Prefix })].Prefix
}

func (r *restoring) homeOf(stream string) prefixInShard {
	return prefixInShard{namespaceOf(r.namespaces, stream), r.cluster.ShardOf(stream)}
}

// floorsToRaise returns those of the new shards that had risen in an old one, or whose streams' trims would not fit.
func (r *restoring) floorsToRaise(streams []string) map[prefixInShard]bool {
	raised, trimBytes := map[prefixInShard]bool{}, make([]int, r.cluster.Shards)
	for old := range r.contents.risen {
		for _, shard := range heirsOf(old.shard, int(r.contents.Shards), r.cluster.Shards) {
			raised[prefixInShard{namespaceOf(r.namespaces, old.prefix), shard}] = true
		}
	}
	for _, stream := range streams {
		if home := r.homeOf(stream); !raised[home] {
			if trimBytes[home.shard] += api.TrimBytes + len(stream); trimBytes[home.shard] > api.MaxShardTrimBytes {
				raised[home] = true
			}
		}
	}
	return raised
}

// restoreHeads returns where the events will begin in each new shard.
func (r *restoring) restoreHeads(ctx context.Context) (starts []uint64, err error) {
	const headsInFlight = 1024
	if len(r.contents.removed)+len(r.contents.risen) > 0 {
		if r.namespaces, err = r.client.Namespaces(ctx, ""); err != nil {
			return nil, err
		}
	}
	streams := slices.Sorted(maps.Keys(r.contents.removed))
	raised, starts := r.floorsToRaise(streams), slices.Repeat([]uint64{r.result.Floor}, r.cluster.Shards)
	var mu sync.Mutex
	writing, writes := errgroup.WithContext(ctx)
	writing.SetLimit(headsInFlight)
	for _, stream := range streams {
		writing.Go(func() (err error) {
			var ack client.Ack
			home := r.homeOf(stream)
			switch deleted := r.contents.removed[stream].Deleted; {
			case deleted && raised[home]:
			case raised[home]:
				ack, err = r.client.RestoreHead(writes, stream)
			default:
				ack, err = r.client.RestoreTrim(writes, stream, deleted)
			}
			mu.Lock()
			defer mu.Unlock()
			starts[home.shard] = max(starts[home.shard], ack.Offset+1)
			return err
		})
	}
	if err := writing.Wait(); err != nil {
		return nil, fmt.Errorf("restoring the streams' heads: %w", err)
	}
	var floors []*api.BackupPart_Page
	for home := range raised {
		floor := &api.BackupPart_Floor{Name: home.prefix, IsPrefix: true, Offset: starts[home.shard]}
		floors = append(floors, &api.BackupPart_Page{Shard: home.shard, NamespaceFloors: []*api.BackupPart_Floor{floor}})
	}
	const floorsPerCall = 1024
	for some := range slices.Chunk(floors, floorsPerCall) {
		if err := r.client.RestoreFloors(ctx, r.id, some); err != nil {
			return nil, fmt.Errorf("raising the floors: %w", err)
		}
	}
	return starts, nil
}
