package archive

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/fences"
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

// tripwire is a section that no release can decode. Those up to 0.5.0 check no snapshot's version, and 0.4.0 would
// restore one without its timers. From api.ClusterVersion5 on, each snapshot has it, so that they fail instead.
var tripwire = shardlog.Section{Name: fences.Definition.Name, Data: codec.Append(nil, "use the command of a later release")}

func isTripwire(s shardlog.Section) bool {
	return s.Name == tripwire.Name && bytes.Equal(s.Data, tripwire.Data)
}

// snapshotsKept leaves a shard one to spare, in case the newest is damaged.
const snapshotsKept = 2

// needsSnapshot reports whether a restore may need one of a line's, which are the newest first, while the packs go up to end.
func needsSnapshot(line []shardmap.Object, o shardmap.Object, end record.Offset) bool {
	i := slices.Index(line, o)
	if i < snapshotsKept {
		return true
	}
	// Nodes' checkpoints differ, and an upload relies on that of its own node.
	furthest := o.Era == line[0].Era && !slices.ContainsFunc(line[:i], func(newer shardmap.Object) bool { return newer.Range.To >= o.Range.To })
	return furthest || !slices.ContainsFunc(line[:i], func(newer shardmap.Object) bool { return newer.Range.To <= end })
}

// SaveSnapshot implements history.Archive.
func (a *Archive) SaveSnapshot(of history.ArchivedShard, s history.Snapshot, checkpoint []byte) (record.Offset, error) {
	state := shardlog.ReadCheckpoint(checkpoint, s.Shard)
	if state.Next < s.Shard.WholeFrom() {
		return 0, history.ErrNoState
	}
	state.Sections = slices.DeleteFunc(state.Sections, func(s shardlog.Section) bool { return s.Name == registry.Definition.Name })
	if s.ClusterVersion >= api.ClusterVersion5 {
		state.Sections = append(state.Sections, tripwire)
	}
	contents := codec.Append(nil, Snapshot{s, state})
	o := newObject(of, record.Range{To: state.Next}, xxhash.Sum64(contents), len(contents))
	o.Change = s.MapVersion
	if err := a.bucket.Put(nameOf(of, o, snapshotKind), contents); err != nil {
		return 0, err
	}
	if _, err := a.downloadSnapshot(of, o); err != nil {
		return 0, fmt.Errorf("reading back %s: %w", nameOf(of, o, snapshotKind), err)
	}
	return state.Next, a.bucket.Put(fmt.Sprintf("%s%d-%x-%x", begunFolder(of.Cluster), of.Shard, o.Era, of.Node), nil)
}

func (a *Archive) downloadSnapshot(of history.ArchivedShard, o shardmap.Object) (*Snapshot, error) {
	contents, err := download(a.bucket, nameOf(of, o, snapshotKind), o)
	if err != nil {
		return nil, err
	}
	s := new(Snapshot)
	if xxhash.Sum64(contents) != o.Digest || codec.Decode(contents, s) != nil || s.Shard == nil || len(s.Eras.Line) == 0 {
		return nil, errOtherContents
	}
	s.State.Sections = slices.DeleteFunc(s.State.Sections, isTripwire)
	return s, nil
}

// begunFolder has an empty object, named SHARD-ERA-NODE, for each shard that a node has saved a snapshot of.
// It is outside the shards' folders, so that a restore can tell one that is lost from one that never was.
func begunFolder(cluster uint64) string { return fmt.Sprintf("%016x/shards/", cluster) }

// A Beginning says that a shard has had a snapshot in an era. No shard uploads a pack before that.
type Beginning struct {
	Name  string
	Shard record.ShardID
	Era   shardmap.EraID
}

// Begun returns those of a cluster.
func (a *Archive) Begun(cluster uint64) (begun []Beginning, _ error) {
	names, err := a.bucket.List(begunFolder(cluster))
	for _, name := range slices.Sorted(maps.Keys(names)) {
		b := Beginning{Name: begunFolder(cluster) + name}
		if _, err := fmt.Sscanf(name, "%d-%x-", &b.Shard, &b.Era); err == nil {
			begun = append(begun, b)
		}
	}
	return begun, err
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

// inLine returns the objects of a line of eras, those of the latest era first, and otherwise in their order.
func inLine(eras shardmap.Eras, objects []shardmap.Object) (own []shardmap.Object) {
	for _, era := range slices.Backward(eras.Line) {
		for _, o := range objects {
			if o.Era == era.ID {
				own = append(own, o)
			}
		}
	}
	return own
}
