package leaps

import (
	"fmt"

	"github.com/harborline/tideline/lab/model"
)

// The second model is of when a shard leaps, and where it lands: shardlog/leaps.go and shardmap/lead.go. Every disk may
// go back to a snapshot, and no node can tell that from a power cut. A shard is written more slowly than the clock's floor
// rises, and a restart takes time. No offset may be given twice, unless the snapshot is older than an operator's last --above.

const (
	lastTick       = 8
	offsetsPerTick = 2
	above          = 20
	fixedDistance  = 3
)

// A disks is what all of the cluster's have.
type disks struct{ next, lead uint8 }

type cluster struct {
	disks
	snapshot disks
	tick     uint8
	// wrote is set once a record has been written in this tick, and givenBelow is above all that ever were.
	wrote      bool
	givenBelow uint8
	reused     bool
}

type landingFlaw uint8

const (
	soundLanding landingFlaw = iota
	coldStartGoesOn
	leadIsForgotten
)

func (f landingFlaw) search(name string) model.Search {
	explore := model.Model[cluster]{Next: f.next, Invariant: checkLanding}.Explore
	return model.Search{Name: "leaps/" + name, Unsafe: f != soundLanding, Quick: true, Explore: explore}
}

func checkLanding(c cluster) error {
	if c.reused {
		return fmt.Errorf("offset %d follows offset %d", c.next-1, c.givenBelow-1)
	}
	return nil
}

func (c cluster) floor() uint8 { return c.tick * offsetsPerTick }

func (f landingFlaw) next(c cluster, steps *model.Steps[cluster]) {
	if !c.wrote {
		next := c
		next.wrote = true
		next.reused = c.next < c.givenBelow
		next.next++
		next.givenBelow = max(c.givenBelow, next.next)
		steps.Add(next, "offset %d is given out", c.next)
	}
	if c.snapshot != c.disks {
		next := c
		next.snapshot = c.disks
		steps.Add(next, "the disks are copied")
	}
	if c.lead == 0 {
		next := c
		next.disks = disks{next: above, lead: above - c.floor()}
		next.snapshot = next.disks
		steps.Add(next, "an operator has offsets go on at %d, and the disks are copied", above)
	}
	if c.tick == lastTick {
		return
	}
	c.tick++
	c.wrote = false
	steps.Add(c, "time passes")
	steps.Add(f.start(c), "the power is cut, and the nodes start")
	c.disks = c.snapshot
	steps.Add(f.start(c), "the nodes start on the copies")
}

func (f landingFlaw) start(c cluster) cluster {
	switch {
	case f == coldStartGoesOn:
	case f == leadIsForgotten && c.next > c.floor():
		c.next += fixedDistance
	default:
		c.next = max(c.next, c.floor()+c.lead)
	}
	return c
}
