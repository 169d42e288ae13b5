package shardmap

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// A backup pins retention, so that no event ages out before it is copied. While there is
// a pin, marks last longer, by a bounded time. A limit on retained bytes pays no heed to it.

// maxPins bounds the map. A backup that gets no pin still gains from the others'.
const maxPins = 64

// A RetentionPin is one backup's, and lapses unless it is renewed.
type RetentionPin struct {
	ID      uint64        `cbor:"1,keyasint"`
	Renewed time.Duration `cbor:"2,keyasint,omitempty"` // The map's age.
}

// A PinChange takes or renews a pin, or releases it. One that comes late can
// bring back a pin that was released, which then only lapses.
type PinChange struct {
	ID      uint64 `cbor:"1,keyasint"`
	Release bool   `cbor:"2,keyasint,omitempty"`
}

// Made reports whether c would change nothing.
func (m *Map) Made(c PinChange) bool {
	if c.Release {
		return !slices.ContainsFunc(m.Pins, func(h RetentionPin) bool { return h.ID == c.ID })
	}
	return slices.Contains(m.Pins, RetentionPin{c.ID, m.Age})
}

// HorizonsLag reports whether a floor has yet to pass records that have aged out. No pin can stop it.
func (m *Map) HorizonsLag() bool {
	return slices.ContainsFunc(m.Shards, func(s *Shard) bool { return s.Saved < s.FloorsDue() && !s.Shortened })
}

// heldFor is how much longer than a retention records are kept now.
func (m *Map) heldFor(retention time.Duration) time.Duration {
	if len(m.Pins) == 0 {
		return 0
	}
	return max(retention/4, timing.LeastHoldLimit)
}

func (m *Map) changePin(c PinChange) {
	m.dropPins(func(h RetentionPin) bool { return h.ID == c.ID })
	if !c.Release && len(m.Pins) < maxPins {
		m.Pins = append(m.Pins, RetentionPin{c.ID, m.Age})
	}
	m.ageOut() // At once, or backups that follow one another closely would count as one long one.
}

func (m *Map) dropLapsedHolds() {
	// A pin may have been renewed just before a step, so one step doesn't count.
	m.dropPins(func(h RetentionPin) bool { return m.Age-m.AgeStep()-h.Renewed >= timing.PinLifetime })
}

func (m *Map) dropPins(drop func(RetentionPin) bool) {
	if m.Pins = slices.DeleteFunc(slices.Clone(m.Pins), drop); len(m.Pins) == 0 {
		m.Pins = nil // As it would be decoded.
	}
}
