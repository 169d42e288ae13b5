package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

const restoredLossEnd = 1 << 20

var restoredLoss = &api.Admin{Restore: 1, Losses: []*api.Loss{{To: restoredLossEnd}}}

func beginRestoring(t *testing.T) *story {
	s := begin(t, sim.Config{})
	s.WaiveLost()
	s.propose(shardmap.Command{Restore: &shardmap.Restore{ID: 1}})
	s.until(func() bool { return s.Map().IsBeingRestored() })
	return s
}

func TestARestoreLearnsWhereALeapHasTakenItsLoss(t *testing.T) {
	s := beginRestoring(t)
	held := s.Drop(seals)
	s.client.Admin(s.Nodes[0], restoredLoss)
	s.until(func() bool { return s.Map().Shards[0].SkipInherits })
	s.Run(100 * time.Millisecond)
	for _, n := range s.Nodes {
		n.Crash()
	}
	held.Discard()
	s.startAll()
	s.until(func() bool { return len(s.Map().Shards[0].Inherited) > 0 })
	end := s.Map().Shards[0].Inherited.End()
	answer := s.repeat(s.Nodes[0], restoredLoss)
	s.expect(end > restoredLossEnd && answer.Next == uint64(end), "the loss ends at %d, and the answer is %v", end, answer)
}

func TestARestoreLearnsThatALeapHasOvertakenItsLoss(t *testing.T) {
	s := beginRestoring(t)
	for _, n := range s.Nodes {
		n.Crash()
	}
	s.startAll()
	s.until(func() bool { return s.Map().HasLeaps() })
	s.expectRefused(s.Nodes[0], restoredLoss, "gone beyond")
}
