package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

func (s *story) askForCut(n *sim.Node, operation string, format uint32) *api.Response {
	args, _ := (&api.Cut{Backup: 1, Attempt: 1, Format: format, HoldMs: 1 << 30}).MarshalVT()
	return s.Dial(n).Send(&api.Request{Lookup: &api.Lookup{Filter: &api.Filter{}, Command: &api.Command{Operation: operation, Args: args}}}).Wait()
}

func TestAWriteWaitsUntilABackupEndsItsCut(t *testing.T) {
	s := begin(t, sim.Config{})
	writer := s.Writer(0)
	first := s.offer(writer, "before")
	s.until(func() bool { return s.tail(writer, 1) > 0 })
	began := s.askForCut(writer, api.OpBeginCut, api.BackupFormat)
	s.expect(began.Offset == first.Wait().Offset+1, "the cut lacks a write that was under way: %v", began)
	second := s.offer(writer, "after")
	s.Run(100 * time.Millisecond)
	s.expect(len(second.Answers) == 0, "a write was answered during the cut: %v", second.Answers)
	s.expect(s.askForCut(writer, api.OpEndCut, api.BackupFormat).Revision == 1, "the cut counts as broken")
	s.expectCode(second, api.Code_OK)
}

func TestABackupThatStallsHoldsWritesBrieflyAndIsTold(t *testing.T) {
	s := begin(t, sim.Config{})
	s.askForCut(s.Writer(0), api.OpBeginCut, api.BackupFormat)
	began := s.Now()
	s.save("meanwhile")
	s.expect(s.Now()-began < api.LongestCut+time.Second, "the write waited for %v", s.Now()-began)
	ended := s.askForCut(s.Writer(0), api.OpEndCut, api.BackupFormat)
	s.expect(ended.Code == api.Code_OK && ended.Revision == 0, "the cut passes for unbroken: %v", ended)
}

func TestACutIsRefusedToAnOlderFormat(t *testing.T) {
	s := begin(t, sim.Config{})
	answer := s.askForCut(s.Writer(0), api.OpBeginCut, api.PlainBackupFormat-1)
	s.expect(answer.Code == api.Code_INVALID, "the answer is %v", answer)
}
