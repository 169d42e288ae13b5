package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/archive"
)

// FromArchive lists what an archive has of a cluster, up to the end of an era, or of the last if that is 0. Nothing here writes to the bucket.
func FromArchive(a *archive.Archive, cluster uint64, shards int, era shardmap.EraID) (*Remains, error) {
	r := &Remains{known: &shardmap.Map{Cluster: cluster, Shards: make([]*shardmap.Shard, shards)}, shards: make([]shardRemains, shards)}
	l, err := list(a, cluster, shards)
	if err != nil {
		return nil, err
	}
	if r.known.Eras, err = l.chooseEra(era); err != nil {
		return nil, err
	}
	archived := make([]archivedShard, shards)
	for id, folder := range l.folders {
		left := folder.Remains(r.known.Eras)
		left.Snapshot = cmp.Or(left.Snapshot, firstSnapshot())
		if version := left.Snapshot.ClusterVersion; version > api.NewestClusterVersion {
			return nil, fmt.Errorf("the archive is of cluster version %d, and this command knows only up to version %d: use the release that the nodes ran", version, api.NewestClusterVersion)
		}
		left.Snapshot.Shard = left.Snapshot.Shard.WithForgottenSkips(endOfObjects(left))
		archived[id], r.known.Shards[id] = archivedShard{left, a, history.ArchivedShard{Cluster: cluster, Shard: record.ShardID(id)}, r.known}, left.Snapshot.Shard
	}
	newest := slices.MaxFunc(archived, func(a, b archivedShard) int { return cmp.Compare(a.Snapshot.MapVersion, b.Snapshot.MapVersion) }).Snapshot
	if len(newest.Ends) != shards {
		return nil, errNoSnapshot
	}
	r.known.Histories, r.namespaces, r.unconfirmed = newest.Histories, newest.Namespaces, newest.Unconfirmed
	r.halfRestored = newest.HalfRestored
	voided, err := a.Voided(cluster)
	if err != nil {
		return nil, err
	}
	for id := range r.shards {
		s := &r.shards[id]
		if *s, err = archived[id].remains(newest.Ends[id]); err != nil {
			return nil, fmt.Errorf("shard %d: %w", id, err)
		}
		// A later era may be that of disks from before the finish, which take writes before each shard has a snapshot.
		snapshot := archived[id].Snapshot
		isOfLastEra := snapshot.Eras.Present() == r.Era()
		s.openEnded = snapshot.Final == 0 || voided[snapshot.Final] > 0 || !isOfLastEra
		if s.openEnded {
			r.Backlog.add(archived[id], s.end)
		}
		if err := l.folders[id].CheckSnapshot(r.known.Eras, l.begunBy(record.ShardID(id))); err != nil {
			// Without its newest snapshot, nothing says that this is all of the shard. So a loss follows all that is known.
			s.end = max(s.end, r.known.Shards[id].Horizon, r.known.Shards[id].Lost.End())
			s.end = r.known.Shards[id].PastVoid(s.end) + 1
			s.openEnded = false // That loss is the last.
			r.Unread = append(r.Unread, fmt.Errorf("shard %d: %w", id, err))
		}
	}
	return r, nil
}

// piecesOf takes each offset from the newest pack that has it, since an older one may have events that were purged.
// If that pack is damaged, the older ones serve, and the snapshot's trims and floors keep those events out.
func piecesOf(a *archive.Archive, of history.ArchivedShard, packs []shardmap.Object, next record.Offset) (pieces []piece) {
	slices.SortStableFunc(packs, func(a, b shardmap.Object) int { return cmp.Compare(a.Range.From, b.Range.From) })
	all, open := packs, []shardmap.Object(nil)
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
		span := record.Range{From: next, To: o.Range.To}
		pieces = append(pieces, piece{span, func(take func(batch) error) error {
			entries, void, err := a.Entries(of, o)
			if _, damaged := errors.AsType[*history.ArchiveDamage](err); damaged {
				others := slices.DeleteFunc(slices.Clone(all), func(other shardmap.Object) bool { return other == o || !(record.Ranges{span}).Overlaps(other.Range) })
				return readInstead(piecesOf(a, of, others, span.From), span, take)
			} else if err != nil {
				return err
			}
			return take(batch{entries, void})
		}})
		next = o.Range.To
	}
	return pieces
}

// readInstead gives all that some pieces have of a range, and then fails with errGone if they lack any of it.
func readInstead(pieces []piece, span record.Range, take func(batch) error) error {
	var found record.Ranges
	for _, p := range pieces {
		part := record.Ranges{p.Within(span)}
		err := p.read(func(b batch) error {
			b.entries = slices.DeleteFunc(slices.Clone(b.entries), func(e record.Entry) bool { return !part.Has(e.Offset) })
			return take(b)
		})
		if err == nil {
			found = found.Add(p.Range)
		} else if !errors.Is(err, errGone) {
			return err
		}
	}
	if len(found.Gaps(span)) > 0 {
		return errGone
	}
	return nil
}
