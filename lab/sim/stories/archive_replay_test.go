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
