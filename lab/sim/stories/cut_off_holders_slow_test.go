//go:build slow

package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

func TestEvenOneClientThatIsCutOffWithANodeKeepsItsLeases(t *testing.T) {
	for name, config := range map[string]sim.Config{
		"five nodes": {Nodes: 5, Shards: 5},
		"a far node": {Nodes: 12, Shards: 5, Tuning: node.Tuning{Suspicion: time.Second}},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, config)
			s.Run(5 * config.Tuning.Suspicion)
			machines := s.machines(1, time.Second, 0, 1, 2, 3, 4)
			with := s.Others(s.Voters()...)[0]
			s.Isolate(with)
			s.cutMachines(machines, 15*time.Second, s.Others(with)...)
			s.expectNoExpiry()
		})
	}
}

// The writer loses that node long before the others do, and its holder's renewals come by a detour meanwhile.
func TestAHolderThatIsCutOffWithANodeInTwoStepsKeepsItsLease(t *testing.T) {
	for ttl, config := range map[time.Duration]sim.Config{time.Second: {Nodes: 5}, ttl: {Nodes: 5}, 10 * time.Second: {Nodes: 12, Shards: 12}} {
		t.Run(ttl.String(), func(t *testing.T) {
			s := begin(t, config)
			machines, writer, with := s.machines(1, ttl, 0), s.Writer(0), s.Others(slices.Concat(s.Replicas(0), s.Voters())...)[0]
			s.Cut(writer, with)
			machines[0].Cut(s.Others(with)...)
			s.Run(10 * time.Second)
			s.expect(s.countExpiries() == 0 && !writer.Status().ExpiryHeld, "the detour doesn't work")
			s.Isolate(with)
			s.cutMachines(machines, 15*time.Second)
			s.expectNoExpiry()
		})
	}
}

// No one writer has ten of them.
func TestARackWhoseLeasesAreSpreadOverTheWritersKeepsThem(t *testing.T) {
	for _, ttl := range []time.Duration{time.Second, ttl} {
		t.Run(ttl.String(), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5, Shards: 5})
			var rack []*sim.Client
			for shard := range record.ShardID(5) {
				rack = append(rack, s.machines(12, ttl, shard)[:2]...)
			}
			s.cutMachines(rack, 3*ttl, s.Nodes...)
			s.expectNoExpiry()
		})
	}
}

func TestAnOutageOfAllClientsEvictsNobodyUntilAwayAfter(t *testing.T) {
	const awayAfter = 10 * ttl
	s := begin(t, sim.Config{Tuning: node.Tuning{AwayAfter: awayAfter}})
	machines := s.machines(10, ttl, 0)
	s.cutMachines(machines, awayAfter, s.Nodes...)
	s.expectNoExpiry()

	s.cutMachines(machines, awayAfter+2*ttl, s.Nodes...)
	s.expectList(s.client.Discover(billing))
}

// All that reaches the cluster is the same as if they had died with the node.
func TestHoldersThatStayCutOffWithANodeKeepOnlyTheLeasesThatLinger(t *testing.T) {
	const awayAfter = 20 * time.Second
	s := newStory(t, sim.Config{Nodes: 5, Tuning: node.Tuning{AwayAfter: awayAfter}})
	machines, with := s.machines(12, ttl, 0), s.Others(s.Replicas(0)...)[0]
	s.Isolate(with)
	s.cutLingeringMachines(machines, 3*awayAfter, s.Others(with)...)
}

// With one shard, most of these nodes are home to none, so nobody watches them closely.
func TestAHolderThatIsCutOffInTwoStepsWithANodeThatHasNoShardKeepsItsLease(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 12})
	machines, with := s.machines(1, ttl, 0), s.Others(slices.Concat(s.Replicas(0), s.Voters())...)[0]
	s.Cut(s.Writer(0), with)
	machines[0].Cut(s.Others(with)...)
	s.Run(10 * time.Second)
	s.expect(s.countExpiries() == 0 && !s.Writer(0).Status().ExpiryHeld, "the detour doesn't work")
	s.Isolate(with)
	s.cutMachines(machines, 15*time.Second)
	s.expectNoExpiry()
}
