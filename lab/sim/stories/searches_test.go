package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

const searchedEpochs = 20

// beginWithEpochs returns a story in which a search of shard 0 takes a read of the disk for each epoch.
func beginWithEpochs(t *testing.T) *story {
	s := beginWithQuickEpochs(t)
	for _, n := range s.Nodes {
		n.SlowSkims = true
	}
	return s
}

// beginWithQuickEpochs has disks that can skim all of those epochs in one read.
func beginWithQuickEpochs(t *testing.T) *story {
	s := begin(t, sim.Config{Shards: 1})
	s.client.Append("old", s.client.Unique()).Must()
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
		"a read":               {Scan: &api.Scan{Filter: sim.Stream("rare"), Backward: true}},
		"a watch":              subscribe(&api.Filter{Kind: api.Filter_STREAMS, Name: "rare"}, 0, 1<<20), // One by name needs no search.
		"a conditional append": startStream("rare"),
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

func startStream(stream string) *api.Request {
	return &api.Request{Write: &api.Write{
		Producer: 1, Sequence: 1, Floor: 1, Name: stream, Events: [][]byte{[]byte("first")}, IfNext: new(uint64),
	}}
}

func TestALongLookUpGoesOnOnlyIfItsWriteIsSentAgain(t *testing.T) {
	for stream, want := range map[string]api.Code{"rare": api.Code_OK, "old": api.Code_CONFLICT} {
		t.Run(stream, func(t *testing.T) {
			s := beginWithEpochs(t)
			writer := s.Writer(0)
			writer.ReadTime = timing.LongestScan / (searchedEpochs / 4)
			before, conn := writer.Searches, s.Dial(writer)
			call := conn.Send(startStream(stream))
			s.Run(searchedEpochs * writer.ReadTime)
			s.expect(writer.Searches-before < searchedEpochs/2, "the search read %d epochs", writer.Searches-before)
			answer := call.Wait()
			for tries := 0; answer.Code == api.Code_RETRY && tries < searchedEpochs; tries++ {
				answer = conn.Send(startStream(stream)).Wait()
			}
			s.expect(answer.Code == want && writer.Searches-before <= searchedEpochs+1, "after %d reads the answer is %v", writer.Searches-before, answer)
		})
	}
}

func TestASearchPassesOverEpochsThatLackItsName(t *testing.T) {
	s := beginWithQuickEpochs(t)
	writer := s.Writer(0)
	before := writer.Searches
	s.Dial(writer).Send(startStream("rare")).Wait()
	s.expect(writer.Searches-before < searchedEpochs/2, "the search took %d reads", writer.Searches-before)
}

func TestASearchFindsWhatLiesBeyondTheEpochsThatItPassesOver(t *testing.T) {
	s := beginWithQuickEpochs(t)
	writer := s.Writer(0)
	before := writer.Searches
	answer := s.Dial(writer).Send(startStream("old")).Wait()
	s.expect(answer.Code == api.Code_CONFLICT && writer.Searches-before < searchedEpochs/2, "after %d reads the answer is %v", writer.Searches-before, answer)
}

func TestAPeerPassesOverEpochsForANodeThatLacksThem(t *testing.T) {
	for stream, want := range map[string]api.Code{"rare": api.Code_OK, "old": api.Code_CONFLICT} {
		t.Run(stream, func(t *testing.T) {
			s := beginWithQuickEpochs(t)
			searches := func() (sum int) {
				for _, n := range s.Nodes {
					sum += n.Searches
				}
				return sum
			}
			writer := s.Writer(0)
			for _, e := range s.Log(0) {
				writer.Disk.DamageRun(0, e.Epoch, e.Offset)
			}
			before := searches()
			answer := s.Dial(writer).Send(startStream(stream)).Wait()
			s.expect(answer.Code == want && searches()-before < searchedEpochs/2, "after %d reads the answer is %v", searches()-before, answer)
		})
	}
}

func TestASearchBeforeALossGoesOnOnlyIfItsReadIsSentAgain(t *testing.T) {
	for stream, want := range map[string]api.Code{"rare": api.Code_OK, "old": api.Code_LOST} {
		t.Run(stream, func(t *testing.T) {
			s := beginWithEpochs(t)
			lost := s.client.Append(orders, "lost").Must().Response.Offset
			s.loseOffset(lost)
			writer := s.Writer(0)
			writer.ReadTime = timing.LongestScan / (searchedEpochs / 4)
			read := &api.Scan{Filter: sim.Stream(stream), To: new(lost + 1), Backward: true}
			before, conn := writer.Searches, s.Dial(writer)
			call := conn.Send(&api.Request{Scan: read})
			s.Run(searchedEpochs * writer.ReadTime)
			s.expect(writer.Searches-before < searchedEpochs/2, "the search read %d epochs", writer.Searches-before)
			answer := call.Wait()
			for tries := 0; answer.Code == api.Code_RETRY && tries < searchedEpochs; tries++ {
				answer = conn.Send(&api.Request{Scan: read}).Wait()
			}
			s.expect(answer.Code == want, "the answer is %v", answer)
		})
	}
}
