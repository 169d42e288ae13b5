package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/lab/sim"
)

// The archive gives records whose epochs the map has forgotten.
func TestAReplicaThatGetsNoCheckpointOutlivesForgottenEpochsFromTheArchive(t *testing.T) {
	withheld := false
	s := begin(t, sim.Config{PackRecords: 2, ArchiveAfter: time.Second, Local: time.Second, Tamper: func(e *peer.Envelope) *peer.Envelope {
		if !withheld {
			return e
		}
		without := *e
		without.Fetched = slices.Clone(e.Fetched)
		for i := range without.Fetched {
			without.Fetched[i].Checkpoint = nil
		}
		return &without
	}})
	events := s.closeEpochs(8)
	s.untilEpochsForgotten()
	s.untilEvicted()
	withheld = true
	_, wiped, _ := s.cast()
	wiped.Wipe()
	wiped.Start()
	s.Run(time.Minute)
	withheld = false
	s.end(events...)
}

func TestEvictedEventsFromBeforeAPurgeOutlastEveryCheckpoint(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	var events []string
	for range 3 {
		s.client.Append("other", "to be purged").Must()
		events = append(events, s.closeEpochs(3)...)
	}
	s.client.Delete("other", nil).Must()
	events = slices.Concat(events, s.archiveMany(3), s.closeEpochs(8))
	s.untilEvicted()
	s.until(func() bool { return !s.bucketHas("to be purged") })
	s.WaiveLost()
	s.loseEveryCheckpointOfOldEpochs()
	s.acceptUntilServed()
	s.restartEach()
	entries, _ := s.readPastLosses(orders, true)
	s.expectList(payloads(entries), events...)
	s.AwaitCleanStatus()
}
