package archive

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/codec"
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
}

// A Folder is the listing of a shard's objects, which may be those of several copies of a cluster.
type Folder struct {
	// Snapshots has each era's newest that is sound.
	Snapshots      map[shardmap.EraID]*Snapshot
	packs, indexes []shardmap.Object
}

// Folder lists a shard's.
func (a *Archive) Folder(of history.ArchivedShard) (Folder, error) {
	sizes, err := a.bucket.List(folderOf(of))
	if err != nil {
		return Folder{}, err
	}
	f := Folder{map[shardmap.EraID]*Snapshot{}, newestFirst(sizes, packKind), newestFirst(sizes, indexKind)}
	for _, o := range newestFirst(sizes, snapshotKind) {
		if f.Snapshots[o.Era] != nil {
			continue
		}
		s := new(Snapshot)
		contents, err := download(a.bucket, nameOf(of, o, snapshotKind), o)
		if err != nil && !isDamage(err) {
			return f, err
		}
		if err == nil && xxhash.Sum64(contents) == o.Digest && codec.Decode(contents, s) == nil && s.Shard != nil && len(s.Eras.Line) > 0 {
			f.Snapshots[o.Era] = s
		}
	}
	return f, nil
}

// Remains returns what a line of eras has left.
func (f Folder) Remains(eras shardmap.Eras) (r Remains) {
	var of history.ArchivedShard
	if r.Snapshot = f.lastSnapshot(eras); r.Snapshot != nil {
		of.Archive = r.Snapshot.Shard.Archive
	}
	foreign := func(o shardmap.Object) bool { return isForeign(of, o) }
	r.Packs, r.Indexes = slices.DeleteFunc(inLine(eras, f.packs), foreign), slices.DeleteFunc(inLine(eras, f.indexes), foreign)
	return r
}

func (f Folder) lastSnapshot(eras shardmap.Eras) *Snapshot {
	for _, era := range slices.Backward(eras.Line) {
		if s := f.Snapshots[era.ID]; s != nil {
			return s
		}
	}
	return nil
}

// WentOn reports whether some cluster finished a change in an era after a line had left it.
// The packs of one change show nothing, since it may have been under way when every node stopped.
func (f Folder) WentOn(era shardmap.EraID, line shardmap.Eras) bool {
	left := f.lastSnapshot(line)
	if left == nil {
		return false
	}
	changes := map[uint64]bool{}
	if s := f.Snapshots[era]; s != nil {
		changes[s.Shard.Archive.NextChange] = true
	}
	for _, o := range f.packs {
		if o.Era == era {
			changes[o.Change] = true
		}
	}
	maps.DeleteFunc(changes, func(change uint64, _ bool) bool { return !left.Shard.Archive.Foreign.Has(record.Offset(change)) })
	return len(changes) > 1
}

// Entries returns all the records of one of those packs. It fails with a history.ArchiveDamage if it never can.
func (a *Archive) Entries(of history.ArchivedShard, o shardmap.Object) ([]record.Entry, error) {
	p, err := a.downloadPack(of, o)
	if err != nil {
		return nil, blame(err, of, shardmap.Volume{}, o, packKind)
	}
	return p.opened.Entries()
}
