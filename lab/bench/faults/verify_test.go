package faults

import (
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

func TestCopiesAreCountedInEpochsThatTheStatusLeavesOut(t *testing.T) {
	// Each case gives the epochs that the disks have at one offset. Epoch 9 begins at offset 1.
	for name, test := range map[string]struct {
		offset record.Offset
		epochs []record.Epoch
		short  bool
	}{
		"three copies":                  {0, []record.Epoch{5, 5, 5}, false},
		"three, among strays":           {0, []record.Epoch{4, 5, 5, 4, 5}, false},
		"two, and a stray":              {0, []record.Epoch{4, 5, 5}, true},
		"one, and three strays":         {0, []record.Epoch{4, 4, 5, 4}, true},
		"three in the listed epoch":     {1, []record.Epoch{9, 9, 9}, false},
		"only strays in the listed one": {1, []record.Epoch{5, 5, 5}, true},
	} {
		c := &census{
			ShardStatus: &api.ShardStatus{Segments: []*api.SegmentStatus{{Epoch: 9, Start: 1}}},
			offsets:     record.Ranges{{From: test.offset, To: test.offset + 1}}, records: make([]tally, 1),
		}
		for disk, epoch := range test.epochs {
			c.count(1<<disk, record.Entry{Offset: test.offset, Epoch: epoch})
		}
		var copies Copies
		c.report(&copies)
		if (copies.Short > 0) != test.short {
			t.Errorf("%s: got %+v", name, copies)
		}
	}
}
