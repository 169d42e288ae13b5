package sweep

import (
	"fmt"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

// A cell is one combination of circumstances.
type cell struct {
	nodes, zones int
	// load is about how busy the nodes are with no fault, in percent, or light.
	load int
	// stallGap is the mean time between one node's stalls, or 0 if there are none.
	stallGap time.Duration
	fault    fault
}

const light = 0

// A fault strikes one node, and has ended after faultLength.
type fault struct {
	name   string
	strike func(*world, *sim.Node)
}

const faultLength = 20 * time.Second

var (
	noFault = fault{"nofault", func(*world, *sim.Node) {}}
	frozen  = fault{"frozen", func(w *world, n *sim.Node) { w.pause(n, 12*time.Second) }}
	// A limit on CPU lets a process run for a part of each period, here a tenth.
	throttled = fault{"throttled", func(w *world, n *sim.Node) {
		const period = 100 * time.Millisecond
		for at := time.Duration(0); at < faultLength; at += period {
			w.After(at, func() { w.pause(n, period*9/10) })
		}
	}}
	slowDisk = fault{"slowdisk", func(w *world, n *sim.Node) {
		n.SyncTime = 80 * time.Millisecond
		w.After(faultLength, func() { n.SyncTime = 0 })
	}}
)

// cells is a small part of all combinations. Five nodes get every load. The other sizes get
// a fault only at loads that the remaining nodes can carry.
var cells = []cell{
	{5, 0, light, 0, noFault},
	{5, 0, 50, 0, noFault},
	{5, 0, 70, 0, noFault},
	{5, 0, 80, 0, noFault},
	{5, 3, 70, 0, noFault},
	{3, 0, 70, 0, noFault},
	{3, 0, 80, 0, noFault},
	{9, 3, 80, 0, noFault},

	{3, 0, light, time.Minute, noFault},
	{5, 3, light, time.Minute, noFault},
	{9, 3, light, time.Minute, noFault},
	{3, 0, light, 10 * time.Second, noFault},
	{5, 0, light, 10 * time.Second, noFault},
	{5, 3, light, 10 * time.Second, noFault},
	{9, 3, light, 10 * time.Second, noFault},
	{3, 0, 50, 10 * time.Second, noFault},
	{5, 3, 50, 10 * time.Second, noFault},
	{3, 0, 70, time.Minute, noFault},
	{5, 0, 70, time.Minute, noFault},
	{5, 0, 70, 10 * time.Second, noFault},
	{5, 0, 80, time.Minute, noFault},
	{9, 0, 70, time.Minute, noFault},

	{3, 0, light, 10 * time.Second, frozen},
	{5, 3, light, time.Minute, frozen},
	{3, 0, 50, 0, frozen},
	{5, 3, 50, time.Minute, frozen},
	{5, 0, 70, 0, frozen},
	{5, 0, 80, 0, frozen},
	{9, 3, 70, 0, frozen},

	{3, 0, light, 0, throttled},
	{5, 3, light, time.Minute, throttled},
	{5, 0, 50, 0, throttled},
	{5, 0, 70, 0, throttled},
	{9, 3, 50, time.Minute, throttled},

	{3, 0, light, 0, slowDisk},
	{9, 3, light, 10 * time.Second, slowDisk},
	{3, 0, 50, time.Minute, slowDisk},
	{5, 3, 50, 0, slowDisk},
	{5, 0, 70, 0, slowDisk},
}

// String returns a name such as 5n-3z-load70-stall60s-frozen.
func (c cell) String() string {
	load, noise := "light", "calm"
	if c.load != light {
		load = fmt.Sprint("load", c.load)
	}
	if c.stallGap != 0 {
		noise = fmt.Sprintf("stall%.0fs", c.stallGap.Seconds())
	}
	return fmt.Sprintf("%dn-%dz-%s-%s-%s", c.nodes, c.zones, load, noise, c.fault.name)
}

// overhead is the share of a busy node's time that goes on turns and envelopes, in percent.
const overhead = 8

// rate returns the appends a second.
func (c cell) rate() float64 {
	if c.load == light {
		return lightRate
	}
	return float64(c.nodes) * float64(c.load-overhead) / 100 / sim.AppendCost.Seconds()
}
