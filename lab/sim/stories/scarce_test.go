package stories

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories many clients each append a little. With a packet for each
// message, a node would receive about 25,000 a second.
const (
	throngClients, throngNodes, throngShards = 150, 4, 16
	throngRate                               = 20_000
	scarcePackets, plentyOfPackets           = 15_000, 1_000_000
)

// A throng is a cluster and those clients.
type throng struct {
	*story
	clients []*sim.Client
	streams []string
	// rate is the appends a second, and may be changed at any time.
	rate float64
	// waits has those of the appends that have been acknowledged, since it was last cleared.
	waits []time.Duration
}

func beginThrong(t *testing.T, packetRate int) *throng {
	t.Helper()
	return beginThrongOf(t, packetRate, (*sim.Cluster).NewClient)
}

func beginThrongOf(t *testing.T, packetRate int, newClient func(*sim.Cluster) *sim.Client) *throng {
	t.Helper()
	return joinThrong(begin(t, sim.Config{Nodes: throngNodes, Shards: throngShards, PacketRate: packetRate}), newClient)
}

func joinThrong(story *story, newClient func(*sim.Cluster) *sim.Client) *throng {
	s := &throng{story: story, rate: throngRate}
	for shard := range record.ShardID(throngShards) {
		s.streams = append(s.streams, s.NameIn(shard))
	}
	for i := range throngClients {
		client := newClient(s.Cluster)
		s.clients = append(s.clients, client)
		client.Keep(client.Register(s.streams[i%throngShards], client.Unique(), 3*time.Second).Must())
	}
	random := rand.New(rand.NewPCG(*seed, 1))
	var arrive func()
	arrive = func() {
		client, sent := s.clients[random.IntN(throngClients)], s.Now()
		client.Append(s.streams[random.IntN(len(s.streams))], client.Unique()).Then = func(op *sim.Op) {
			s.expect(op.Err == nil, "an append failed: %v", op.Err)
			s.waits = append(s.waits, s.Now()-sent)
		}
		s.After(time.Duration(random.ExpFloat64()*float64(time.Second)/s.rate), arrive)
	}
	arrive()
	return s
}

// measure lets time pass, and returns the 99th percentile and the longest of the waits that ended in it.
func (s *throng) measure(d time.Duration) (p99, longest time.Duration) {
	s.t.Helper()
	s.waits = nil
	packets := s.Nodes[1].Packets
	s.Run(d)
	s.expect(float64(len(s.waits)) > 0.8*s.rate*d.Seconds(), "only %d appends were acknowledged in %v", len(s.waits), d)
	slices.Sort(s.waits)
	p99, longest = s.waits[len(s.waits)*99/100], s.waits[len(s.waits)-1]
	s.t.Logf("p50 %v, p99 %v, longest %v; a spacing of %v, and %.0f packets a second",
		s.waits[len(s.waits)/2], p99, longest, s.Nodes[1].Spacing(), float64(s.Nodes[1].Packets-packets)/d.Seconds())
	return p99, longest
}

func TestScarcePacketsMakeBatchesGrow(t *testing.T) {
	s := beginThrong(t, scarcePackets)
	s.Run(1500 * time.Millisecond)
	p99, _ := s.measure(500 * time.Millisecond)
	s.expect(p99 < 100*time.Millisecond, "the 99th percentile of the waits is %v", p99)

	s.Unplug(s.Nodes[0])
	_, longest := s.measure(time.Second)
	s.expect(longest < 250*time.Millisecond, "an append waited %v for the loss of a node", longest)
}

// The queues drop packets before they have made any wait for long.
func TestDroppedPacketsMakeBatchesGrow(t *testing.T) {
	s := beginThrong(t, scarcePackets)
	for _, n := range s.Nodes {
		n.ShortenQueue(3 * time.Millisecond)
	}
	s.Run(1500 * time.Millisecond)
	p99, _ := s.measure(time.Second)
	s.expect(p99 < 100*time.Millisecond, "the 99th percentile of the waits is %v", p99)
}

func TestPlentyOfPacketsAddsNoWait(t *testing.T) {
	s := beginThrong(t, plentyOfPackets)
	_, longest := s.measure(500 * time.Millisecond)
	s.expect(longest < 5*time.Millisecond, "an append waited %v", longest)
	s.expectNoSpacing()
}

func (s *throng) expectNoSpacing() {
	s.t.Helper()
	for _, n := range s.Nodes {
		s.expect(n.Spacing() == 0, "%v has a spacing of %v", n, n.Spacing())
	}
}

func TestTheSpacingEndsWithTheScarcity(t *testing.T) {
	s := beginThrong(t, scarcePackets)
	s.RunUntil(time.Second, func() bool { return s.Nodes[1].Spacing() > 20*time.Millisecond })
	s.rate = throngRate / 20
	s.Run(4 * time.Second)
	s.expectNoSpacing()
	_, longest := s.measure(500 * time.Millisecond)
	s.expect(longest < 5*time.Millisecond, "an append waited %v", longest)
}

// Every envelope takes 20 ms more.
func TestDistanceIsNoScarcity(t *testing.T) {
	s := beginThrong(t, plentyOfPackets)
	s.rate = throngRate / 100
	s.Drop(func(m sim.Message) bool {
		s.After(20*time.Millisecond, func() { s.Deliver(m) })
		return true
	})
	s.Run(10 * time.Second) // A longer way passes for a queue until the shorter one is forgotten.
	s.rate = throngRate
	s.measure(500 * time.Millisecond)
	s.expectNoSpacing()
}

// The shard's records reach no follower, so its writer answers none of its appends.
func TestADeadShardHoldsUpNoOthersInItsExchanges(t *testing.T) {
	s := beginThrong(t, scarcePackets)
	s.Run(1500 * time.Millisecond)
	dead := s.streams[0]
	s.streams = s.streams[1:]
	s.Drop(func(m sim.Message) bool {
		m.Replicates = slices.DeleteFunc(m.Replicates, func(r peer.Replicate) bool { return r.Run.Shard == 0 })
		return false
	})
	answered := 0
	s.Every(20*time.Millisecond, func() {
		for _, client := range s.clients[:20] {
			client.Append(dead, client.Unique()).Then = func(*sim.Op) { answered++ }
		}
	})
	_, longest := s.measure(700 * time.Millisecond)
	s.expect(answered == 0 && s.Writer(0).Spacing() > 0, "the shard has answered %d appends, or its writer has no spacing", answered)
	s.expect(longest < 100*time.Millisecond, "an append to another shard waited %v", longest)
}
