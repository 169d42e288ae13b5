//go:build slow

package stories

import (
	"testing"

	"github.com/harborline/tideline/lab/sim"
)

func TestAFreezeOnBusyLinksIsSoonForgotten(t *testing.T) {
	c := beginCrowd(t, sim.Config{LinkRate: 100e6 / 8, Shards: 256}, 950, 8000, direct)
	c.Nodes[0].Pause()
	c.play(5)
	c.Nodes[0].Resume()
	for _, s := range c.play(2) {
		atMost(c.story, "the wait of an append after the thaw", s.longest, 2*calmWait)
	}
	c.expectCalm(15)
	for _, s := range c.seconds[c.elapsed()-15 : c.elapsed()] {
		atMost(c.story, "the wait of an append during repair", s.longest, calmWait/2)
	}
	c.expect(c.Nodes[0].Status().RepairBacklog == 0, "repair is still under way")
	for i, s := range c.seconds {
		if s.failed > 0 {
			t.Errorf("%d appends failed in second %d", s.failed, i)
		}
	}
}

// viaOneNode makes a client that reaches only one node, which passes its requests on.
func viaOneNode(s *story, i int) *sim.Client { return s.NewClientOf(s.Nodes[i%len(s.Nodes)]) }

// Two thirds of the events cross a link once more, on their way to the writer.
func TestThreeTimesWhatTheLinksCarryKeepsThemFullThroughForwarders(t *testing.T) {
	const capacity = linkCapacity * 9 / 11
	beginCrowd(t, sim.Config{LinkRate: linkRate}, capacity/2, linkEventBytes, viaOneNode).overload(capacity)
}

func TestThreeTimesWhatTheCPUsCarryKeepsThemBusy(t *testing.T) {
	// A tenth of the time goes on turns and look-ups.
	capacity := 0.9 * 3 / sim.AppendCost.Seconds()
	beginCrowd(t, sim.Config{FiniteCPU: true}, capacity/2, 0, direct).overload(capacity)
}
