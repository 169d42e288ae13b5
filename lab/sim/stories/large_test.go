package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// large has copysets, far nodes and quiet sessions.
var large = sim.Config{Nodes: 16, Shards: 48}

// saveEverywhere appends to each shard, which links the client to every node.
func (s *story) saveEverywhere() {
	for shard := range large.Shards {
		s.client.Append(s.NameIn(record.ShardID(shard)), s.client.Unique()).Must()
	}
}

func TestFarNodesSeldomSpeak(t *testing.T) {
	s := begin(t, large)
	messages := s.overhear(anything)
	s.Run(2 * time.Second)
	counts := map[[2]*sim.Node]int{}
	for _, m := range *messages {
		counts[[2]*sim.Node{m.From, m.To}]++
	}
	for pair, count := range counts {
		a, _ := s.Map().MemberAt(pair[0].Addr)
		b, _ := s.Map().MemberAt(pair[1].Addr)
		far := !s.Map().Partners(a.ID)[b.ID] && !a.Voter && !b.Voter
		s.expect(!far || count <= 3, "%v sent %v %d messages", pair[0], pair[1], count)
	}
}

func TestALargeClusterGrowsAndShrinksUnderLoad(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 7, Shards: 24})
	check := s.underLoad()
	for range 2 {
		s.AddNode().Start()
		s.Run(time.Second)
		s.Settle()
	}
	dead := s.Writer(0)
	dead.Crash()
	s.remove(dead)
	check()
}

// The slow node's partners share few shards with each other, so they hear each other's verdicts only with a far node's heartbeat.
func TestASlowNodeOfALargeClusterIsRelieved(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 16, Shards: 16})
	writers := slices.DeleteFunc(s.Others(s.Voters()...), func(n *sim.Node) bool { return len(s.writtenBy(n)) == 0 })
	slow, began := writers[0], s.Now()
	s.delay(30*time.Millisecond, from(slow))
	s.until(func() bool { return len(s.writtenBy(slow)) == 0 })
	atMost(s, "time to relieve it", s.Now()-began, 1500*time.Millisecond)
}
