package archive

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A Snapshot is stored as CBOR. Its object's name has the map's version in place of a change, and the offsets that its state covers.
type Snapshot struct {
	history.Snapshot
	State shardlog.SavedState `cbor:"20,keyasint"`
}

const (
	// clustersFolder has an empty object for each node that has saved a snapshot, named CLUSTER-SHARDS-NODE.
	clustersFolder = "clusters/"
	// snapshotsKept leaves a shard one to spare, in case the newest is damaged.
	snapshotsKept = 2
)

// SaveSnapshot implements history.Archive.
func (a *Archive) SaveSnapshot(of history.ArchivedShard, s history.Snapshot, checkpoint []byte) error {
	state := shardlog.ReadCheckpoint(checkpoint, s.Shard)
	state.Sections = slices.DeleteFunc(state.Sections, func(s shardlog.Section) bool { return s.Name == registry.Definition.Name })
	contents := codec.Append(nil, Snapshot{s, state})
	o := shardmap.Object{Change: s.MapVersion, By: of.Node, Range: record.Range{To: state.Next}, Digest: xxhash.Sum64(contents), Size: int64(len(contents))}
	if err := a.bucket.Put(nameOf(of, o, snapshotKind), contents); err != nil {
		return err
	}
	if err := a.bucket.Put(fmt.Sprintf("%s%d-%x", begunFolder(of.Cluster), of.Shard, of.Node), nil); err != nil {
		return err
	}
	if shards, err := a.Clusters(); err != nil || shards[of.Cluster] > 0 {
		return err
	}
	return a.bucket.Put(fmt.Sprintf("%s%016x-%d-%x", clustersFolder, of.Cluster, len(s.Ends), of.Node), nil)
}

// begunFolder has an empty object, named SHARD-NODE, for each shard that a node has saved a snapshot of.
// It is outside the shards' folders, so that a restore can tell one that is lost from one that never was.
func begunFolder(cluster uint64) string { return fmt.Sprintf("%016x/shards/", cluster) }

// Begun returns the shards of a cluster that have had a snapshot. No shard uploads a pack before that.
func (a *Archive) Begun(cluster uint64) (map[record.ShardID]bool, error) {
	names, err := a.bucket.List(begunFolder(cluster))
	begun := map[record.ShardID]bool{}
	for name := range names {
		var id record.ShardID
		if _, err := fmt.Sscanf(name, "%d-", &id); err == nil {
			begun[id] = true
		}
	}
	return begun, err
}

// Clusters returns the number of shards of each cluster in the bucket, by its id.
func (a *Archive) Clusters() (map[uint64]int, error) {
	names, err := a.bucket.List(clustersFolder)
	clusters := map[uint64]int{}
	for name := range names {
		var id uint64
		var shards int
		if _, err := fmt.Sscanf(name, "%x-%d-", &id, &shards); err == nil {
			clusters[id] = shards
		}
	}
	return clusters, err
}

// newestFirst returns the objects of one kind in a listing.
func newestFirst(sizes map[string]int64, want kind) (objects []shardmap.Object) {
	for _, base := range slices.Sorted(maps.Keys(sizes)) {
		if o, k, ok := parseName(base); ok && k == want {
			objects = append(objects, o)
		}
	}
	slices.SortStableFunc(objects, func(a, b shardmap.Object) int {
		return cmp.Or(cmp.Compare(b.Change, a.Change), cmp.Compare(b.Range.To, a.Range.To))
	})
	return objects
}

// Remains is what the bucket has of a shard whose map is lost.
type Remains struct {
	// Snapshot is the newest that is sound, or nil.
	Snapshot *Snapshot
	// Packs and Indexes are those of its history, the newest first. They may overlap.
	Packs, Indexes []shardmap.Object
}

// Remains lists a shard's folder.
func (a *Archive) Remains(of history.ArchivedShard) (r Remains, _ error) {
	sizes, err := a.bucket.List(folderOf(of))
	if err != nil {
		return r, err
	}
	for _, o := range newestFirst(sizes, snapshotKind) {
		s := new(Snapshot)
		contents, err := download(a.bucket, nameOf(of, o, snapshotKind), o)
		if err != nil && !isDamage(err) {
			return r, err
		}
		if err == nil && xxhash.Sum64(contents) == o.Digest && codec.Decode(contents, s) == nil && s.Shard != nil {
			r.Snapshot, of.Archive = s, s.Shard.Archive
			break
		}
	}
	foreign := func(o shardmap.Object) bool { return isForeign(of, o) }
	r.Packs, r.Indexes = slices.DeleteFunc(newestFirst(sizes, packKind), foreign), slices.DeleteFunc(newestFirst(sizes, indexKind), foreign)
	return r, nil
}

// Entries returns all the records of one of those packs. It fails with a history.ArchiveDamage if it never can.
func (a *Archive) Entries(of history.ArchivedShard, o shardmap.Object) ([]record.Entry, error) {
	p, err := a.downloadPack(of, o)
	if err != nil {
		return nil, blame(err, of, shardmap.Volume{}, o, packKind)
	}
	return p.opened.Entries()
}
