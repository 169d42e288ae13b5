package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// recoverFrom goes on from one disk, by clocks that are all wrong by as much, and returns the offset of an event.
func (s *story) recoverFrom(survivor *sim.Node, ahead time.Duration) record.Offset {
	setClocks(ahead, s.Nodes...)
	replaceDisks(s.Others(survivor)...)
	s.untilSaid(noQuorum)
	to, recovery := s.Recovery()
	recovery.UnixSeconds += int64(ahead.Seconds())
	s.expect(s.repeat(to, recovery).Code == api.Code_OK, "the recovery was refused")
	s.client = s.NewClient()
	return record.Offset(s.client.Append(orders, fmt.Sprint(ahead)).Must().Response.Offset)
}

func TestASecondRecoveryGoesOnAboveWhatTheArchiveHasOfTheFirst(t *testing.T) {
	s := begin(t, archiving(0))
	s.archiveMany(1)
	s.WaivePromises()
	survivor := s.Writer(0)
	old := survivor.Disk.Clone()
	first := s.recoverFrom(survivor, 0)
	s.RunUntil(time.Minute, func() bool { return s.archived() > first })
	s.crashEveryNode()
	survivor.Disk = old
	survivor.Start()
	second := s.recoverFrom(survivor, -time.Hour)
	s.expect(second > first, "offset %d came after %d", second, first)
}

func TestABucketThatIsDownHoldsUpNoRecovery(t *testing.T) {
	s := begin(t, archiving(0))
	s.archiveMany(1)
	s.WaivePromises()
	s.Bucket.Down = true
	s.recoverFrom(s.Writer(0), 0)
}
