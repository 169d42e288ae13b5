package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// expectThreeZones wants the voters, and each shard's replicas, to be in three zones by the nodes' flags.
func (s *story) expectThreeZones() {
	s.t.Helper()
	groups := [][]*sim.Node{s.Voters()}
	for shard := range s.Map().Shards {
		groups = append(groups, s.Replicas(record.ShardID(shard)))
	}
	for _, nodes := range groups {
		zones := map[string]bool{}
		for _, n := range nodes {
			zones[n.Zone()] = true
		}
		s.expect(len(zones) == 3, "%v are in %d zones", nodes, len(zones))
	}
}

func TestMembersThatAreRestartedWithZonesOutliveTheLossOfOne(t *testing.T) {
	for name, config := range map[string]sim.Config{
		"they had none":              {Nodes: 6, Shards: 12},
		"they had others":            {Nodes: 6, Shards: 12, Zones: 3},
		"they have a limit on bytes": {Nodes: 6, Shards: 12, MaxBytes: 1 << 30},
		"they are many":              {Nodes: 9, Shards: 12},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, config)
			events := s.saveMany(10)
			for i, n := range s.Nodes {
				n.Stop()
				n.SetZone([]string{"a", "b", "c"}[3*i/len(s.Nodes)])
				n.Start()
				s.AwaitCleanStatus()
			}
			s.Settle()
			s.expectThreeZones()

			for _, n := range s.Nodes[:len(s.Nodes)/3] {
				n.Wipe()
			}
			events = append(events, s.saveMany(1)...)
			s.end(events...)
		})
	}
}

func TestAMemberWithoutTheFlagKeepsItsZoneButNotTheSpacesRoundIt(t *testing.T) {
	s := begin(t, sim.Config{Zones: 3})
	n := s.Nodes[0]
	for _, c := range [][2]string{{"", "zone0"}, {"a \r", "a \r"}, {"", "a"}} {
		n.Stop()
		n.SetZone(c[0])
		n.Start()
		s.Run(time.Second)
		member, _ := s.Map().Member(n.ID())
		s.expect(member.Zone == c[1], "with --zone %q it is in %q", c[0], member.Zone)
	}
}

// Its nodes are repairing, and clients have yet to reconnect to them.
func TestAZoneThatReturnsWritesNothingDuringItsProbation(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 6, Zones: 3, Shards: 12})
	s.trickle()
	early, late := s.Nodes[0], s.Nodes[3]
	s.Isolate(early, late)
	s.Run(8 * time.Second)
	s.Heal()
	s.Isolate(late)
	s.Run(50 * time.Millisecond)
	s.Heal()
	s.Run(timing.Probation * 3 / 4)
	for shard := range record.ShardID(12) {
		s.expect(s.Writer(shard) != early && s.Writer(shard) != late, "shard %d has moved back already", shard)
	}
	s.Settle()
}
