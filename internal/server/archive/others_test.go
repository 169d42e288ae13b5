package archive

import (
	"testing"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

func TestAnEarlierErasSnapshotIsDiscardedOnlyOnceThePacksReachALaterOne(t *testing.T) {
	eras := shardmap.Eras{Line: []shardmap.Era{{ID: 1}, {ID: 3}}}
	snapshot := &Snapshot{Snapshot: history.Snapshot{Shard: new(shardmap.Shard)}}
	old, present := shardmap.Object{Era: 1, Range: record.Range{To: 5}}, shardmap.Object{Era: 3, Range: record.Range{To: 10}}
	for end, may := range map[record.Offset]bool{9: false, 10: true} {
		f := Folder{
			Snapshots: map[shardmap.EraID]*Snapshot{1: snapshot, 3: snapshot},
			sizes:     map[string]int64{baseName(old, snapshotKind): 0, baseName(present, snapshotKind): 0},
			packs:     []shardmap.Object{{Era: 1, Range: record.Range{To: end}}},
		}
		if err := new(Archive).AddLeftovers(new(Leftovers), history.ArchivedShard{Eras: eras}, f, 1); (err == nil) != may {
			t.Errorf("with packs up to %d, a discard gave %v", end, err)
		}
	}
}
