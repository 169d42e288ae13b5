package stories

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories clients offer more than the links or the CPUs can carry. Their appends arrive
// at a rate that doesn't depend on the answers, and each client also holds a lease.

var chart = flag.Bool("chart", false, "print each second of a story about overload")

const (
	crowdClients, crowdShards = 50, 64
	// Every node receives every event once, so three nodes carry about linkCapacity a second.
	linkRate, linkEventBytes, linkCapacity = 2_500_000, 4000, 560
	// calmWait is well above any wait of a cluster with room.
	calmWait = 100 * time.Millisecond
)

// A crowd is a cluster and many clients.
type crowd struct {
	*story
	// rate is the appends a second, and may be changed at any time.
	rate    float64
	seconds []crowdSecond
	began   time.Duration
	backlog int
	// ackedBy counts the appends that each node has acknowledged.
	ackedBy map[string]float64
}

// A crowdSecond has what ended in one second.
type crowdSecond struct {
	acked, failed   int
	longest, lookup time.Duration
}

func beginCrowd(t *testing.T, config sim.Config, rate float64, eventBytes int, newClient func(*story, int) *sim.Client) *crowd {
	t.Helper()
	config.Shards = cmp.Or(config.Shards, crowdShards)
	c := &crowd{story: begin(t, config), rate: rate, ackedBy: map[string]float64{}}
	var streams []string
	for shard := range record.ShardID(config.Shards) {
		streams = append(streams, c.NameIn(shard))
	}
	var clients []*sim.Client
	for i := range crowdClients {
		client := newClient(c.story, i)
		clients = append(clients, client)
		client.Keep(client.Register(streams[i%len(streams)], client.Unique(), 10*time.Second).Must())
	}
	c.began = c.Now()
	random := rand.New(rand.NewPCG(*seed, 1)) // The arrivals are the same whatever the cluster does.
	popular, padding := rand.NewZipf(random, 1.1, 8, uint64(config.Shards-1)), strings.Repeat("x", eventBytes)
	var arrive func()
	arrive = func() {
		client := clients[random.IntN(crowdClients)]
		c.offer(client, streams[popular.Uint64()], client.Unique()+padding)
		c.After(time.Duration(random.ExpFloat64()*float64(time.Second)/c.rate), arrive)
	}
	arrive()
	c.Every(50*time.Millisecond, func() { c.timeLookup(clients[random.IntN(crowdClients)], streams[random.IntN(len(streams))]) })
	if *chart {
		c.printEachSecond()
	}
	c.Run(3 * time.Second)
	return c
}

func direct(s *story, _ int) *sim.Client { return s.NewClient() }

func (c *crowd) offer(client *sim.Client, stream, event string) {
	sent := c.Now()
	c.backlog++
	client.Append(stream, event).Then = func(op *sim.Op) {
		c.backlog--
		if second := c.second(); op.Err != nil {
			second.failed++
		} else {
			second.acked, second.longest = second.acked+1, max(second.longest, c.Now()-sent)
			c.ackedBy[op.Response.Writer]++
		}
	}
}

// timeLookup times a request that shares its connection with the appends, and needs a follower's word as a renewal does.
func (c *crowd) timeLookup(client *sim.Client, service string) {
	sent := c.Now()
	client.Lookup(c.ShardOf(service), &api.Filter{Kind: api.Filter_SERVICE, Name: service}, 0).Then = func(*sim.Op) { c.second().lookup = max(c.second().lookup, c.Now()-sent) }
}

func (c *crowd) elapsed() int { return int((c.Now() - c.began) / time.Second) }

func (c *crowd) second() *crowdSecond {
	for len(c.seconds) <= c.elapsed() {
		c.seconds = append(c.seconds, crowdSecond{})
	}
	return &c.seconds[c.elapsed()]
}

// play lets whole seconds pass, and returns them.
func (c *crowd) play(seconds int) []crowdSecond {
	first := c.elapsed()
	c.Run(time.Duration(seconds) * time.Second)
	c.second()
	return c.seconds[first : first+seconds]
}

func (c *crowd) printEachSecond() {
	clientBytes, laneBytes, version := c.ClientBytes, c.LaneBytes, c.Map().Version
	c.Every(time.Second, func() {
		c.second()
		s, kB := c.seconds[c.elapsed()-1], func(lane peer.Lane) int { return (c.LaneBytes[lane] - laneBytes[lane]) / 1000 }
		c.t.Logf("%3d s: acked %4d failed %4d backlog %5d longest %6d ms look-up %5d ms maps %3d; kB of clients %5d replication %5d bulk %5d control %4d",
			c.elapsed(), s.acked, s.failed, c.backlog, s.longest.Milliseconds(), s.lookup.Milliseconds(), c.Map().Version-version,
			(c.ClientBytes-clientBytes)/1000, kB(peer.Replication), kB(peer.Bulk), kB(peer.Control))
		clientBytes, laneBytes, version = c.ClientBytes, c.LaneBytes, c.Map().Version
	})
}

func (c *crowd) expectCalm(seconds int) {
	c.t.Helper()
	for _, s := range c.play(seconds) {
		if s.failed > 0 || s.longest > calmWait || s.acked == 0 {
			c.Failf("not calm: in one second %d appends were acknowledged, after up to %v, and %d failed", s.acked, s.longest, s.failed)
		}
	}
}

// speed returns the mean speed of the nodes' CPUs, which wanders if they are finite.
func (c *crowd) speed() (mean float64) {
	for _, n := range c.Nodes {
		mean += cmp.Or(n.Speed(), 1) / float64(len(c.Nodes))
	}
	return mean
}

// expectCarried lets five seconds pass, and wants 80% of the capacity to be acknowledged in them.
func (c *crowd) expectCarried(capacity float64, longestLookup time.Duration) {
	c.t.Helper()
	acked, speed := 0, 0.0
	for range 5 {
		s := c.play(1)[0]
		acked, speed = acked+s.acked, speed+c.speed()/5
		c.expect(s.lookup <= longestLookup, "a look-up took %v", s.lookup)
	}
	capacity *= speed
	c.t.Logf("%.0f%% of the capacity", float64(acked)/5/capacity*100)
	c.expect(float64(acked)/5 >= 0.8*capacity, "%d appends a second were acknowledged, want 80%% of %.0f", acked/5, capacity)
}

// overload offers three times the capacity for 25 s. It wants most of the capacity used also while the oldest
// appends run out of time, which is after 20 s. It wants calm within 5 s of the backlog's end.
func (c *crowd) overload(capacity float64) {
	c.t.Helper()
	usual := c.rate
	c.rate = 3 * capacity
	c.expectCarried(capacity, 2*time.Second) // Look-ups wait behind what was sent before the nodes could object.
	for range 4 {
		c.expectCarried(capacity, 500*time.Millisecond)
	}
	c.rate = usual
	for range 4 { // Later only the busiest node has a backlog.
		c.expectCarried(capacity, 500*time.Millisecond)
	}
	for end := c.Now() + time.Minute; float64(c.backlog) > usual/10; c.play(1) {
		c.expect(c.Now() < end, "%d appends still wait", c.backlog)
	}
	c.play(5)
	c.expectCalm(3)
}

func TestThreeTimesWhatTheLinksCarryKeepsThemFull(t *testing.T) {
	beginCrowd(t, sim.Config{LinkRate: linkRate}, linkCapacity/2, linkEventBytes, direct).overload(linkCapacity)
}
