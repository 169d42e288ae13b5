package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

func TestClientsBehindABalancerRideThroughTheLossOfAnyNode(t *testing.T) {
	faults := map[string][2]func(*sim.Node){
		"frozen": {(*sim.Node).Pause, (*sim.Node).Resume},
		"killed": {(*sim.Node).Kill, (*sim.Node).Start},
	}
	for name, fault := range faults {
		for _, onlySeeds := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", onlySeeds), func(t *testing.T) {
				s := begin(t, sim.Config{Nodes: 5})
				var clients []*sim.Client
				var watches []*sim.Watch
				for range 8 {
					client := s.NewClientBehindBalancer(onlySeeds)
					clients, watches = append(clients, client), append(watches, client.Watch(&api.Filter{Kind: api.Filter_STREAM, Name: orders}))
				}
				events := 0
				for _, n := range s.Nodes {
					s.Run(8 * time.Second)
					fault[0](n)
					atMost(s, "longest wait", s.appendFromEach(clients), 250*time.Millisecond)
					s.Run(250 * time.Millisecond)
					events += len(clients)
					for _, w := range watches {
						s.expect(len(w.Events()) == events, "a watch has %d of %d events", len(w.Events()), events)
					}
					fault[1](n)
				}
			})
		}
	}
}

func relaysRequests(m sim.Message) bool {
	return slices.ContainsFunc(m.Batches, func(b peer.Batch) bool { return len(b.Messages) > 0 && b.Messages[0].IsRequest() })
}

func (s *story) clientsBehindABalancer(count int) (clients []*sim.Client) {
	for range count {
		clients = append(clients, s.NewClientBehindBalancer(true))
	}
	s.appendFromEach(clients)
	s.Run(2 * time.Second)
	return clients
}

// A slow relay answers every ping, and would delay its clients' work for every shard.
func TestASlowNodeLosesItsRelayedClientsWithItsShards(t *testing.T) {
	const delay = 55 * time.Millisecond
	s := begin(t, five)
	s.trickle()
	clients := s.clientsBehindABalancer(20)
	relayed := s.overhear(all(from(s.Others(s.Writer(s.ShardOf(orders)))...), relaysRequests))
	s.appendFromEach(clients)
	s.expect(len(*relayed) > 0, "no client has another node than the writer for its relay")
	slow := (*relayed)[0].From
	s.delay(delay, from(slow))
	s.untilRelieved(slow)
	s.Run(2 * time.Second)
	atMost(s, "longest wait", s.appendFromEach(clients), delay/2)
}

// Clients that have learnt to be patient would leave a silent relay only long after its shards have moved.
func TestARelayedClientWaitsLittleLongerForASilentNodeThanADirectOne(t *testing.T) {
	s := begin(t, five)
	s.trickle()
	clients := s.clientsBehindABalancer(20)
	for _, n := range s.Nodes {
		n.SyncTime = 80 * time.Millisecond
	}
	for range 15 {
		s.appendFromEach(clients)
	}
	for _, n := range s.Nodes {
		n.SyncTime = 0
	}
	s.Run(time.Second)

	s.Writer(s.ShardOf(orders)).Pause()
	began := s.Now()
	var relayed []*sim.Op
	for _, client := range clients {
		relayed = append(relayed, client.Append(orders, client.Unique()))
	}
	s.save(s.client.Unique())
	direct := s.Now() - began
	for _, op := range relayed {
		op.Must()
	}
	atMost(s, "relayed clients' wait", s.Now()-began, direct*3/2)
}

func TestARelayedClientSendsAllItsWorkByOneNode(t *testing.T) {
	s := begin(t, five)
	client := s.NewClientBehindBalancer(true)
	s.Run(5 * time.Second)
	sent := s.overhear(relaysRequests)
	for shard := range record.ShardID(five.Shards) {
		client.Append(s.NameIn(shard), "event").Must()
	}
	for _, m := range *sent {
		s.expect(m.From == (*sent)[0].From, "both %v and %v have relayed", m.From, (*sent)[0].From)
	}
}

func TestARelayGoesOnDuringALongTurnOfItsNode(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, FiniteCPU: true})
	node := s.Others(s.Writer(0))[0]
	client := s.NewClientOf(node)
	client.Append(orders, "before").Must()
	node.Occupy(200 * time.Millisecond)
	atMost(s, "wait", s.appendFromEach([]*sim.Client{client}), 50*time.Millisecond)
}

func TestScarcePacketsMakeARelaysBatchesGrow(t *testing.T) {
	s := beginThrongOf(t, scarcePackets, func(c *sim.Cluster) *sim.Client { return c.NewClientBehindBalancer(true) })
	s.Run(1500 * time.Millisecond)
	p99, _ := s.measure(500 * time.Millisecond)
	atMost(s.story, "99th percentile of the waits", p99, 100*time.Millisecond)

	// Clients that left a relay for being late would add all their watches and writes to the load.
	late := s.Nodes[1]
	relayedIn := func(d time.Duration) uint64 {
		before := late.Status().Counters["request_forwarded"]
		s.Run(d)
		return late.Status().Counters["request_forwarded"] - before
	}
	before := relayedIn(200 * time.Millisecond)
	late.Overload()
	s.Run(150 * time.Millisecond)
	late.CatchUp()
	s.Run(200 * time.Millisecond)
	after := relayedIn(200 * time.Millisecond)
	s.expect(after > before*2/3, "a relay that was late passes on %d requests, in place of %d", after, before)

	s.Unplug(s.Nodes[0])
	_, longest := s.measure(time.Second)
	atMost(s.story, "wait for the loss of a node", longest, 250*time.Millisecond)
}
