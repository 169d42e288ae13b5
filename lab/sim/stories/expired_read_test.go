package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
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
