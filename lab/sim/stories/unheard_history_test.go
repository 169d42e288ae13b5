package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// They get the same input whether or not anybody has run recover, so they must serve.
func TestNodesThatWereGivenUpServeOnlyWhileTheyAreCutOff(t *testing.T) {
	s := begin(t, sim.Config{})
	lone := s.Replicas(0)[2]
	working := s.Others(lone)
	s.closeWithout(lone)
	caller := s.NewClientOf(working[0])
	caller.Cut(lone)
	s.WaivePromises()
	s.Run(5 * time.Second)
	s.recover(working...)
	caller.Append(orders, caller.Unique()).Must()

	s.Heal()
	s.expectSuperseded(working...)
	s.expect(lone.Running(), "the later history has stopped: %v", lone.Err)
	s.expect(caller.Append(orders, caller.Unique()).Wait().Err != nil, "the history that was given up acknowledged an append")
}

func TestAClientThatMeetsTwoHistoriesStopsTheEarlier(t *testing.T) {
	s := begin(t, sim.Config{})
	lone := s.Replicas(0)[2]
	working := s.Others(lone)
	s.closeWithout(lone)
	knowsOneSide := s.NewClientOf(working[0])
	s.WaivePromises()
	s.Run(5 * time.Second)
	s.recover(working...)
	s.Run(5 * time.Second)
	knowsOneSide.Append(orders, knowsOneSide.Unique()).Must()

	s.NewClientOf(lone, working[0])
	s.expectSuperseded(working...)
	s.expect(lone.Running(), "the later history has stopped: %v", lone.Err)
	s.expect(knowsOneSide.Append(orders, knowsOneSide.Unique()).Wait().Err != nil, "the history that was given up acknowledged an append")
}

func TestAClientStopsNoMemberThatMayFollowTheLaterHistory(t *testing.T) {
	s := begin(t, sim.Config{})
	m, member := s.Map(), s.Nodes[0]
	later := m.Notice(s.Nodes[1].Addr)
	later.Histories = []shardmap.History{{ID: 1, ForkedAt: m.Version + 100}}
	hear := func(n shardmap.Notice) {
		s.Dial(member).Send(&api.Request{NoticeExchange: &api.NoticeExchange{Notice: n.Encode()}})
		s.Run(100 * time.Millisecond)
	}
	for _, n := range s.Others(member) {
		n.Crash()
	}
	s.Run(5 * time.Second)
	hear(later)
	s.expect(member.Running(), "a member of the later history has stopped: %v", member.Err)

	later.Members = later.Members[:0]
	foreign := later
	foreign.Cluster++
	hear(foreign)
	s.expect(member.Running(), "another cluster's notice has stopped a node: %v", member.Err)
	s.WaivePromises()
	hear(later)
	s.expectSuperseded(member)
}
