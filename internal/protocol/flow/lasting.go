package flow

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// A failover or an outage leaves a backlog, and a node may ration while that drains. That is no
// reason to refuse anything. Clients that offer more than the cluster can carry leave one that never
// drains, and some would rather have appends refused (clientcore/shed.go). Only the node can tell which it is.

// An Overload tells the two apart. The zero Overload is ready for use.
type Overload struct {
	// quietFor is how long no append has arrived, and rationedFor how long the node has rationed.
	quietFor, rationedFor time.Duration
	// freeFor is how long no member has rationed.
	freeFor time.Duration
	// troubledFor is the length of the present trouble, and calmFor how long ago the last one ended.
	troubledFor, calmFor time.Duration
	// excusedFor is how much longer that may explain a backlog.
	excusedFor time.Duration
	down       int
}

// Took notes that an append has arrived.
func (o *Overload) Took() { o.quietFor = 0 }

// SawRationing notes that another member rations. Its backlog may yet come here, with a shard.
func (o *Overload) SawRationing() { o.freeFor = 0 }

// Misjudged notes that the node has rationed for a delay that appends didn't cause. That leaves a backlog, as an outage would.
func (o *Overload) Misjudged() {
	o.excusedFor = max(o.excusedFor, excuseFor(o.rationedFor))
}

func excuseFor(trouble time.Duration) time.Duration {
	return min(timing.LastingOverload+timing.DrainsPerOutage*trouble, timing.LongestExcuse)
}

// Tick lets a step of time pass, however long. down counts the members that can't work.
func (o *Overload) Tick(step time.Duration, rationing bool, down int) {
	if down > o.down {
		o.troubledFor = 0
	}
	o.down = down
	o.quietFor += step
	o.rationedFor += step
	o.freeFor += step
	if rationing {
		o.freeFor = 0
	} else {
		o.rationedFor = 0
	}
	o.excusedFor -= step
	if down == 0 && o.quietFor < timing.Outage {
		o.troubledFor = 0
		o.calmFor += step
	} else {
		o.troubledFor += step
		o.calmFor = 0
	}
	switch {
	case down > 0 && o.troubledFor > timing.LongestExcuse && o.quietFor < timing.Outage:
		// The cluster has had time to get used to its size.
	case o.calmFor == 0:
		o.excusedFor = max(o.excusedFor, excuseFor(o.troubledFor))
	case min(o.freeFor, o.calmFor) > timing.LastingOverload: // It has left no backlog.
		o.excusedFor = 0
	}
}

// IsLasting reports whether the node has rationed for a while, and no fault explains that.
func (o *Overload) IsLasting() bool {
	return o.rationedFor >= timing.LastingOverload && o.excusedFor <= 0
}
