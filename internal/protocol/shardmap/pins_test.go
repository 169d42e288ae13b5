package shardmap

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// held returns a map with a retention of a minute, whose only shard has ten new records, and pin 1.
func held() *Map {
	return apply(cluster(3, 1, 1), Command{Progress: []Progress{{Commit: 10, Saved: 10}}, Pin: &PinChange{ID: 1}})
}

// pass lets time go by, with steady writes, and with the pin renewed unless that is nil.
func pass(m *Map, d time.Duration, pin *PinChange) *Map {
	for end := m.Age + d; m.Age < end; {
		commit := 10 + record.Offset(m.Age/time.Second)
		m = apply(m, Command{Progress: []Progress{{Commit: commit, Saved: commit}}, Advance: &Advance{From: m.Age}, Pin: pin})
	}
	return m
}

func TestAHoldKeepsRecordsUntilItIsReleasedOrLapses(t *testing.T) {
	m := pass(held(), 9*time.Minute, &PinChange{ID: 1})
	both := apply(m, Command{Pin: &PinChange{ID: 2}})
	for name, c := range map[string]struct {
		m    *Map
		kept bool
	}{
		"renewed":              {m, true},
		"silent for a moment":  {pass(m, 25*time.Second, nil), true},
		"lapsed":               {pass(m, 40*time.Second, nil), false},
		"released":             {apply(m, Command{Pin: &PinChange{ID: 1, Release: true}}), false},
		"another is released":  {apply(both, Command{Pin: &PinChange{ID: 2, Release: true}}), true},
		"renewed for too long": {pass(m, 3*time.Minute, &PinChange{ID: 1}), false},
		"over a limit":         {apply(m, Command{Progress: []Progress{{Excess: 5}}}), false},
	} {
		if s := c.m.Shards[0]; (s.Horizon == 0) != c.kept || len(s.Marks) > 2*marksPerRetention {
			t.Errorf("%s: the horizon is %d, with %d marks", name, s.Horizon, len(s.Marks))
		}
	}
}

func TestHoldsAreBoundedAndLapseInAnIdleCluster(t *testing.T) {
	m := cluster(3, 1, 1)
	for id := range uint64(2 * maxPins) {
		m = apply(m, Command{Pin: &PinChange{ID: id + 1}})
	}
	if len(m.Pins) != maxPins {
		t.Errorf("there are %d pins", len(m.Pins))
	}
	for m.Aging() {
		m = apply(m, Command{Advance: &Advance{From: m.Age}})
	}
	if len(m.Pins) > 0 {
		t.Errorf("%d pins are left", len(m.Pins))
	}
}
