package quota

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A stream's deletion or trim, a removal, must not be acknowledged while a quota may yet trim by a count that has its events.
// So it waits until the map has called that trim off, or has carried it out. shardmap/quotatrims.go has the rules.

// removals is what a writer knows of those in one namespace.
type removals struct {
	// countedIn is the last generation in which this writer began to count.
	countedIn uint64
	// firmUntil is when it may call a trim off again, unless the leader says otherwise first.
	firmUntil time.Duration
	// waitedAt is when a removal was last held back, and calledOffAt when a CallOff was last proposed.
	waitedAt, calledOffAt time.Duration
}

func (a *Account) mayBeTrimmed(sm *shardmap.Map) bool {
	return a.Trims() && (a.countedIn != 0 && a.countedIn == sm.Generation(a.Prefix) || sm.HasPendingTrim(a.Prefix))
}

// HoldsBack reports whether a removal from a stream must wait for a later map.
func (m *Meter) HoldsBack(now time.Duration, stream string, shard record.ShardID, sm *shardmap.Map) bool {
	a := m.Of(stream)
	if a.mayBeTrimmed(sm) {
		a.waitedAt = now
		return true
	}
	// The last writer's count stands until the epoch store has the change of epoch.
	return a.Trims() && sm.IsAhead(shard) && sm.Generation(a.Prefix) != 0
}

// CallOffs returns those that this writer should propose for the removals that it holds back.
func (m *Meter) CallOffs(now time.Duration, sm *shardmap.Map) (callOffs []shardmap.CallOff) {
	for _, a := range m.limited {
		waiting := a.waitedAt != 0 && now-a.waitedAt <= timing.LongestParking
		if waiting && now >= a.firmUntil && now-a.calledOffAt >= timing.Sweep && a.mayBeTrimmed(sm) {
			a.calledOffAt = now
			callOffs = append(callOffs, shardmap.CallOff{Revision: sm.TableRevision, Prefix: a.Prefix, Generation: sm.Generation(a.Prefix)})
		}
	}
	return callOffs
}

// beginCount holds back removals from now on, and reports whether the writer's map is in the survey's generation.
func (a *Account) beginCount(sm *shardmap.Map, shards []Shard) bool {
	v := &a.survey
	if v.generation != sm.Generation(a.Prefix) {
		return false
	}
	if a.countedIn != v.generation {
		clear(a.decided)
		a.waitedAt = 0 // Those have gone ahead.
	}
	if a.countedIn = v.generation; v.removalsEnd == nil {
		for _, s := range shards {
			v.removalsEnd = append(v.removalsEnd, s.RemovalsEnd())
		}
	}
	return true
}
