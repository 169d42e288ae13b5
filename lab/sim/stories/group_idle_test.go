package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

func TestGroupsWithoutMembersShareABoundAndSkipNothing(t *testing.T) {
	const groups, streams, bound = 50, 1000, 32 << 10
	s := beginGroup(t, sim.Config{}, 0, 0)
	all := []*api.GroupDefinition{s.group}
	for i := 1; i < groups; i++ {
		all = append(all, s.producer.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: fmt.Sprint(i), Streams: s.group.Streams}))
	}
	for _, g := range all {
		s.producer.Lag(g)
	}
	for i := range streams {
		s.producer.Append(job(i), "a").Must()
	}
	var tracked uint64
	for _, g := range all {
		lag := s.producer.Lag(g)
		s.expect(lag.Events+lag.UnreadRecords >= streams && lag.OldestMs > 0, "the lag of %s is %v", g.Name, lag)
		tracked += lag.Streams
	}
	s.expect(tracked <= bound, "the writer keeps %d streams in memory", tracked)

	// A group that gets a member has its whole window again, whatever the others hold.
	s.join()
	s.untilHandled(5*time.Second, "a", streams)
	s.AwaitConsumed(s.group)

	s.Writer(0).Crash()
	s.group, s.members = all[1], nil
	s.join()
	s.untilHandled(10*time.Second, "a", streams)
}
