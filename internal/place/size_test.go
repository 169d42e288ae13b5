package place

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

func TestACursorOfThousandsOfShardsCanBeSavedAfterALeap(t *testing.T) {
	if knownbug.Expect(t, "cursor-of-many-shards-outgrows-its-limit", `after a leap, the cursor has \d+ bytes`) {
		return
	}
	landing := shardmap.FloorAbove(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).Unix(), 0)
	for when, next := range map[string]uint64{"before": 100_000_000, "after": uint64(landing)} {
		cursor := Place{Cluster: 1, Next: slices.Repeat([]uint64{next}, 8192)}.String()
		if len(cursor) > api.MaxInstanceBytes {
			t.Errorf("%s a leap, the cursor has %d bytes", when, len(cursor))
		}
	}
}
