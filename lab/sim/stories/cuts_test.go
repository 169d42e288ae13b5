package stories

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// `make sim-cuts` sets these.
var (
	cutNodes    = flag.Int("cuts.nodes", 4, "the size of the cluster whose links are cut")
	cutPatterns = flag.Int("cuts.patterns", 4, "how many patterns of cuts to try: all that there are, or else random ones")
	cutLanes    = flag.String("cuts.lanes", "all", "what a cut loses: all, control, replication, bulk or data")
)

var lanesNamed = map[string][]peer.Lane{
	"all":         {peer.Control, peer.Replication, peer.Bulk, peer.ForwardedRenewals, peer.ForwardedWrites, peer.ForwardedReads},
	"control":     {peer.Control},
	"replication": {peer.Replication},
	"bulk":        {peer.Bulk},
	"data":        {peer.Replication, peer.Bulk},
}

// cuts has the pairs of nodes of which the second doesn't hear the first.
type cuts [][2]*sim.Node

// patternOfCuts returns a pattern by its number. If there are too many to try them all, it is a random one.
func patternOfCuts(nodes []*sim.Node, number int) (c cuts) {
	links := len(nodes) * (len(nodes) - 1)
	exhaustive := links < 32 && *cutPatterns >= 1<<links
	random := rand.New(rand.NewPCG(uint64(number), *seed))
	density, bothWays := []float64{0.05, 0.1, 0.2, 0.3, 0.45}[random.IntN(5)], !exhaustive && random.IntN(2) == 0
	for i, a := range nodes {
		for j, b := range nodes {
			if i == j || bothWays && i > j {
				continue
			}
			if exhaustive && number&1 == 1 || !exhaustive && random.Float64() < density {
				if c = append(c, [2]*sim.Node{a, b}); bothWays {
					c = append(c, [2]*sim.Node{b, a})
				}
			}
			number >>= 1
		}
	}
	return c
}

func (c cuts) talk(a, b *sim.Node) bool {
	return !slices.Contains(c, [2]*sim.Node{a, b}) && !slices.Contains(c, [2]*sim.Node{b, a})
}

// reach returns the nodes that have a path to one, by links that work both ways.
func (c cuts) reach(from *sim.Node, nodes []*sim.Node) []*sim.Node {
	reached := []*sim.Node{from}
	for i := 0; i < len(reached); i++ {
		for _, n := range nodes {
			if c.talk(reached[i], n) && !slices.Contains(reached, n) {
				reached = append(reached, n)
			}
		}
	}
	return reached
}

// mustServe reports whether a shard's writer can talk to a follower, or its
// followers can talk to each other and have a path to two voters that can too.
func (s *story) mustServe(shard record.ShardID, c cuts) bool {
	r := s.Replicas(shard)
	if slices.ContainsFunc(r[1:], func(follower *sim.Node) bool { return c.talk(r[0], follower) }) {
		return true
	}
	return len(r) == 3 && c.talk(r[1], r[2]) && slices.ContainsFunc(c.reach(r[1], s.Nodes), func(a *sim.Node) bool {
		return slices.Contains(s.Voters(), a) && slices.ContainsFunc(s.Voters(), func(b *sim.Node) bool { return a != b && c.talk(a, b) })
	})
}

// keepAppending appends to every shard five times a second, and counts the acknowledgements.
func (s *story) keepAppending() (acknowledged []int) {
	acknowledged = make([]int, len(s.Map().Shards))
	client := s.NewClient()
	client.Timeout = 2 * time.Second
	for shard := range acknowledged {
		name := s.NameIn(record.ShardID(shard))
		s.Every(200*time.Millisecond+time.Duration(shard)*time.Millisecond, func() {
			client.Append(name, client.Unique()).Then = func(op *sim.Op) {
				if op.Err == nil {
					acknowledged[shard]++
				}
			}
		})
	}
	return acknowledged
}

// endure makes cuts that last. It wants the shards that can to serve, their
// epochs to come to rest, and all to serve once the cuts have healed.
func (s *story) endure(c cuts, lanes []peer.Lane) {
	s.t.Helper()
	acknowledged := s.keepAppending()
	s.Run(5 * time.Second)
	var couldServe []bool
	for shard := range record.ShardID(len(acknowledged)) {
		couldServe = append(couldServe, s.mustServe(shard, c))
	}
	var rule *sim.Rule
	rule = s.Drop(func(m sim.Message) bool {
		rule.Caught = nil
		return slices.Contains(lanes, m.Lane) && slices.Contains(c, [2]*sim.Node{m.From, m.To})
	})
	s.Run(20 * time.Second)

	clear(acknowledged)
	before := s.Map()
	s.Run(10 * time.Second)
	for shard := range record.ShardID(len(acknowledged)) {
		changes := s.Epoch(shard) - before.Shards[shard].Open().Epoch
		s.expect(changes <= 2, "with the cuts %v, shard %d changed its epoch %d times in 10 s, last for %q", c, shard, changes, s.Map().Shards[shard].Open().Reason)
		s.expect(acknowledged[shard] >= 25 || !couldServe[shard] && !s.mustServe(shard, c),
			"with the cuts %v, shard %d on %v took %d appends in 10 s", c, shard, s.Replicas(shard), acknowledged[shard])
	}
	s.expect(s.Map().Version-before.Version <= 12, "with the cuts %v, there were %d maps in 10 s", c, s.Map().Version-before.Version)

	s.Heal()
	s.Run(8 * time.Second)
	clear(acknowledged)
	s.Run(2 * time.Second)
	s.expect(!slices.Contains(acknowledged, 0), "after the cuts %v have healed, the shards take %v appends", c, acknowledged)
}

func TestShardsServeAndRestUnderAnyLastingCuts(t *testing.T) {
	t.Parallel()
	for number := range *cutPatterns {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: *cutNodes, Shards: 2 * *cutNodes})
			s.endure(patternOfCuts(s.Nodes, number), lanesNamed[*cutLanes])
		})
	}
}

// between returns the cuts from each of some nodes to each of some others.
func between(senders, receivers []*sim.Node) (c cuts) {
	for _, a := range senders {
		for _, b := range receivers {
			c = append(c, [2]*sim.Node{a, b})
		}
	}
	return c
}

func TestWritersStayWhenTwoZonesLoseTheirLink(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 6, Zones: 3, Shards: 12})
	zoneOf := func(n *sim.Node) []*sim.Node {
		return slices.DeleteFunc(slices.Clone(s.Nodes), func(other *sim.Node) bool { return other.Zone() != n.Zone() })
	}
	a, b := zoneOf(s.Nodes[0]), zoneOf(s.Nodes[1])
	s.endure(slices.Concat(between(a, b), between(b, a)), lanesNamed["all"])
}

// Two voters can send, but hear only each other. They have the epoch store, and would get no answer to a seal.
func TestNodesThatHearNoAnswerSealNoWorkingShard(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 12})
	deaf := []*sim.Node{s.Leader(), slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == s.Leader() })[0]}
	s.endure(between(s.Others(deaf...), deaf), lanesNamed["all"])
}

// chain cuts every link but those from each node to the next.
func (s *story) chain(nodes ...*sim.Node) {
	for i, a := range nodes {
		for _, b := range nodes[min(i+2, len(nodes)):] {
			s.Cut(a, b)
		}
	}
}

func TestAShardFailsOverThroughSeveralRelays(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, a, b := s.cast()
	voters := slices.DeleteFunc(s.Voters(), func(n *sim.Node) bool { return n == s.Leader() })
	s.chain(a, b, voters[0], voters[1], s.Leader())
	s.Run(time.Second)
	writer.Crash()
	s.save("after")
	s.end("after")
}

// The writer ends its epoch just as it is cut off with a follower. Its close gets out, and only one node's messages get in.
func TestAWriterIsToldOfAnEpochThatItCannotAskFor(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, a, _ := s.cast()
	epoch, teller := s.Epoch(0), s.Others(writer, a, s.Leader())[0]
	proposed := s.Hold(all(from(writer), proposals))
	s.Seal(0)
	proposed.Wait()
	s.Isolate(writer, a)
	s.Mend(teller, writer)
	s.CutOneWay(writer, teller)
	proposed.Release()
	s.untilClosed(epoch)
	s.until(func() bool { return writer.Map().Shards[0].Open().Epoch > epoch })
	s.expectCode(s.offer(writer, "after"), api.Code_OK)
	s.end("after")
}

// The same, but nothing gets in.
func TestTwoReplicasServeThoughTheyAreCutOffInAChangeOfEpoch(t *testing.T) {
	if knownbug.Expect(t, "cut-off-in-a-change-of-epoch", `the writer and a follower can talk, and take no append`) {
		return
	}
	s := beginApart(t, sim.Config{})
	writer, a, _ := s.cast()
	proposed := s.Hold(all(from(writer), proposals))
	s.Seal(0)
	proposed.Wait()
	s.Isolate(writer, a)
	proposed.Release()
	s.expect(s.client.Append(orders, "after").Wait().Err == nil, "the writer and a follower can talk, and take no append")
}

// A writer and a follower are cut off together. They still hear one node, which has yet to say that it
// no longer hears them, as when it takes them for far.
func TestAWriterSealsNothingOnTheWordOfARelayThatNoLongerHearsIt(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, a, b := s.cast()
	relay := s.Others(writer, a, b, s.Leader())[0]
	s.Isolate(writer, a)
	s.Mend(relay, writer)
	s.CutOneWay(writer, relay)
	s.Drop(all(from(relay), to(writer), heartbeats, func(m sim.Message) bool {
		m.Heartbeat.Unheard = nil
		return false
	}))
	s.Run(4 * time.Second)
	s.expectCode(s.offer(writer, "after"), api.Code_OK)
	s.end("after")
}

// A partition leaves a writer without the epoch store just before it would replace a follower.
// The other follower is slower to notice, and for a moment still offers a way there.
func TestAWriterThatHasJustLostTheLeaderSealsNoWorkingShard(t *testing.T) {
	s := beginApart(t, sim.Config{})
	writer, a, b := s.cast()
	leader := s.Leader()
	b.Crash()
	s.Run(timing.ReplaceAfter - 250*time.Millisecond)
	s.Isolate(writer, a, s.Others(writer, a, b, leader)[0])
	s.Mend(leader, a)
	s.CutOneWay(a, leader)
	s.Drop(all(from(leader), to(a), heartbeats, func(m sim.Message) bool {
		m.Heartbeat.Unheard = nil
		return false
	}))
	s.Run(480 * time.Millisecond)
	s.Cut(leader, a)
	s.Run(4 * time.Second)
	s.expectCode(s.offer(writer, "after"), api.Code_OK)
	s.end("after")
}
