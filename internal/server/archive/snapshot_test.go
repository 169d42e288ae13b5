package archive

import (
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

func TestTheSnapshotsThatARestoreMayNeedAreKept(t *testing.T) {
	const packsEnd = 50
	for name, c := range map[string]struct{ all, kept []record.Offset }{
		"the packs reach all":       {[]record.Offset{50, 50, 50, 20}, []record.Offset{50, 50}},
		"the newest are ahead":      {[]record.Offset{70, 60, 40, 20}, []record.Offset{70, 60, 40}},
		"an older one has the most": {[]record.Offset{40, 40, 50, 20}, []record.Offset{40, 40, 50}},
	} {
		var line []shardmap.Object
		for i, next := range c.all {
			line = append(line, shardmap.Object{Change: uint64(len(c.all) - i), Range: record.Range{To: next}})
		}
		var kept []record.Offset
		for _, o := range line {
			if needsSnapshot(line, o, packsEnd) {
				kept = append(kept, o.Range.To)
			}
		}
		if !slices.Equal(kept, c.kept) {
			t.Errorf("%s: kept %v, want %v", name, kept, c.kept)
		}
	}
}
