package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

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
	snapshots := make([]*archive.Snapshot, shards)
	for id, folder := range l.folders {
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
		if err := l.folders[id].CheckSnapshot(r.known.Eras, l.begunBy(record.ShardID(id))); err != nil {
			// Without its newest snapshot, nothing says that this is all of the shard. So a loss follows all that is known.
			s.end = max(s.end, r.known.Shards[id].Horizon, r.known.Shards[id].Lost.End()) + 1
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
		pieces = append(pieces, piece{span, func(take func([]record.Entry) error) error {
			entries, err := a.Entries(of, o)
			if _, damaged := errors.AsType[*history.ArchiveDamage](err); damaged {
				others := slices.DeleteFunc(slices.Clone(all), func(other shardmap.Object) bool { return other == o || !(record.Ranges{span}).Overlaps(other.Range) })
				return readInstead(piecesOf(a, of, others, span.From), span, take)
			} else if err != nil {
				return err
			}
			return take(entries)
		}})
		next = o.Range.To
	}
	return pieces
}

// readInstead gives all that some pieces have of a range, and then fails with errGone if they lack any of it.
func readInstead(pieces []piece, span record.Range, take func([]record.Entry) error) error {
	var found record.Ranges
	for _, p := range pieces {
		part := record.Ranges{p.Within(span)}
		err := p.read(func(entries []record.Entry) error {
			return take(slices.DeleteFunc(slices.Clone(entries), func(e record.Entry) bool { return !part.Has(e.Offset) }))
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
