package history

import (
	"fmt"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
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
	// found is the last whose markers were void when it uploaded one.
	found uint64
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
		spoiled := h.archiver.voiding.found == finish.ID
		report.Spoiled = spoiled && h.Map.ClusterVersion() >= api.ClusterVersion5
		for _, s := range h.shards {
			if end, known := s.writesEnd(); known {
				report.Ends = append(report.Ends, end)
			}
			uploaded := s.archiver.basis
			if !spoiled && s.Info().Archive.Final.MarkedIn != era && uploaded.era == era && uploaded.final == finish.ID && !s.snapshotIsAhead() {
				report.Marked = append(report.Marked, s.ID)
			}
		}
	case shardmap.Resuming:
		report.Voided = h.archiver.voiding.done == finish.ID
	}
	if !report.Saved && !report.Voided && !report.Spoiled && len(report.Ends)+len(report.Marked) == 0 {
		return nil
	}
	return &report
}

// writesEnd returns where the writes end, if this is the shard's writer and the map lacks that. It
// keeps to the first end that it saw, since the registry's records may never all be committed at once.
func (s *Shard) writesEnd() (_ shardmap.WritesEnd, known bool) {
	a, p, id := &s.archiver, s.replica.Progress(), s.all.Map.Finish.ID
	if !p.Serving || s.Info().Archive.Final.Ended || s.awaitsLastReading() {
		return shardmap.WritesEnd{}, false
	}
	if a.writesEndOf != id || a.writesEnd.Epoch != s.segment.Epoch {
		a.writesEndOf = id
		a.writesEnd = shardmap.WritesEnd{Shard: s.ID, Epoch: s.segment.Epoch, At: p.Next}
	}
	return a.writesEnd, p.Commit >= a.writesEnd.At
}

// A lastReading is how far the writer has found the archive's packs sound, since the writes stopped for a Finish.
type lastReading struct {
	finish uint64
	to     record.Offset
}

// unread returns the archived records whose packs the writer must read before the archive is finished. The disks still have
// those, so a pack that has been damaged since its upload can be mended now, and never once the cluster is gone.
func (s *Shard) unread() record.Range {
	unread := record.Range{From: s.Info().OnDisksFrom(), To: s.Info().Archived().To}
	if read := s.archiver.lastReading; read.finish == s.all.Map.Finish.ID {
		unread.From = max(unread.From, read.to)
	}
	return unread
}

func (s *Shard) awaitsLastReading() bool {
	if s.all.Map.Finish.State != shardmap.Stopped || s.Info().Archive.Final.Ended || s.all.Archive == nil || !s.replica.Progress().Serving {
		return false
	}
	unread := s.unread()
	return unread.From < unread.To
}

func (s *Shard) lastReadingIsDue() bool {
	damage := s.archiver.damage
	return s.awaitsLastReading() && (damage == nil || damage.Object.Range.To <= s.Info().OnDisksFrom())
}

func (s *Shard) readForTheLastTime() {
	span, read := s.unread(), lastReading{finish: s.all.Map.Finish.ID}
	s.runArchiveJob(s.archived(), func(a Archive, of ArchivedShard) (err error) {
		read.to, err = a.Confirm(of, span, nil)
		return err
	}, func(err error) error {
		if read.to > span.From {
			s.archiver.lastReading = read
		} else if err == nil {
			err = fmt.Errorf("no pack has offset %d", span.From)
		}
		return s.noteDamage(err)
	})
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

// voidMarkers lets writes resume. It needs no era, since all that it can cost a copy's original is another finish.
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
	case h.archiver.voiding.found == m.Finish.ID && m.ClusterVersion() < api.ClusterVersion5:
		return stopped + ". A copy of the cluster has resumed, which voids the finish: resume, and finish again"
	case len(m.YetToStop()) > 0:
		return fmt.Sprintf("%s. The archive is not finished until these members are running or removed: %s", stopped, strings.Join(m.YetToStop(), ", "))
	case unmarked > 0:
		return fmt.Sprintf("%s. The archive of %d shards is not finished yet", stopped, unmarked)
	}
	return stopped + ". The archive is finished"
}
