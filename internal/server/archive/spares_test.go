package archive

import (
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

func TestALostIndexIsMadeFromTheFullestPacks(t *testing.T) {
	span := record.Range{To: 10}
	purged, whole := shardmap.Object{Range: span, Change: 3, Size: 109}, shardmap.Object{Range: span, Size: 263}
	var of history.ArchivedShard
	of.NextChange, of.Eras.Line = 4, []shardmap.Era{{}}
	got := Folder{packs: []shardmap.Object{purged, whole}}.sparesFor(of, shardmap.Volume{}, nil)
	if !slices.Equal(got, []shardmap.Object{whole, purged}) {
		t.Errorf("the packs are tried in the order %v", got)
	}
}
