package archive

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Remains is what the bucket has of a shard whose map is lost.
type Remains struct {
	// Snapshot is the newest that is sound, or nil.
	Snapshot *Snapshot
	// Packs and Indexes are those of its history, the newest first. They may overlap.
	Packs, Indexes []shardmap.Object
	// Snapshots has all of them in that order, sound or not.
	Snapshots []shardmap.Object
}

// A Folder is the listing of a shard's objects, which may be those of several copies of a cluster.
type Folder struct {
	// Snapshots has each era's newest that is sound. unread names a newer one that is not.
	Snapshots      map[shardmap.EraID]*Snapshot
	unread         map[shardmap.EraID]string
	sizes          map[string]int64
	packs, indexes []shardmap.Object
}

// Folder lists a shard's. It reads no snapshot of the present era, if of has one, since the map is newer.
func (a *Archive) Folder(of history.ArchivedShard) (Folder, error) {
	sizes, err := a.bucket.List(folderOf(of))
	if err != nil {
		return Folder{}, err
	}
	f := Folder{map[shardmap.EraID]*Snapshot{}, map[shardmap.EraID]string{}, sizes, newestFirst(sizes, packKind), newestFirst(sizes, indexKind)}
	newest := map[shardmap.EraID]shardmap.Object{}
	for _, o := range newestFirst(sizes, snapshotKind) {
		if f.Snapshots[o.Era] != nil || o.Era == of.Eras.Present() {
			continue
		}
		first := cmp.Or(newest[o.Era], o)
		newest[o.Era] = first
		if s, err := a.downloadSnapshot(of, o); isDamage(err) {
			f.unread[o.Era] = nameOf(of, first, snapshotKind)
		} else if err != nil {
			return f, err
		} else if f.Snapshots[o.Era] = s; o.Change == first.Change && o.Range == first.Range {
			delete(f.unread, o.Era)
		}
	}
	return f, nil
}

// Eras returns those that have any object in the folder, in order.
func (f Folder) Eras() []shardmap.EraID {
	eras := slices.AppendSeq(slices.Collect(maps.Keys(f.Snapshots)), maps.Keys(f.unread))
	for _, o := range slices.Concat(f.packs, f.indexes) {
		eras = append(eras, o.Era)
	}
	slices.Sort(eras)
	return slices.Compact(eras)
}

// Remains returns what a line of eras has left.
func (f Folder) Remains(eras shardmap.Eras) (r Remains) {
	of := history.ArchivedShard{Eras: eras}
	if r.Snapshot = f.lastSnapshot(eras); r.Snapshot != nil {
		of.Archive = r.Snapshot.Shard.Archive
	}
	r.Packs, r.Indexes = ownOf(of, f.packs), ownOf(of, f.indexes)
	r.Snapshots = inLine(eras, newestFirst(f.sizes, snapshotKind))
	return r
}

// PacksOf returns those of the history that a map is of, the newest first.
func (f Folder) PacksOf(of history.ArchivedShard) []shardmap.Object { return ownOf(of, f.packs) }

func ownOf(of history.ArchivedShard, objects []shardmap.Object) []shardmap.Object {
	return slices.DeleteFunc(inLine(of.Eras, objects), func(o shardmap.Object) bool { return isForeign(of, o) })
}

// CheckSnapshot fails if a line has had a newer one than that of its Remains. begun has the eras in which the shard has saved any.
func (f Folder) CheckSnapshot(eras shardmap.Eras, begun []shardmap.EraID) error {
	begun = append(f.Eras(), begun...)
	for _, era := range slices.Backward(eras.Line) {
		switch {
		case f.unread[era.ID] != "":
			return fmt.Errorf("object %s can't be read", f.unread[era.ID])
		case f.Snapshots[era.ID] != nil:
			return nil
		case slices.Contains(begun, era.ID):
			return fmt.Errorf("the snapshots of era %016x are missing", era.ID)
		}
	}
	return nil
}

// MayFollow reports whether, by the numbers of their packs, an era may have begun after all of a line's uploads.
func (f Folder) MayFollow(era shardmap.EraID, line shardmap.Eras) bool {
	before := f.Remains(line).Packs
	return len(before) == 0 || !slices.ContainsFunc(f.packs, func(o shardmap.Object) bool {
		return o.Era == era && !shardmap.MayFollow(o.Change, before[0].Change)
	})
}

func (f Folder) lastSnapshot(eras shardmap.Eras) *Snapshot {
	for _, era := range slices.Backward(eras.Line) {
		if s := f.Snapshots[era.ID]; s != nil {
			return s
		}
	}
	return nil
}

// SoundSnapshot returns one of those in a Remains, or nil if it is damaged.
func (a *Archive) SoundSnapshot(of history.ArchivedShard, o shardmap.Object) (*Snapshot, error) {
	s, err := a.downloadSnapshot(of, o)
	if isDamage(err) {
		return nil, nil
	}
	return s, err
}

// Entries returns all the records of one of those packs, and the offsets of its range that were skipped or lost before
// the upload. It fails with a history.ArchiveDamage if it never can.
func (a *Archive) Entries(of history.ArchivedShard, o shardmap.Object) (_ []record.Entry, void record.Ranges, _ error) {
	p, err := a.downloadPack(of, o)
	if err != nil {
		return nil, nil, blame(err, of, shardmap.Volume{}, o, packKind)
	}
	var used record.Ranges
	for _, s := range p.opened.Stretches {
		used = used.Add(s.Range)
	}
	entries, err := p.opened.Entries()
	return entries, used.Gaps(o.Range), err
}
