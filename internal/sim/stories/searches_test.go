package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/sim"
)

const searchedEpochs = 20

// beginWithEpochs returns a story in which a search of shard 0 takes a read of the disk for each epoch.
func beginWithEpochs(t *testing.T) *story {
	s := begin(t, sim.Config{Shards: 1})
	for range searchedEpochs {
		s.saveMany(1)
		epoch := s.Epoch(0)
		s.Seal(0)
		s.untilClosed(epoch)
	}
	s.Settle()
	s.Run(5 * time.Second) // The records leave memory.
	return s
}

func TestASearchEndsWhenItsCallerHasGone(t *testing.T) {
	for name, request := range map[string]*api.Request{
		"a read":  {Scan: &api.Scan{Filter: sim.Stream("rare"), Backward: true}},
		"a watch": subscribe(sim.Stream("rare"), 0, 1<<20),
		"a conditional append": {Write: &api.Write{
			Producer: 1, Sequence: 1, Floor: 1, Name: "rare", Events: [][]byte{[]byte("first")}, IfNext: new(uint64),
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := beginWithEpochs(t)
			writer := s.Writer(0)
			before, conn := writer.Searches, s.Dial(writer)
			conn.Send(request)
			s.until(func() bool { return writer.Searches > before })
			conn.Reset()
			s.Run(time.Second)
			s.expect(writer.Searches-before < searchedEpochs/2, "the search read %d epochs", writer.Searches-before)
		})
	}
}

// A gateway's callers share its session, so the node can't tell when one of them has gone.
func TestALongReadIsAnsweredWithHowFarItHasGot(t *testing.T) {
	s := beginWithEpochs(t)
	writer := s.Writer(0)
	before := writer.Searches
	call := s.Dial(writer).Send(&api.Request{Scan: &api.Scan{Filter: sim.Stream("rare")}})
	s.until(func() bool { return writer.Searches > before })
	writer.StallDisk()
	s.Run(timing.LongestScan + time.Second)
	writer.ResumeDisk()
	answer := call.Wait()
	s.expect(answer.Code == api.Code_OK && 0 < answer.Next && answer.Next < answer.End, "the answer is %v", answer)
}
