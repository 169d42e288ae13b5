package shardmap

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// A backup holds up retention, so that no event ages out before it is copied. While there is
// a hold, marks last longer, by a bounded time. A limit on retained bytes pays no heed to it.

// maxHolds bounds the map. A backup that gets no hold still gains from the others'.
const maxHolds = 64

// A Hold is one backup's, and lapses unless it is renewed.
type Hold struct {
	ID      uint64        `cbor:"1,keyasint"`
	Renewed time.Duration `cbor:"2,keyasint,omitempty"` // The map's age.
}

// A HoldChange takes or renews a hold, or releases it. One that comes late can
// bring back a hold that was released, which then only lapses.
type HoldChange struct {
	ID      uint64 `cbor:"1,keyasint"`
	Release bool   `cbor:"2,keyasint,omitempty"`
}

// Made reports whether c would change nothing.
func (m *Map) Made(c HoldChange) bool {
	if c.Release {
		return !slices.ContainsFunc(m.Holds, func(h Hold) bool { return h.ID == c.ID })
	}
	return slices.Contains(m.Holds, Hold{c.ID, m.Age})
}

// HorizonsLag reports whether a horizon has yet to pass records that have aged out. No hold can stop it.
func (m *Map) HorizonsLag() bool {
	return slices.ContainsFunc(m.Shards, func(s *Shard) bool { return s.Horizon < s.Aged && !s.Shortened })
}

// heldFor is how much longer than the retention records are kept now.
func (m *Map) heldFor() time.Duration {
	if len(m.Holds) == 0 {
		return 0
	}
	return max(m.Settings.Retention/4, timing.LeastHoldLimit)
}

func (m *Map) changeHold(c HoldChange) {
	m.dropHolds(func(h Hold) bool { return h.ID == c.ID })
	if !c.Release && len(m.Holds) < maxHolds {
		m.Holds = append(m.Holds, Hold{c.ID, m.Age})
	}
	m.ageOut() // At once, or backups that follow one another closely would count as one long one.
}

func (m *Map) dropLapsedHolds() {
	// A hold may have been renewed just before a step, so one step doesn't count.
	m.dropHolds(func(h Hold) bool { return m.Age-m.AgeStep()-h.Renewed >= timing.HoldLifetime })
}

func (m *Map) dropHolds(drop func(Hold) bool) {
	if m.Holds = slices.DeleteFunc(slices.Clone(m.Holds), drop); len(m.Holds) == 0 {
		m.Holds = nil // As it would be decoded.
	}
}
