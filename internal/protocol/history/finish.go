package history

import (
	"fmt"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file is a node's part in finishing the archive, and in resuming writes. shardmap/finish.go has the rules.

// voiding is a node's attempts to void final markers.
type voiding struct {
	busy    bool
	retryAt time.Duration
	failure error
	// done is the last Finish.ID whose markers it has voided.
	done uint64
}

// finishReport returns what the map has yet to learn from this node, or nil.
func (h *History) finishReport() *shardmap.FinishReport {
	finish := h.Map.Finish
	report := shardmap.FinishReport{ID: finish.ID}
	switch finish.State {
	case shardmap.Stopping:
		// It goes on saying so, since the member that the stop waits for may be removed.
		report.Saved = h.SavedCommit() >= finish.ID
	case shardmap.Stopped:
		era := h.Map.Eras.Present()
		report.MarkedIn = era
		for _, s := range h.shards {
			if end, known := s.writesEnd(); known {
				report.Ends = append(report.Ends, end)
			}
			uploaded := s.archiver.basis
			if s.Info().Archive.Final.MarkedIn != era && uploaded.era == era && uploaded.final == finish.ID && !s.snapshotIsAhead() {
				report.Marked = append(report.Marked, s.ID)
			}
		}
	case shardmap.Resuming:
		report.Voided = h.archiver.voiding.done == finish.ID
	}
	if !report.Saved && !report.Voided && len(report.Ends)+len(report.Marked) == 0 {
		return nil
	}
	return &report
}

// writesEnd returns where the writes end, if this is the shard's writer and the map lacks that. It
// keeps to the first end that it saw, since the registry's records may never all be committed at once.
func (s *Shard) writesEnd() (_ shardmap.WritesEnd, known bool) {
	a, p, id := &s.archiver, s.replica.Progress(), s.all.Map.Finish.ID
	if !p.Serving || s.Info().Archive.Final.Ended {
		return shardmap.WritesEnd{}, false
	}
	if a.writesEndOf != id || a.writesEnd.Epoch != s.segment.Epoch {
		a.writesEndOf = id
		a.writesEnd = shardmap.WritesEnd{Shard: s.ID, Epoch: s.segment.Epoch, At: p.Next}
	}
	return a.writesEnd, p.Commit >= a.writesEnd.At
}

// finalMarker is the map's, once the archive has got back what another history had purged.
func (s *Shard) finalMarker() uint64 {
	if marker := s.all.Map.FinalMarker(s.Info()); marker != 0 && s.uncheckedFrom() >= s.Info().Archive.Final.End {
		return marker
	}
	return 0
}

// holdsUpFinish reports whether an operator waits for the shard's next upload.
func (s *Shard) holdsUpFinish() bool { return s.Info().Archive.Final.End > s.archivedEnd() }

// voidMarkers lets writes resume. It needs no era, since all that it can cost a copy's original is a loss in a restore.
func (h *History) voidMarkers(now time.Duration) {
	v, finish := &h.archiver.voiding, h.Map.Finish
	if finish.State != shardmap.Resuming {
		v.failure = nil
		return
	}
	if v.busy || v.done == finish.ID || now < v.retryAt {
		return
	}
	archive, place := h.Archive, h.place()
	var shared bool
	var err error
	v.busy = true
	archive.Go(func() { shared, err = archive.VoidMarkers(place, finish.ID) }, func() {
		v.busy, v.failure = false, err
		v.retryAt = h.Now() + timing.ArchiveRetry
		if shared {
			v.done = finish.ID
		}
	})
}

// finishProblem says why writes are refused, or returns "".
func (h *History) finishProblem() string {
	const stopped = "`tideline archive finish` has stopped all writes, until `tideline archive resume`"
	m := h.Map
	switch unmarked := m.Unmarked(); {
	case m.Finish.State == shardmap.Writing:
		return ""
	case m.Finish.State == shardmap.Resuming && h.archiver.voiding.failure != nil:
		return fmt.Sprintf("writes can't resume until the archive's final markers are void: %v", h.archiver.voiding.failure)
	case m.Finish.State == shardmap.Resuming:
		return "writes resume once two nodes have voided the final markers in the same archive"
	case len(m.YetToStop()) > 0:
		return fmt.Sprintf("%s. The archive is not finished until these members are running or removed: %s", stopped, strings.Join(m.YetToStop(), ", "))
	case unmarked > 0:
		return fmt.Sprintf("%s. The archive of %d shards is not finished yet", stopped, unmarked)
	}
	return stopped + ". The archive is finished"
}
