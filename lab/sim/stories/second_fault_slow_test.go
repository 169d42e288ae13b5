//go:build slow

package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/lab/sim"
)

// Its heartbeats arrive, so it counts only as slow. But it can commit nothing, whoever follows it.
func TestAWriterWhoseRecordsReachNobodyAlwaysLosesItsShards(t *testing.T) {
	for name, test := range map[string]struct {
		config sim.Config
		before func(*story)
	}{
		"when a dead node has the budget": {five, func(s *story) { s.Nodes[1].Crash() }},
		"when the shards are on probation": {sim.Config{Shards: 6}, func(s *story) {
			for _, calm := range []time.Duration{10 * time.Second, 15 * time.Second, 22 * time.Second, 0} {
				s.stall(time.Second, calm, s.Nodes[1])
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, test.config)
			test.before(s)
			longestWait := s.trickle()
			s.Run(5 * time.Second)
			mute := s.Nodes[0]
			s.Drop(all(from(mute), on(peer.Replication), func(m sim.Message) bool {
				*m.Envelope = peer.Envelope{From: m.Envelope.From} // If nothing arrived, another lane would take over.
				return false
			}))
			s.Run(3 * time.Second)
			s.expect(len(s.writtenBy(mute)) == 0, "it still writes shards %v", s.writtenBy(mute))
			s.Run(5 * time.Second)
			longestWait()
			s.Run(10 * time.Second)
			atMost(s, "longest wait", longestWait(), 10*time.Millisecond)
		})
		t.Run(name+", unless another lane takes them", func(t *testing.T) {
			s := begin(t, test.config)
			test.before(s)
			longestWait := s.trickle()
			s.Run(5 * time.Second)
			s.Drop(all(from(s.Nodes[0]), on(peer.Replication)))
			s.Run(8 * time.Second)
			atMost(s, "longest wait at first", longestWait(), 3*time.Second)
			s.Run(10 * time.Second)
			atMost(s, "longest wait", longestWait(), 10*time.Millisecond)
		})
	}
}

// A probation gives way to any other node's trouble, but not to the point of being none.
func TestAFlappingNodeComesToRestBesideAnotherFault(t *testing.T) {
	for name, strike := range map[string]func(*story, *sim.Node){
		"a full disk":    func(_ *story, n *sim.Node) { n.FillDisk() },
		"a distant node": func(s *story, n *sim.Node) { s.far(n) },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5, Shards: 5})
			strike(s, s.Nodes[1])
			s.throttle(s.Nodes[0], 1200*time.Millisecond, 10*time.Second)
			s.Run(200 * time.Second)
			atMost(s, "epochs", s.epochsIn(30*time.Second), 0)
		})
	}
}

// It is stuck only during a long sync, and looks well once it has nothing to write.
func TestADiskWhoseSyncsTakeSecondsStaysOutOfEveryShard(t *testing.T) {
	s := begin(t, five)
	s.trickle()
	n := s.bystander()
	n.SlowDisk(4 * time.Second)
	s.Run(30 * time.Second)
	atMost(s, "epochs", s.epochsIn(30*time.Second), 0)
	_, serves := s.roles(n)
	atMost(s, "shards that it serves", serves, 0)
}
