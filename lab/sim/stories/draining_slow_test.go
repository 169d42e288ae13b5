//go:build slow

package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

func TestABusyClusterHasDrainedAMinuteAfterAnOverload(t *testing.T) {
	if knownbug.Expect(t, "overload-drains-slowly", `appends still wait a minute after`) {
		return
	}
	capacity := 0.9 * 3 / sim.AppendCost.Seconds()
	usual := 0.7 * capacity
	c := beginCrowd(t, sim.Config{FiniteCPU: true}, usual, 0, direct)
	c.play(10)
	c.expect(float64(c.backlog) < usual/2, "the usual load leaves %d appends waiting", c.backlog)
	c.rate = 3 * capacity
	c.play(20)
	c.rate = usual
	c.play(60)
	c.expect(float64(c.backlog) < usual/2, "%d appends still wait a minute after the overload", c.backlog)
}

// ratesIn lets d pass, and returns the appends a second that each node acknowledged meanwhile.
func (c *crowd) ratesIn(d time.Duration) map[string]float64 {
	clear(c.ackedBy)
	c.Run(d)
	rates := map[string]float64{}
	for writer, count := range c.ackedBy {
		rates[writer] = count / d.Seconds()
	}
	return rates
}

// docs/limits.md has the bound.
func TestAnOverloadDrainsWithinItsBound(t *testing.T) {
	capacity := 0.9 * 3 / sim.AppendCost.Seconds()
	usual := 0.7 * capacity
	c := beginCrowd(t, sim.Config{FiniteCPU: true}, usual, 0, direct)
	timeout := c.client.Timeout
	c.play(10)
	c.expect(float64(c.backlog) < usual/2, "the usual load leaves %d appends waiting", c.backlog)
	c.rate = 3 * capacity
	c.play(20)
	c.rate = usual
	ended := c.Now()

	capacities, carried := c.ratesIn(timeout), 0.0 // Every node still has a backlog.
	for _, rate := range capacities {
		carried += rate
	}
	c.expect(carried >= 0.9*capacity, "the nodes carry only %.0f appends a second", carried)
	c.expect(float64(c.backlog) <= usual*timeout.Seconds(), "%d appends wait one timeout after the overload", c.backlog)

	for ; float64(c.backlog) >= usual/2; c.play(1) {
		c.expect(c.Now()-ended < 15*timeout, "%d appends still wait", c.backlog)
	}
	took, busiest := c.Now()-ended, 0.0
	for writer, load := range c.ratesIn(timeout) {
		busiest = max(busiest, load/capacities[writer])
	}
	bound := time.Duration(float64(timeout) / (1 - busiest))
	t.Logf("it took %v, and the bound is %v with the busiest node at %.0f%%", took, bound, 100*busiest)
	c.expect(took <= bound, "the overload took %v to drain, want at most %v", took, bound)
}
