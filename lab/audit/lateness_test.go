package main

import (
	"testing"
	"time"
)

// No fault of a run lasts long enough to reach the second case.
func TestANodeThatLeftLongBeforeALeaseFellSilentExcusesNoLateness(t *testing.T) {
	const ttl, silent = 2 * time.Second, time.Minute
	for before, breaches := range map[time.Duration]int{19 * time.Second: 0, 22 * time.Second: 1} {
		l := &lease{heard: silent, renewed: silent, flips: []*fact{{entry: entry{standing: standing{Unheard: true}}, known: silent + ttl}}}
		l.registration, l.ending = &fact{write: &op{TTL: ttl}}, &fact{known: silent + ttl + 3*time.Second}
		c := check(nil)
		c.checkLateness(l, []trouble{{from: silent - before, to: l.ending.known, absence: true}})
		if found := c.findings["L1"]; len(found) != breaches {
			t.Errorf("with a node that left %v before, L1 found %q", before, found)
		}
	}
}
