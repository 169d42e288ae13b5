package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// Of a stream's expired events, a disk keeps a stub only for the last. A read
// that can't get so far must not say that there were none in the part that it saw.
func TestAnInterruptedReadDoesNotPassOverExpiredEvents(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	for range 20 {
		s.save(s.client.Unique())
	}
	last := s.Log(0)[len(s.Log(0))-1]
	s.untilTrimmed()

	writer := s.Writer(0)
	fetches := s.Drop(func(m sim.Message) bool { return len(m.Fetches) > 0 })
	writer.Disk.DamageRun(0, last.Epoch, last.Offset)
	scan := func() *api.Response {
		call := s.Dial(writer).Send(&api.Request{Scan: &api.Scan{Filter: sim.Stream(orders), From: new(uint64(0))}})
		s.until(func() bool { return len(call.Answers) > 0 })
		return call.Answers[0]
	}
	answer := scan()
	s.expect(answer.Code == api.Code_RETRY, "without the stub, got %v", answer)
	fetches.Discard()
	answer = scan()
	s.expect(answer.Code == api.Code_TRIMMED, "with the stub, got %v", answer)
}

func TestASlowReadOfAQuietStreamIsNotToldThatEventsAreGone(t *testing.T) {
	s := begin(t, sim.Config{Retention: 5 * time.Second})
	s.client.Append("quiet", "seen").Must()
	for range searchedEpochs {
		s.saveMany(1)
		epoch := s.Epoch(0)
		s.Seal(0)
		s.untilClosed(epoch)
	}
	s.untilTrimmed()
	s.Settle()
	s.SetNamespace(&api.SetNamespaceRequest{Retention: &api.SetNamespaceRequest_Forever{Forever: true}})
	s.client.Append("quiet", "new").Must()

	// Each try has time for only a step or two, so they end only if each goes on from the last.
	reader := s.Writer(0)
	reader.SlowSkims = true
	for try := range 2 * searchedEpochs {
		before := reader.Searches
		call := s.Dial(reader).Send(&api.Request{Scan: &api.Scan{Filter: sim.Stream("quiet"), From: new(uint64(1))}})
		s.until(func() bool { return reader.Searches > before || len(call.Answers) > 0 })
		reader.StallDisk()
		s.Run(timing.LongestScan + time.Millisecond)
		reader.ResumeDisk()
		if answer := call.Wait(); answer.Code != api.Code_RETRY {
			s.expect(answer.Code == api.Code_OK && try > 0, "try %d got %v", try, answer)
			return
		}
		s.Run(time.Second)
	}
	t.Fatal("the read never ended")
}
