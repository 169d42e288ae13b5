package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

func TestClientsThatComeAndGoCostAnOldWatchNoProgressMark(t *testing.T) {
	s := begin(t, sim.Config{})
	watch := func() *sim.Conn {
		conn := s.Dial(s.Writer(0))
		conn.Send(&api.Request{Subscribe: &api.Subscribe{Filter: sim.Stream("quiet"), Credit: 1 << 20}})
		return conn
	}
	var old []*sim.Conn
	for range 5 {
		old = append(old, watch())
	}
	for range 60 {
		var brief []*sim.Conn
		for range 10 {
			brief = append(brief, watch())
		}
		s.Run(s.Between(700*time.Millisecond, 1300*time.Millisecond))
		for _, conn := range brief {
			conn.Reset()
		}
		s.Run(200 * time.Millisecond)
		for i, conn := range old {
			s.expect(s.Now()-conn.HeardAt < 2*api.ProgressInterval, "watch %d has been silent for %v", i, s.Now()-conn.HeardAt)
		}
	}
}
