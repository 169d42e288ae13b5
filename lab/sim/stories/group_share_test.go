package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

func TestGroupsWhoseMembersHandleNothingShareABoundAndSkipNothing(t *testing.T) {
	const groups, window, streams, bound = 500, 64, 100, 384 * 64
	s := beginGroup(t, sim.Config{Tuning: node.Tuning{GroupWindow: window}}, 0, 0)
	var stuck []*api.GroupDefinition
	for i := range groups {
		g := s.producer.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: fmt.Sprint(i), Streams: s.group.Streams})
		in := &api.Instance{Service: api.MembersOf(g.Name), Instance: "a", TtlMs: 600_000, Meta: map[string]string{api.GenerationKey: fmt.Sprint(g.Generation)}}
		s.producer.Write(&api.Write{Name: in.Service, Register: in}).Must()
		s.producer.Lag(g)
		stuck = append(stuck, g)
	}
	for i := range streams {
		s.producer.Append(job(i), "a").Must()
	}
	var tracked uint64
	for _, g := range stuck {
		lag := s.producer.Lag(g)
		s.expect(lag.Events+lag.UnreadRecords >= streams && lag.FullWindows == 1, "the lag of %s is %v", g.Name, lag)
		tracked += lag.Streams
	}
	s.expect(tracked <= bound, "the writer keeps %d streams in memory", tracked)

	s.join()
	s.untilHandled(5*time.Second, "a", streams)
	s.AwaitConsumed(s.group)
}
