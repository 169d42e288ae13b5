package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about timers that must not wait for another, or for an absent member.

func TestATimerThatDoesNotFitHoldsUpNoSmallerOne(t *testing.T) {
	s := begin(t, sim.Config{})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: new(uint64(64 << 10))})
	s.client.Append("busy/filler", strings.Repeat(".", 50<<10)).Must()
	s.client.Write(sim.TimerAt("busy/large", "t", s.TimeOfDay().Add(3*time.Second), strings.Repeat(".", 20<<10))).Must()
	s.setTimer(4*time.Second, "busy/small", "small")
	s.Run(4*time.Second + 50*time.Millisecond)
	s.expectList(s.fired("busy/"), "small")
	s.Run(time.Second)
	s.expectOverdue(1, "may hold")

	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: new(uint64(1 << 20))})
	s.untilFired("busy/", 2)
}

func TestTimersFollowTheirStreamsIntoANewNamespace(t *testing.T) {
	s := begin(t, sim.Config{})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", Rate: new(uint64(1))})
	s.setTimers(time.Second, "busy/slow/", 100, "slow")
	s.setTimer(2*time.Second, "busy/urgent/1", "urgent")
	s.Run(3 * time.Second)
	s.expectList(s.fired("busy/urgent/"))
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/urgent/", Rate: new(uint64(1000))})
	s.Run(time.Second)
	s.expectList(s.fired("busy/urgent/"), "urgent")
}

func TestAStreamsDeletionHoldsUpNoOtherStreamsTimer(t *testing.T) {
	s := begin(t, sim.Config{})
	s.setTimer(1700*time.Millisecond, orders, "held")
	s.setTimer(1710*time.Millisecond, billing, "beside")
	due := s.Now() + 1710*time.Millisecond
	for _, pause := range []time.Duration{1400 * time.Millisecond, 0} {
		late := deletion()
		late.Producer, late.Sequence, late.Floor, late.MaxRevision = s.Rand.Uint64()|1, 1, 1, new(uint64(0))
		s.expectCode(s.Dial(s.Writer(0)).Send(&api.Request{Write: late}), api.Code_OVERTAKEN)
		s.Run(pause)
	}
	s.Run(due + 50*time.Millisecond - s.Now())
	s.expectList(s.fired(""), "beside")
	s.untilFired(orders, 1)
}

func TestTimersFireAfterRestartsWhileHalfOfTheMembersAreAbsent(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	for _, n := range s.Nodes[2:] {
		n.Crash()
		s.Run(20 * time.Second)
	}
	s.setTimer(time.Second, orders, "t")
	for _, n := range s.Nodes[:2] {
		n.Kill()
	}
	s.Run(2 * time.Second)
	for _, n := range s.Nodes[:2] {
		n.Start()
	}
	s.save("event")
	s.Run(100 * time.Millisecond)
	s.expectOverdue(1, "members' clocks")
	s.Run(timing.ClockWait + time.Second)
	s.expectList(s.fired(orders), "t")
}

func TestStatusSaysThatTimersWaitForClocksThatAreBehind(t *testing.T) {
	s := begin(t, sim.Config{})
	setClocks(-20*time.Second, s.Others(s.Writer(0))...)
	s.setTimer(time.Second, orders, "t")
	s.Run(3 * time.Second)
	s.expectOverdue(1, "members' clocks have not passed")
	s.untilFired(orders, 1)
}

// The last heartbeats that each node has had lay in its socket for as long as it was frozen.
func TestAFreezeOfEveryNodeMakesNoTimerEarly(t *testing.T) {
	for _, frozen := range []time.Duration{5 * time.Second, 35 * time.Second} {
		t.Run(fmt.Sprint(frozen), func(t *testing.T) {
			s := begin(t, sim.Config{})
			writer := s.Writer(0)
			writer.Pause()
			s.Run(30 * time.Millisecond)
			for _, n := range s.Others(writer) {
				n.Pause()
			}
			s.Run(frozen)
			writer.Resume()
			s.Run(200 * time.Millisecond)
			s.expect(!reportsSkew(writer), "it has the problems %v", writer.Status().Problems)
			for _, n := range s.Others(writer) {
				n.Resume()
			}
			s.expectTrueStamp("event")
			s.client.Write(sim.TimerAfter(billing, "t", 30*time.Second, "t")).Must()
			s.Run(29 * time.Second)
			s.expectList(s.fired(billing))
			s.untilFired(billing, 1)
		})
	}
}
