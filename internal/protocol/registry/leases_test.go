package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

func tableOf(leases int, ttl time.Duration) *Table {
	table := NewTable()
	for i := range leases {
		table.put(&Registration{Key: Key{"billing", fmt.Sprintf("%06d", i)}, Incarnation: uint64(i + 1), TTL: ttl})
	}
	return table
}

// Each writer is sure of itself for two seconds, and then hands over in a doubt that the next doesn't share.
func TestADoubtThatEndsInAHandoverEarnsTheOneGrace(t *testing.T) {
	const ttl, limit = 4 * sec, time.Minute
	table, now := tableOf(1, ttl), time.Hour
	var counted time.Duration
	for writer := NewLeases(table, now, limit); counted < limit; {
		for range 2 * sec / sweep {
			now, counted = now+sweep, counted+sweep
			if len(writer.Sweep(now, "", 1)) == 0 {
				continue
			}
			if counted < ttl+timing.Grace || counted > ttl+timing.Grace+2*sweep {
				t.Errorf("it expired after %v without doubt, want %v", counted, ttl+timing.Grace)
			}
			return
		}
		for range sec / sweep {
			now += sweep
			writer.Sweep(now, api.HoldOverloaded, 1)
		}
		timers := writer.HandOver(now, api.HoldOverloaded)
		writer = NewLeases(table, now, limit)
		writer.Adopt(timers, now)
	}
	t.Error("it never expired")
}

// BenchmarkSweep is the work of one sweep for a node with a fifth of Harborline's leases.
func BenchmarkSweep(b *testing.B) {
	const now = time.Hour
	l := NewLeases(tableOf(12_000, 10*sec), now, time.Minute)
	for b.Loop() {
		MassSilence([]*Leases{l}, now)
		l.Sweep(now, "", 1)
	}
}
