package main

import (
	"testing"
	"time"
)

func TestOnlyANodeThatIsStillAbsentWhenALeaseFallsSilentExcusesLateness(t *testing.T) {
	const ttl, silent = 2 * time.Second, time.Minute
	for back, breaches := range map[time.Duration]int{silent + 2*ttl: 0, silent - ttl: 1} {
		l := &lease{heard: silent, renewed: silent, flips: []*fact{{entry: entry{standing: standing{Unheard: true}}, known: silent + ttl}}}
		l.registration, l.ending = &fact{write: &op{TTL: ttl}}, &fact{known: silent + ttl + 3*time.Second}
		c := check(nil)
		c.checkLateness(l, []trouble{{from: silent / 2, to: back, absence: true}})
		if found := c.findings["L1"]; len(found) != breaches {
			t.Errorf("with a node that was back at %v, L1 found %q", back, found)
		}
	}
}
