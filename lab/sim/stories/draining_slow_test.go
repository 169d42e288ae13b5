//go:build slow

package stories

import (
	"testing"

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
