package history

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// keepsEra reports whether this boot may write to the bucket. See shardmap/eras.go.
func (h *History) keepsEra() bool { return slices.Contains(h.Map.Eras.Keepers, h.Self()) }

// followEras takes note of what has changed in the map. What a claim has freed is collected at once.
func (h *History) followEras(now time.Duration) {
	a, is := &h.archiver, h.Map.Eras
	if !slices.Contains(is.Waiting, h.Self()) {
		a.waitingSince = now
	}
	if !h.keepsEra() {
		a.keptSince = now
	}
	if a.held && !is.Held {
		for _, s := range h.shards {
			s.archiver.collectAt = now
		}
	}
	a.held = is.Held
}

// timeToBeNoticed returns how much longer a claim must free nothing. An idle original shows that it runs only by
// finding the copy's objects, at its next collection. The time of day keeps restarts from prolonging the wait.
func (h *History) timeToBeNoticed() time.Duration {
	line := h.Map.Eras.Line
	if len(line) < 2 {
		return 0
	}
	began := time.Unix(line[len(line)-1].UnixSeconds+1, 0)
	const uploads = 9
	wait := max(uploads*min(h.PackAfter, timing.LongestCollectionGap/2), h.collectionPeriod()*3/2)
	return wait - max(h.Now()-h.archiver.keptSince, h.TimeOfDay().Sub(began))
}

// owesEraReport reports whether this boot must ask to be admitted, begin an era, or admit others.
func (h *History) owesEraReport(now time.Duration) bool {
	switch e := h.Map.Eras; {
	case h.keepsEra():
		return len(e.Waiting) > 0
	case slices.Contains(e.Waiting, h.Self()):
		// The keepers may all have stopped. An era that is begun without need is safe, but holds the archive.
		return len(e.Keepers) == 0 || now-h.archiver.waitingSince >= timing.ArchivePatience
	}
	return h.Archive != nil
}

// newEra returns nil while a keeper may still admit this boot.
func (h *History) newEra(now time.Duration) *shardmap.NewEra {
	e := h.Map.Eras
	if !slices.Contains(e.Waiting, h.Self()) || !h.owesEraReport(now) {
		return nil
	}
	return &shardmap.NewEra{Era: shardmap.Era{ID: shardmap.EraID(h.Rand.Uint64() | 1), UnixSeconds: h.TimeOfDay().Unix()}, After: e.Present()}
}
