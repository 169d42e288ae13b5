package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

// shedding makes a client whose appends wait only briefly in a lasting overload.
func shedding(s *story, _ int) *sim.Client {
	client := s.NewClient()
	client.ShedAfter = 250 * time.Millisecond
	return client
}

// cpuCapacity is what three finite CPUs carry in a second. A tenth of their time goes on turns and look-ups.
var cpuCapacity = 0.9 * 3 / sim.AppendCost.Seconds()

// shedOverload offers three times the capacity for 10 s, and wants the backlog gone 3 s later.
func (c *crowd) shedOverload(capacity float64) {
	c.t.Helper()
	usual := c.rate
	c.rate = 3 * capacity
	c.play(5)
	c.expectCarried(capacity, time.Second)
	last := c.seconds[c.elapsed()-1]
	atMost(c.story, "the wait of an append that was acknowledged in the overload", last.longest, time.Second)
	c.rate = usual
	c.play(3)
	c.expect(float64(c.backlog) < usual/5, "%d appends still wait 3 s after the overload", c.backlog)
	c.expectNoFailure(3)
}

func (c *crowd) expectNoFailure(seconds int) {
	c.t.Helper()
	for i, s := range c.play(seconds) {
		c.expect(s.failed == 0, "%d appends failed in second %d", s.failed, i)
	}
}

func TestSheddingEndsTheBacklogOfFullLinks(t *testing.T) {
	beginCrowd(t, sim.Config{LinkRate: linkRate}, linkCapacity/2, linkEventBytes, shedding).shedOverload(linkCapacity)
}

func TestSheddingEndsTheBacklogOfFullCPUs(t *testing.T) {
	beginCrowd(t, sim.Config{FiniteCPU: true}, 0.7*cpuCapacity, 0, shedding).shedOverload(cpuCapacity)
}

// expectRationedWithoutFailure wants a backlog that would have been shed, had no fault caused it.
func (c *crowd) expectRationedWithoutFailure(seconds int) {
	c.t.Helper()
	c.expectNoFailure(5)
	rationed := c.backlog > 0 && c.seconds[c.elapsed()-1].longest > 500*time.Millisecond
	c.expect(rationed, "the backlog was gone before any append could have been shed")
	c.expectNoFailure(seconds - 5)
}

func TestNothingIsShedAfterAnOutage(t *testing.T) {
	outages := map[string]func(*sim.Node){"frozen": (*sim.Node).Pause, "killed": (*sim.Node).Kill, "disks": (*sim.Node).StallDisk}
	returns := map[string]func(*sim.Node){"frozen": (*sim.Node).Resume, "killed": (*sim.Node).Start, "disks": (*sim.Node).ResumeDisk}
	for name, begin := range outages {
		t.Run(name, func(t *testing.T) {
			c := beginCrowd(t, sim.Config{LinkRate: linkRate}, 0.7*linkCapacity, linkEventBytes, shedding)
			for _, n := range c.Nodes {
				begin(n)
			}
			c.expectNoFailure(4)
			for _, n := range c.Nodes {
				returns[name](n)
			}
			c.expectRationedWithoutFailure(25)
		})
	}
}

// The two nodes that are left have too little CPU, so the backlog grows until the third is back.
func TestNothingIsShedInAFailover(t *testing.T) {
	c := beginCrowd(t, sim.Config{FiniteCPU: true}, 0.7*cpuCapacity, 0, shedding)
	c.Nodes[0].Pause()
	c.rate = 1.1 * cpuCapacity
	c.expectRationedWithoutFailure(8)
	c.Nodes[0].Resume()
	c.rate = 0.5 * cpuCapacity
	c.expectNoFailure(10)
}

func TestNothingIsShedWhenTheRouteBetweenNodesGrowsLonger(t *testing.T) {
	c := beginCrowd(t, sim.Config{}, 1000, 200, shedding)
	for _, oneWay := range []time.Duration{10 * time.Millisecond, 75 * time.Millisecond} {
		c.Distance = func(_, _ *sim.Node) time.Duration { return oneWay }
		c.expectNoFailure(15)
	}
}
