package stories

import (
	"bytes"
	mapping "maps"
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

func TestAStateThatWasReplayedPastAMissingPackIsInDoubt(t *testing.T) {
	s := begin(t, sim.Config{ArchiveAfter: 100 * time.Millisecond, Retention: 24 * time.Hour})
	put := func(value string) {
		s.client.Write(&api.Write{Name: "setting", Cursor: []byte(value)}).Must()
		s.untilAllArchived()
	}
	put("old")
	s.Run(time.Second)
	put("the newer value")
	s.archiveMany(1)
	_, contents := s.salvageArchive()
	s.expect(!contents.InDoubt, "a sound archive's state is in doubt")

	mapping.DeleteFunc(s.Bucket.Objects, func(_ string, object []byte) bool { return bytes.Contains(object, []byte("the newer value")) })
	_, contents = s.salvageArchive()
	s.expect(contents.Unaccepted > 0 && len(contents.Cursors) == 1, "the story is not staged: %+v", contents)
	s.expect(contents.InDoubt, "the value %q would be served as sure", contents.Cursors[0].Value)
}
