package salvage

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/archive"
)

// FromArchive lists what an archive has of a cluster, up to the end of an era, or of the last if that is 0. Nothing here writes to the bucket.
func FromArchive(a *archive.Archive, cluster uint64, shards int, era shardmap.EraID) (*Remains, error) {
	r := &Remains{known: &shardmap.Map{Cluster: cluster, Shards: make([]*shardmap.Shard, shards)}, shards: make([]shardRemains, shards)}
	folders, err := listFolders(a, cluster, shards)
	if err != nil {
		return nil, err
	}
	if r.known.Eras, err = chooseEra(folders, era); err != nil {
		return nil, err
	}
	begun, err := a.Begun(cluster, r.known.Eras)
	if err != nil {
		return nil, err
	}
	snapshots := make([]*archive.Snapshot, shards)
	for id, folder := range folders {
		of, left := history.ArchivedShard{Cluster: cluster, Shard: record.ShardID(id)}, folder.Remains(r.known.Eras)
		s := left.Snapshot
		if s == nil {
			s = &archive.Snapshot{Snapshot: history.Snapshot{Shard: new(shardmap.Shard)}}
		}
		snapshots[id], r.known.Shards[id] = s, s.Shard
		r.shards[id] = shardRemains{floors: s.Floors, saved: s.State, pieces: piecesOf(a, of, left.Packs, s.Shard.Horizon), unsureFrom: shardmap.NoEnd}
		for _, index := range left.Indexes { // These show if the newest packs are missing.
			r.shards[id].end = max(r.shards[id].end, index.Range.To)
		}
	}
	newest := slices.MaxFunc(snapshots, func(a, b *archive.Snapshot) int { return cmp.Compare(a.MapVersion, b.MapVersion) })
	if len(newest.Ends) != shards {
		return nil, errNoSnapshot
	}
	r.known.Histories, r.namespaces = newest.Histories, newest.Namespaces
	for id := range r.shards {
		s := &r.shards[id]
		if s.end = max(s.end, newest.Ends[id]); len(s.pieces) > 0 {
			s.end = max(s.end, s.pieces[len(s.pieces)-1].To)
		}
		if snapshots[id].Ends == nil && (len(s.pieces) > 0 || begun[record.ShardID(id)]) {
			s.end++ // Without a snapshot, nothing says that the packs have all its state.
		}
	}
	return r, nil
}

func listFolders(a *archive.Archive, cluster uint64, shards int) ([]archive.Folder, error) {
	const listingsAtOnce = 16
	var listing errgroup.Group
	listing.SetLimit(listingsAtOnce)
	folders := make([]archive.Folder, shards)
	for id := range folders {
		listing.Go(func() (err error) {
			folders[id], err = a.Folder(history.ArchivedShard{Cluster: cluster, Shard: record.ShardID(id)})
			return err
		})
	}
	return folders, listing.Wait()
}

// piecesOf takes each offset from the newest pack that has it, since an older one may have events that were purged.
func piecesOf(a *archive.Archive, of history.ArchivedShard, packs []shardmap.Object, next record.Offset) (pieces []piece) {
	slices.SortStableFunc(packs, func(a, b shardmap.Object) int { return cmp.Compare(a.Range.From, b.Range.From) })
	var open []shardmap.Object
	for len(packs) > 0 || len(open) > 0 {
		if len(open) == 0 {
			next = max(next, packs[0].Range.From)
		}
		for ; len(packs) > 0 && packs[0].Range.From <= next; packs = packs[1:] {
			open = append(open, packs[0])
		}
		if open = slices.DeleteFunc(open, func(o shardmap.Object) bool { return o.Range.To <= next }); len(open) == 0 {
			continue
		}
		o := slices.MaxFunc(open, func(a, b shardmap.Object) int { return cmp.Compare(a.Change, b.Change) })
		pieces = append(pieces, piece{record.Range{From: next, To: o.Range.To}, func(take func([]record.Entry) error) error {
			entries, err := a.Entries(of, o)
			if _, damaged := errors.AsType[*history.ArchiveDamage](err); damaged {
				return errGone
			} else if err != nil {
				return err
			}
			return take(entries)
		}})
		next = o.Range.To
	}
	return pieces
}
