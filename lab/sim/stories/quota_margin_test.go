package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

func TestAQuotaIsPassedByTwoSecondsWorthAtMostWithoutAQuorum(t *testing.T) {
	const perSecond = 10
	s := begin(t, sim.Config{Nodes: 5, Shards: 8})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes})
	p := s.press(perSecond, 32, clientcore.ErrOverQuota)
	s.Run(15 * time.Second)
	for _, n := range s.Voters()[:2] {
		n.Crash()
	}
	s.Run(time.Minute)
	s.expect(p.stored <= quotaEvents+2*perSecond, "%d events were stored, with room for %d", p.stored, quotaEvents)
}

func TestAFullNamespaceTakesNoMoreAtARestart(t *testing.T) {
	for _, streams := range []int{1, 32} {
		t.Run(fmt.Sprint(streams, " streams"), func(t *testing.T) {
			s := begin(t, sim.Config{Shards: 8})
			s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes})
			first := s.press(100, streams, clientcore.ErrOverQuota)
			s.Run(5 * time.Second)
			first.stopped = true
			p := s.press(50, 32, clientcore.ErrOverQuota)
			for round := range 6 {
				s.crashEveryNode()
				for _, n := range s.Nodes {
					n.Start()
					s.Run(time.Duration(round) * 400 * time.Millisecond)
				}
				s.Run(4 * time.Second)
			}
			s.expect(p.stored == 0 && p.refused > 0, "%d more were stored, and %d refused", p.stored, p.refused)
		})
	}
}

func TestAppendsWithinTheirLimitsOutlastAnyOneMachine(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		for _, streams := range []int{1, 32} {
			t.Run(fmt.Sprint(nodes, " nodes, ", streams, " streams"), func(t *testing.T) {
				const perSecond, secondsEach = 10, 25
				s := begin(t, sim.Config{Nodes: nodes, Shards: 8})
				twice := 2 * perSecond * uint64(nodes*secondsEach) * 1000
				s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: &twice, Rate: new(uint64(2 * perSecond))})
				p := s.press(perSecond, streams, clientcore.ErrRefused)
				for _, n := range s.Nodes {
					n.Crash()
					s.Run((secondsEach - 10) * time.Second)
					n.Start()
					s.Run(10 * time.Second)
				}
				s.expect(p.refused == 0 && p.stored >= (nodes*secondsEach-1)*perSecond && p.harm == nil,
					"%d were stored and %d refused, and the other stream got %v", p.stored, p.refused, p.harm)
			})
		}
	}
}

func TestAFullNamespaceTakesNoMoreThoughItsShardStaysDownAfterARestart(t *testing.T) {
	s, p := pressBesideADownShard(t, quotaEvents+10, time.Second)
	s.expect(p.stored == 0, "%d more were stored", p.stored)
}

func TestANamespaceThatFilledJustBeforeARestartTakesNoMoreThoughItsShardStaysDown(t *testing.T) {
	if knownbug.Expect(t, "down-shard-hides-the-last-second-from-a-quota", `\d+ more were stored`) {
		return
	}
	s, p := pressBesideADownShard(t, quotaEvents+10, 0)
	s.expect(p.stored == 0, "%d more were stored", p.stored)
}

func TestAHalfFullNamespaceHasRoomThoughItsShardStaysDownAfterARestart(t *testing.T) {
	s, p := pressBesideADownShard(t, quotaEvents/2, time.Second)
	s.expect(p.stored >= quotaEvents/8 && p.stored <= quotaEvents/2, "%d more were stored", p.stored)
}

// pressBesideADownShard stores some events in a shard, and restarts the cluster without that.
func pressBesideADownShard(t *testing.T, events int, pause time.Duration) (*story, *press) {
	s := begin(t, sim.Config{Nodes: 7, Shards: 16})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes})
	var stream string
	var absent []*sim.Node
	for i := 0; len(absent) < 2; i++ {
		stream = fmt.Sprint("busy/", i)
		absent = slices.DeleteFunc(s.Replicas(s.ShardOf(stream)), func(n *sim.Node) bool { return slices.Contains(s.Voters(), n) })
	}
	for range events {
		s.appendKilobyte(stream).Wait()
	}
	if pause > 0 {
		s.Run(pause)
	}
	s.crashEveryNode()
	for _, n := range s.Others(absent[:2]...) {
		n.Start()
	}
	p := s.press(10, 32, clientcore.ErrOverQuota)
	s.Run(30 * time.Second)
	return s, p
}
