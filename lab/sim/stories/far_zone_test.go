package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// beginWithFarZone gives each node the zone of its letter. Zone c is a standby region, 70 ms away.
func beginWithFarZone(t *testing.T, zones string, shards int) *story {
	s := begin(t, sim.Config{Nodes: len(zones), Shards: shards, Unfounded: true, Tuning: node.Tuning{WriterZones: []string{"a", "b"}}})
	for i, n := range s.Nodes {
		n.SetZone(zones[i : i+1])
	}
	s.Distance = func(from, to *sim.Node) time.Duration {
		if (from.Zone() == "c") != (to.Zone() == "c") {
			return 35 * time.Millisecond
		}
		return 0
	}
	for _, n := range s.Nodes {
		n.Start()
	}
	s.Init(s.Nodes...)
	s.until(func() bool { return s.Map() != nil })
	return s
}

func TestAStandbyRegionsDistanceIsNoFault(t *testing.T) {
	for _, zones := range []string{"abccc", "aabbccc"} {
		t.Run(zones, func(t *testing.T) {
			const shards = 8
			s := beginWithFarZone(t, zones, shards)
			s.Run(time.Minute)
			for range 20 {
				s.Run(time.Second)
				s.expect(len(s.StatusProblems()) == 0, "status lists %q", s.StatusProblems())
			}
			for shard := range record.ShardID(shards) {
				s.expect(s.Writer(shard).Zone() != "c", "the standby region writes shard %d", shard)
			}
		})
	}
}

func TestANodeThatIsFurtherThanTheRestOfItsZoneIsSlow(t *testing.T) {
	for _, index := range []int{0, 6} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			s := beginWithFarZone(t, "aabbccc", 8)
			s.Run(10 * time.Second)
			usual, slow := s.Distance, s.Nodes[index]
			s.Distance = func(from, to *sim.Node) time.Duration {
				if from == slow || to == slow {
					return usual(from, to) + 30*time.Millisecond
				}
				return usual(from, to)
			}
			s.Run(time.Minute)
			problems := s.StatusProblems()
			s.expect(len(problems) == 1 && strings.Contains(problems[0], slow.Addr) && strings.Contains(problems[0], "slow network"), "status lists %q", problems)
		})
	}
}

// Its heartbeats come more often than a pre-vote can be answered.
func TestALeaderThatGivesWayIsReplacedThoughTheVotersAreFarApart(t *testing.T) {
	s := begin(t, sim.Config{})
	s.Distance = func(_, _ *sim.Node) time.Duration { return 40 * time.Millisecond }
	s.Run(10 * time.Second)
	old := s.Leader()
	old.SyncTime = 300 * time.Millisecond
	for range 20 {
		s.saveMany(1)
		s.Run(500 * time.Millisecond)
	}
	for _, n := range s.Others(old) {
		leader := n.Status().Leader
		s.expect(leader != "" && leader != old.Addr, "%v is led by %q", n, leader)
	}
}
