package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

func beginAtLastRelease(t *testing.T, config sim.Config) *story {
	config.Tuning = node.Tuning{NewestVersion: api.OldestClusterVersion}
	return begin(t, config)
}

// upgrade restarts nodes one at a time with this release.
func (s *story) upgrade(nodes ...*sim.Node) {
	s.Install(api.NewestClusterVersion)
	for _, n := range nodes {
		n.Stop()
		n.Start()
		s.AwaitCleanStatus()
	}
}

// finishUpgrade asks as the oldest client would, and returns the first answer that is not RETRY.
func (s *story) finishUpgrade(n *sim.Node) (answer *api.Response) {
	for range 100 {
		answer = s.Dial(n).Send(&api.Request{Admin: &api.Admin{FinishUpgrade: uint32(api.OldestClusterVersion)}}).Wait()
		if answer.Code != api.Code_RETRY {
			break
		}
		s.Run(50 * time.Millisecond)
	}
	return answer
}

func (s *story) expectUpgradeRefused(why string) {
	for _, n := range s.Nodes {
		if n.Running() {
			answer := s.finishUpgrade(n)
			s.expect(answer.Code == api.Code_CONFLICT && strings.Contains(answer.Message, "since "+why+":"), "%v answered %v", n, answer)
		}
	}
	s.expect(s.Map().ClusterVersion() == api.OldestClusterVersion, "the cluster is at version %d", s.Map().ClusterVersion())
}

func TestANewClusterIsAtTheNewestVersion(t *testing.T) {
	s := begin(t, sim.Config{})
	s.expect(s.Map().ClusterVersion() == api.NewestClusterVersion, "it is at version %d", s.Map().ClusterVersion())
	s.Nodes[2].Crash()
	s.Run(2 * time.Second)
	answer := s.finishUpgrade(s.Nodes[0])
	s.expect(answer.Code == api.Code_OK && answer.Status.ClusterVersion == uint32(api.NewestClusterVersion), "finishing again gave %v", answer)
}

func TestAnUpgradeFinishesOnlyOnceEveryMemberHasTheNewBinary(t *testing.T) {
	s := beginAtLastRelease(t, sim.Config{Nodes: 5})
	s.save("old")
	last := s.Nodes[4]
	s.upgrade(s.Others(last)...)
	s.save("mixed")
	s.expectUpgradeRefused(last.Addr + " knows only version 3")

	s.upgrade(last)
	last.Crash() // It could come back with either binary.
	s.Run(5 * time.Second)
	s.expectUpgradeRefused(last.Addr + " doesn't answer")

	last.Start()
	s.AwaitCleanStatus()
	answer := s.finishUpgrade(last)
	s.expect(answer.Code == api.Code_OK && answer.Status.ClusterVersion == uint32(api.NewestClusterVersion), "it gave %v", answer)
	s.save("new")
	s.end("old", "mixed", "new")
}

func TestAnOlderBinaryRefusesToRunInAnUpgradedCluster(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	s.save("first")
	s.Install(api.OldestClusterVersion)
	member := s.Nodes[3]
	member.Restart()
	newcomer := s.AddNode()
	s.Run(5 * time.Second)
	for _, n := range []*sim.Node{member, newcomer} {
		s.expect(!n.Running() && strings.Contains(fmt.Sprint(n.Err), "knows only up to version 3"), "%v stopped with %v", n, n.Err)
	}
	s.expect(len(s.Map().Members) == 4, "the newcomer became a member")

	s.Install(api.NewestClusterVersion)
	member.Start()
	newcomer.Start()
	s.save("second")
	s.end("first", "second")
}

func TestAnUpgradeThatNobodyFinishesFinishesByItself(t *testing.T) {
	s := beginAtLastRelease(t, sim.Config{})
	expectWayBack := func(d time.Duration) {
		t.Helper()
		s.Run(d)
		s.expect(s.Map().ClusterVersion() == api.OldestClusterVersion, "the way back is closed")
	}
	last := s.Nodes[2]
	s.upgrade(s.Nodes...)
	expectWayBack(timing.UpgradeFinishesAfter - time.Minute)
	last.Crash() // It could come back with either binary.
	expectWayBack(2 * time.Minute)
	last.Start() // The time begins again.
	expectWayBack(timing.UpgradeFinishesAfter - time.Minute)
	s.Isolate(last)
	expectWayBack(2 * time.Minute)
	s.Heal()
	expectWayBack(30 * time.Second)
	s.RunUntil(time.Minute, func() bool { return s.Map().ClusterVersion() == api.NewestClusterVersion })
	s.save("new")
	s.end("new")
}

func TestAnOperatorCanHoldAnUpgrade(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{NewestVersion: api.OldestClusterVersion, HoldUpgrade: true}})
	s.upgrade(s.Nodes...)
	s.Run(timing.UpgradeFinishesAfter + time.Minute)
	s.expect(s.Map().ClusterVersion() == api.OldestClusterVersion, "the way back is closed")
	answer := s.finishUpgrade(s.Nodes[0])
	s.expect(answer.Code == api.Code_OK && answer.Status.ClusterVersion == uint32(api.NewestClusterVersion), "finishing gave %v", answer)
}
