package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim"
)

// `recover --above` raises the floor in this way in each shard that stayed in service.
func TestAHeadIsRememberedAcrossSkippedOffsets(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second, PackRecords: 3})
	s.save("begun", "finished")
	s.raiseFloor()
	s.until(func() bool { return s.Map().IsAbove(floor) })
	later := s.client.Append("other", "later").Must().Response.Offset
	s.until(func() bool { return uint64(s.Map().Shards[0].Horizon) > later })
	s.untilPurged(orders, 2)
	s.replaceEveryDisk()

	s.expectError(s.client.AppendIf(orders, 0, "begun again"), clientcore.ErrConflict)
	s.client.AppendIf(orders, 2, "goes on").Must()
}
