package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

func TestADiskWithoutItsIdentityGivesBackTheLastCheckpoint(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint("node ", i), func(t *testing.T) {
			s := begin(t, sim.Config{Retention: 5 * time.Second})
			s.client.Register(billing, "old", time.Hour).Must()
			s.untilTrimmed()
			s.WaiveLost()
			holder := s.Nodes[i]
			for _, n := range s.Nodes {
				n.Crash()
			}
			intact := holder.Disk.Clone()
			for _, n := range s.Nodes {
				n.Disk.DamageCheckpoint(0)
				n.Start()
			}
			s.untilSaid("shard 0", "accept-loss")

			holder.Crash()
			holder.Disk.RegainCheckpoint(intact, 0)
			holder.Disk.LoseIdentity()
			holder.Start()
			s.Settle()
			s.expectList(s.client.Discover(billing), "old")
		})
	}
}

func (s *story) loseEveryCheckpointOfOldEpochs() {
	s.Settle()
	s.untilEpochsForgotten()
	for _, n := range s.Nodes {
		n.Crash()
		n.Disk.DamageCheckpoint(0)
	}
	for _, n := range s.Nodes {
		n.Start()
	}
}

func TestThreeLogsAreEnoughToReadForgottenEpochs(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Register(billing, "old", time.Hour).Must()
	deposed := s.Writer(0)
	events := s.strandAndCrash()
	deposed.Start()
	for _, epochs := range []int{150, 8} {
		events = append(events, s.closeEpochs(epochs)...)
		s.loseEveryCheckpointOfOldEpochs()
		s.end(events...)
		s.expectList(s.client.Discover(billing), "old")
	}
}

func TestEventsFromBeforeAPurgeOutlastEveryCheckpoint(t *testing.T) { loseCheckpointsAfterAPurge(t, 1) }

func TestEventsFromBeforeAPurgeOutlastEveryCheckpointTwice(t *testing.T) {
	loseCheckpointsAfterAPurge(t, 2)
}

func loseCheckpointsAfterAPurge(t *testing.T, times int) {
	s := begin(t, sim.Config{})
	s.save("kept")
	for i := range times {
		other := fmt.Sprint("other/", i)
		s.client.Append(other, "deleted").Must()
		s.client.Delete(other, nil).Must()
		s.untilPurged(other, s.Log(0)[len(s.Log(0))-1].Offset)
		s.closeEpochs(8)
		s.WaiveLost()
		s.loseEveryCheckpointOfOldEpochs()
		s.untilSaid("every copy", "accept-loss")
		s.acceptLoss()
		s.Settle()
	}
	expectKept := func() {
		entries, _ := s.readPastLosses(orders, true)
		s.expect(slices.Contains(payloads(entries), "kept"), "the event that three logs have is gone")
	}
	expectKept()
	s.closeEpochs(8)
	s.loseEveryCheckpointOfOldEpochs() // Nothing more was purged, so nothing more has to be accepted.
	s.Settle()
	expectKept()
}

// They are members before the rebuilt epoch has ended, when the map has yet to say where the histories part.
func TestDisksThatAreAddedAgainBringNoStateFromBeyondTheFork(t *testing.T) {
	s := begin(t, sim.Config{})
	a, b, survivor := s.cast()
	s.client.Register(billing, "before", time.Hour).Must()
	s.Run(time.Second)
	s.Isolate(survivor) // The others go on in the same epoch.
	s.client.Register(billing, "beyond", time.Hour).Must()
	s.Run(2 * timing.CheckpointAfter)

	s.WaiveLost()
	a.Crash()
	b.Crash()
	s.Heal()
	s.recover(a, b)
	s.Drop(func(m sim.Message) bool { return len(m.Sealed) > 0 })
	for _, n := range []*sim.Node{a, b} {
		n.Disk.LoseIdentity()
		n.Start()
	}
	s.until(func() bool { return a.Map() != nil && a.Map().Has(a.ID()) && b.Map() != nil && b.Map().Has(b.ID()) })
	s.Run(2 * time.Second)
	s.Heal()
	s.Settle()
	s.expectList(s.NewClient().Discover(billing), "before")
}
