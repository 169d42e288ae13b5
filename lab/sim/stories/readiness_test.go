package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories one node has stopped or crashed, and the cluster must be ready to lose a second.

var withSpares = map[string]sim.Config{
	"five nodes":                {Nodes: 5, Shards: 20},
	"nine nodes in three zones": {Nodes: 9, Zones: 3, Shards: 27},
}

// byRole returns the epoch store's leader, its two other voters, and two nodes that don't vote.
func (s *story) byRole() map[string]*sim.Node {
	leader := s.Leader()
	voters := slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == leader })
	others := s.Others(s.Voters()...)
	return map[string]*sim.Node{"leader": leader, "voter": voters[0], "last voter": voters[1], "bystander": others[0], "last bystander": others[1]}
}

// eachPair plays a story for each cluster, and each pair of roles.
func eachPair(t *testing.T, play func(s *story, first, second *sim.Node)) {
	for name, config := range withSpares {
		for _, pair := range [][2]string{
			{"voter", "leader"}, {"leader", "voter"}, {"leader", "last voter"}, {"voter", "last voter"},
			{"voter", "bystander"}, {"bystander", "leader"}, {"bystander", "last bystander"},
		} {
			t.Run(fmt.Sprintf("%s, %s and then %s", name, pair[0], pair[1]), func(t *testing.T) {
				s := begin(t, config)
				s.trickle()
				roles := s.byRole()
				play(s, roles[pair[0]], roles[pair[1]])
			})
		}
	}
}

func TestANodeMayCrashJustAsAnotherHasStopped(t *testing.T) {
	eachPair(t, func(s *story, first, second *sim.Node) {
		began := s.Now()
		first.Stop()
		atMost(s, "time to stop", s.Now()-began, timing.MovesTake)
		second.Crash()
		atMost(s, "longest wait", s.longestAppend(), time.Second)
	})
}

func TestASecondNodeMayCrashASecondAfterTheFirst(t *testing.T) {
	eachPair(t, func(s *story, first, second *sim.Node) {
		first.Crash()
		s.Run(time.Second)
		second.Crash()
		atMost(s, "longest wait", s.longestAppend(), time.Second)
	})
}

// A vote that went to a node of another zone would leave the epoch store to the loss of one zone.
func TestARollingRestartLeavesAVoterInEachZone(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Zones: 3, Shards: 10})
	longestWait := s.trickle()
	for _, n := range s.Nodes {
		n.Stop()
		n.Start()
		s.Settle()
	}
	zones := map[string]bool{}
	for _, voter := range s.Voters() {
		zones[voter.Zone()] = true
	}
	s.expect(len(zones) == shardmap.Voters && len(s.Voters()) == shardmap.Voters, "the voters are %v", s.Voters())
	atMost(s, "longest wait", longestWait(), 50*time.Millisecond)
}

func TestAllNodesStopPromptlyTogether(t *testing.T) {
	s := begin(t, withSpares["five nodes"])
	s.save("before")
	began := s.Now()
	for _, n := range s.Nodes {
		n.Terminate()
	}
	s.until(func() bool { return !slices.ContainsFunc(s.Nodes, (*sim.Node).Running) })
	atMost(s, "time to stop", s.Now()-began, timing.MovesTake)
	s.end("before")
}
