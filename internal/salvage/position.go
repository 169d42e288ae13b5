package salvage

import (
	"cmp"
	"errors"
	"slices"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/archive"
)

// A shard is restored as it was where its packs end. That takes a snapshot from no later than there, and every record
// between the two. If the archive has no such snapshot, the one that has come furthest serves, and what is lacking is a loss.

// An archivedShard is what one line of eras has left of a shard.
type archivedShard struct {
	archive.Remains
	archive *archive.Archive
	of      history.ArchivedShard
	known   *shardmap.Map
}

// firstSnapshot returns that of a shard before its first record.
func firstSnapshot() *archive.Snapshot {
	return &archive.Snapshot{Snapshot: history.Snapshot{Shard: new(shardmap.Shard)}}
}

// endOfObjects goes by the indexes too, which show if the newest packs are missing.
func endOfObjects(left archive.Remains) (end record.Offset) {
	for _, o := range slices.Concat(left.Packs, left.Indexes) {
		end = max(end, o.Range.To)
	}
	return end
}

// remains takes an offset up to which the shard is known to have been archived.
func (s archivedShard) remains(end record.Offset) (shardRemains, error) {
	info := s.Snapshot.Shard
	end = max(end, endOfObjects(s.Remains))
	position := info.PastVoid(max(end, info.Horizon))
	start, err := s.startFor(position)
	if err != nil {
		return shardRemains{}, err
	}
	left := shardRemains{floors: s.Snapshot.Floors, saved: start.State, pieces: s.piecesFrom(min(info.Base(), start.State.Next)), end: end, unsureFrom: shardmap.NoEnd}
	if s.Snapshot.State.Next > position {
		left.floors = start.Floors
	}
	if start.State.Next > position {
		left.unreached, left.end = record.Range{From: position, To: start.State.Next}, start.State.Next
	}
	return left, nil
}

func (s archivedShard) piecesFrom(next record.Offset) []piece {
	return piecesOf(s.archive, s.of, slices.Clone(s.Packs), next)
}

// startFor returns the snapshot from which to replay up to a position.
func (s archivedShard) startFor(position record.Offset) (*archive.Snapshot, error) {
	start, err := s.furthestUpTo(position)
	if err != nil || start.State.Next >= s.Snapshot.State.Next {
		return start, err
	}
	info, needed := s.Snapshot.Shard, record.Range{From: start.State.Next, To: position}
	for _, o := range s.Packs {
		if info.Purged > position && o.Change >= start.Shard.Archive.NextChange { // It may have obeyed a trim from beyond the position.
			needed.From = min(needed.From, max(o.Range.From, info.Horizon))
		}
	}
	if err = s.checkWhole(needed); errors.Is(err, errGone) {
		return s.Snapshot, nil
	}
	return start, err
}

// furthestUpTo returns the sound snapshot of this history whose state has come furthest, without passing a position.
func (s archivedShard) furthestUpTo(position record.Offset) (*archive.Snapshot, error) {
	newest := s.Snapshot.State.Next
	for _, o := range slices.SortedStableFunc(slices.Values(s.Snapshots), func(a, b shardmap.Object) int { return cmp.Compare(b.Range.To, a.Range.To) }) {
		if o.Range.To <= newest && newest <= position {
			return s.Snapshot, nil
		}
		if o.Range.To > position {
			continue
		}
		other, err := s.archive.SoundSnapshot(s.of, o)
		if err != nil || other != nil && s.wentThrough(other) {
			return other, err
		}
	}
	return firstSnapshot(), nil
}

// wentThrough reports whether the shard is sure to have had an older snapshot's state. A recovery may have
// given that up, or another history may have saved it in an era which this one had left.
func (s archivedShard) wentThrough(old *archive.Snapshot) bool {
	theirs := shardmap.Map{Histories: old.Histories}
	if _, diverges := s.known.Diverges(s.of.Shard, theirs.History(), old.State.Next); diverges {
		return false
	}
	return old.Eras.Present() == s.Snapshot.Eras.Present() || slices.ContainsFunc(s.Packs, func(o shardmap.Object) bool {
		return old.Eras.InLine(o.Era) && o.Range.To >= old.Shard.BeforeSkips(old.State.Next)
	})
}

// checkWhole fails with errGone unless the packs have every record of a range, as it was written.
func (s archivedShard) checkWhole(span record.Range) error {
	info := s.Snapshot.Shard
	next := shardmap.PastAll(span.From, info, info.Skipped)
	for _, p := range s.piecesFrom(next) {
		err := p.read(func(b batch) error {
			skipped := b.skipped(info).Union(info.Skipped)
			next = shardmap.PastAll(next, info, skipped)
			for _, e := range b.entries {
				if e.Offset == next && !history.IsRemoved(e) {
					next = shardmap.PastAll(next+1, info, skipped)
				}
			}
			return nil
		})
		if err != nil || next < p.To {
			return cmp.Or(err, errGone)
		}
	}
	if next < span.To {
		return errGone
	}
	return nil
}
