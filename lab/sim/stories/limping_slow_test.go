//go:build slow

package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

func TestALimpingNodeLosesOnlyWhatItMust(t *testing.T) {
	for name, fault := range map[string]struct {
		strike                 func(*story, *sim.Node) (heal func())
		keepsWriters, keepsAll bool
		// grace is how much longer than its writers it may keep its other replicas.
		grace time.Duration
	}{
		"short of CPU": {
			strike:   func(s *story, n *sim.Node) func() { return s.throttle(n, 90*time.Millisecond, 100*time.Millisecond) },
			keepsAll: true,
		},
		"slow disk": {
			strike:       func(_ *story, n *sim.Node) func() { n.SlowDisk(160 * time.Millisecond); return n.ResumeDisk },
			keepsWriters: true, keepsAll: true,
		},
		"stuck disk": {strike: func(_ *story, n *sim.Node) func() { n.StallDisk(); return n.ResumeDisk }, grace: 3 * time.Second},
		"full disk":  {strike: func(_ *story, n *sim.Node) func() { n.FillDisk(); return n.ResumeDisk }},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, five)
			longestWait := s.trickle()
			s.Run(15 * time.Second) // Until the load is balanced.
			n := s.Leader()
			wrote, served := s.roles(n)
			heal := fault.strike(s, n)
			s.Run(3 * time.Second)
			writes, _ := s.roles(n)
			s.expect(writes == map[bool]int{true: wrote}[fault.keepsWriters], "%v writes %d shards", n, writes)
			s.expect(longestWait() < time.Second, "an append waited for a second")
			s.Run(fault.grace)
			_, serves := s.roles(n)
			s.expect(serves == map[bool]int{true: served}[fault.keepsAll], "%v serves %d shards", n, serves)

			s.expect(s.epochsIn(20*time.Second) == 0, "work went back to a node that was not well")
			s.expect(longestWait() < 10*time.Millisecond, "appends still wait for it")
			s.expect(!slices.Contains(s.Voters(), n), "it still votes")
			for _, member := range s.Leader().Status().Members {
				want := map[bool]string{true: name}[member.Address == n.Addr]
				s.expect(member.Fault == want && member.Relieved == (want != "" && !fault.keepsWriters), "the status says %v", member)
			}

			heal()
			s.expect(s.epochsIn(timing.Probation-time.Second) == 0, "work went back before the probation was over")
			s.Settle()
		})
	}
}

func TestAFlappingNodeSoonGetsNoMoreWork(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(map[int]string{3: "three nodes", 5: "five nodes"}[nodes], func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: nodes, Shards: 10})
			s.trickle()
			lift := s.throttle(s.Leader(), 1200*time.Millisecond, 8*time.Second)
			s.Run(30 * time.Second)
			epochs := s.epochs()
			s.Run(40 * time.Second)
			s.expect(s.epochs() == epochs, "%d more epochs ended", s.epochs()-epochs)
			lift()
			s.Settle()
		})
	}
}

func TestWhenEveryNodeIsSlowNothingMoves(t *testing.T) {
	troubles := map[string]func(*story){
		"disks": func(s *story) {
			for _, n := range s.Nodes {
				n.SlowDisk(100 * time.Millisecond)
			}
		},
		"a lossy network": func(s *story) { s.Weather = sim.Weather{Lost: 0.05, Late: 0.05, Lateness: 400 * time.Millisecond} },
		"growing overload": func(s *story) {
			began := s.Now()
			var starve func(n *sim.Node)
			starve = func(n *sim.Node) {
				n.Pause()
				s.After(s.Between(0, min((s.Now()-began)/10, 500*time.Millisecond)), func() {
					n.Resume()
					s.After(s.Between(time.Millisecond, 20*time.Millisecond), func() { starve(n) })
				})
			}
			for _, n := range s.Nodes {
				starve(n)
			}
		},
	}
	for name, start := range troubles {
		t.Run(name, func(t *testing.T) {
			s := begin(t, five)
			s.trickle()
			s.Run(10 * time.Second)
			epochs := s.epochs()
			start(s)
			s.Run(20 * time.Second)
			s.expect(s.epochs() == epochs, "%d epochs ended", s.epochs()-epochs)
		})
	}
}

func TestWritersArePlacedByLoad(t *testing.T) {
	s := begin(t, five)
	crowded := s.Writer(0)
	var hot []record.ShardID
	for shard := range record.ShardID(five.Shards) {
		if s.Writer(shard) == crowded {
			hot = append(hot, shard)
			stream := s.NameIn(shard)
			s.Every(100*time.Millisecond, func() {
				var events []string
				for range 20 {
					events = append(events, s.client.Unique())
				}
				s.client.Append(stream, events...)
			})
		}
	}
	s.Run(40 * time.Second)
	s.expectReached(coverage.Balanced)
	writers := map[*sim.Node]bool{}
	for _, shard := range hot {
		writers[s.Writer(shard)] = true
	}
	s.expect(len(writers) >= len(hot)-1, "%d hot shards have %d writers", len(hot), len(writers))

	epochs := s.epochs()
	s.Run(45 * time.Second)
	s.expect(s.epochs() == epochs, "writers went on moving")
}

func TestPacketLossEverywhereMovesNothingOnceItIsKnown(t *testing.T) {
	losePacketsEverywhere(t, 20*time.Millisecond)
}

// Most connections are prompt at any moment, so a few stalls of one node's make it stand out.
func TestLightPacketLossEverywhereMovesNothingOnceItIsKnown(t *testing.T) {
	losePacketsEverywhere(t, 80*time.Millisecond)
}

// TCP turns packet loss into stalls of one connection at a time, for one retransmission
// timeout or two. After two the connection is replaced, and what it held is lost.
func losePacketsEverywhere(t *testing.T, every time.Duration) {
	s := begin(t, five)
	s.trickle()
	s.Run(15 * time.Second)
	s.Every(every, func() {
		sender := s.Nodes[s.Rand.IntN(len(s.Nodes))]
		receiver := s.Others(sender)[s.Rand.IntN(len(s.Nodes)-1)]
		lane := []peer.Lane{peer.Control, peer.Replication}[s.Rand.IntN(2)]
		connection := all(from(sender), to(receiver), func(m sim.Message) bool { return m.Lane == lane })
		if s.Chance(0.05) {
			s.After(s.Between(500*time.Millisecond, 800*time.Millisecond), s.Hold(connection).Discard)
		} else {
			s.After(200*time.Millisecond, s.Hold(connection).Release)
		}
	})
	s.Run(20 * time.Second) // Its start may be taken for one node's failure.
	epochs := s.epochs()
	clear(s.Reached)
	s.Run(40 * time.Second)
	s.expect(s.epochs() == epochs, "%d epochs ended", s.epochs()-epochs)
	atMost(s, "verdicts of slowness", s.Reached[string(coverage.FoundSlow)], 0)
}
