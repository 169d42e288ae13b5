package stories

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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
	s := &throng{story: begin(t, sim.Config{Nodes: throngNodes, Shards: throngShards, PacketRate: packetRate}), rate: throngRate}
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
