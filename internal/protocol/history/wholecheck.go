package history

import (
	"errors"
	"fmt"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// After a setback, the home that tends a shard's archive goes through its packs from before the loss, and puts back the
// records that only a disk has. The map keeps how far that has come. Beyond there, nothing is evicted and no archive is finished.

// wholeChecker is a node's part in that. Its failures hold up no other job.
type wholeChecker struct {
	retryAt time.Duration
	failure error
	// asides is how many logs the disk had taken back when it last had the check begin again.
	asides int
}

// checked returns the map's progress, or a new one if that is from before the last setback.
func (s *Shard) checked() shardmap.Checked {
	last, _ := s.lastSetback()
	checked := s.Info().Archive.Checked
	if checked.History != last.History || checked.ForkedIn != last.ForkedIn {
		return shardmap.Checked{History: last.History, ForkedIn: last.ForkedIn, Round: checked.Round}
	}
	return checked
}

// uncheckedFrom returns the first offset at which the archive may lack a record that a disk must have, or shardmap.NoEnd.
func (s *Shard) uncheckedFrom() record.Offset {
	strays := s.strayRange()
	from := max(s.checked().To, strays.From, s.Info().OnDisksFrom())
	if from = s.pastVoid(from); from < strays.To {
		return from
	}
	return shardmap.NoEnd
}

// owesRecheck reports whether this disk has taken back a log that the check may not have seen.
func (s *Shard) owesRecheck() bool {
	strays := s.strayRange()
	return s.archiver.whole.asides != s.all.Disk.SetsAside() && max(strays.From, s.Info().OnDisksFrom()) < strays.To &&
		s.all.Map.ClusterVersion() >= api.ClusterVersion4
}

func (s *Shard) askForRecheck() {
	s.archiver.whole.asides = s.all.Disk.SetsAside()
	s.takeStep(shardmap.ArchiveStep{Recheck: s.checked().Round + 1})
}

// tendsWholeCheck reports whether the check waits for this node.
func (s *Shard) tendsWholeCheck() bool {
	return s.uncheckedFrom() < s.Info().Archived().To && s.tendsArchive()
}

// wholeCheckIsDue waits for the state, without whose trims it would put removed events back.
func (s *Shard) wholeCheckIsDue(now time.Duration) bool {
	a := &s.archiver
	if !s.tendsWholeCheck() {
		a.whole.failure = nil
		return false
	}
	if s.all.Map.ClusterVersion() < api.ClusterVersion4 {
		a.whole.failure = errCheckNeedsUpgrade
		return false
	}
	damaged := a.damage != nil && a.damage.Object.Range.To > s.Info().OnDisksFrom()
	return now >= a.whole.retryAt && s.Info().Archive.Staged == nil && !damaged && !s.lacksState()
}

var (
	errMemberAbsent      = errors.New("a member that may have the last copy is out of reach: start it, or remove it")
	errCheckNeedsUpgrade = errors.New("the cluster's upgrade is not finished: run `tideline upgrade finish`")
)

// A wholeCheck is one job of the check.
type wholeCheck struct {
	*Shard
	of ArchivedShard
	// progress is as the job found it, and left is what the job has yet to read.
	progress shardmap.Checked
	left     record.Range
	lacking  []record.Entry
	bytes    int
}

// checkWhole first reads some packs whole, which bounds the job, and finds those that the other history has replaced.
func (s *Shard) checkWhole() {
	c := &wholeCheck{Shard: s, of: s.archived(), progress: s.checked()}
	span := record.Range{From: s.uncheckedFrom(), To: s.Info().Archived().To}
	c.left.From = span.From
	s.runArchiveJob(c.of, func(a Archive, of ArchivedShard) (err error) {
		c.left.To, err = a.Confirm(of, span, nil)
		return err
	}, func(err error) error {
		if c.left.To = min(c.left.To, s.strayRange().To); err != nil || c.left.To <= span.From {
			s.restWholeCheck(s.noteDamage(err))
			return nil
		}
		c.read()
		return errJobGoesOn
	})
}

func (s *Shard) restWholeCheck(failure error) {
	s.archiver.whole.failure = failure
	s.archiver.whole.retryAt = s.all.Now() + timing.LongestArchiveRetry
}

func (c *wholeCheck) read() {
	c.left.From = c.pastVoid(max(c.left.From, c.Horizon()))
	if c.left.From >= c.left.To || c.bytes >= archivedPackBytes {
		c.finish(nil)
		return
	}
	epoch, span, known := c.locate(c.left.From)
	if !known {
		c.finish(ErrUnavailable)
		return
	}
	rest := c.Info().Lost.Gaps(c.left.Within(span))[0]
	q := record.Query{Shard: c.ID, Epoch: epoch, Range: rest, MaxRecords: c.all.PageRecords, MaxBytes: PageBytes}
	var page record.Page
	var err error
	archive := c.all.Archive
	archive.Go(func() { page, err = archive.Read(c.of, q) }, func() {
		if err != nil {
			c.finish(err)
		} else {
			c.searchStrays(q, page, c.note)
		}
	})
}

func (c *wholeCheck) note(search *straySearch, err error) {
	if err != nil {
		c.finish(err)
		return
	}
	for _, e := range search.records() {
		c.lacking, c.bytes = append(c.lacking, e), c.bytes+len(e.Record)
	}
	if search.absent && len(search.wanted) > 0 {
		c.left.From = search.wanted[0]
		c.finish(errMemberAbsent)
		return
	}
	c.left.From = search.query.Range.To
	c.read()
}

// finish puts back what the archive lacks, which the next job reads again. Otherwise it tells the map how far this one has come.
func (c *wholeCheck) finish(failure error) {
	if len(c.lacking) > 0 && c.Info().Archive.Staged == nil {
		c.putBack()
		return
	}
	advanced := len(c.lacking) == 0 && c.left.From > c.progress.To
	if advanced {
		c.progress.To = c.left.From
		c.takeStep(shardmap.ArchiveStep{Checked: &c.progress})
	}
	if c.archiver.whole.failure = nil; failure != nil {
		c.restWholeCheck(failure)
	}
	if failure != nil && advanced { // A peer whose map is newer for a moment would otherwise cost the longest rest each time.
		c.archiver.whole.retryAt = c.all.Now() + timing.ArchiveRetry
	}
	c.endArchiveJob(nil)
}

func (c *wholeCheck) putBack() {
	c.all.archiver.jobs-- // The same job goes on.
	var refilled *shardmap.Volume
	c.runArchiveJob(c.archived(), func(a Archive, of ArchivedShard) (err error) {
		refilled, err = a.Refill(of, c.lacking)
		return err
	}, func(err error) error {
		if err == nil && refilled != nil {
			c.takeStep(shardmap.ArchiveStep{Stage: refilled})
		} else {
			c.restWholeCheck(c.noteDamage(err))
		}
		return nil
	})
}

// wholeCheckProblem says why this node can't go on with the check, or returns "".
func (h *History) wholeCheckProblem() string {
	var failures []error
	for _, s := range h.shards {
		if failure := s.archiver.whole.failure; failure != nil && s.tendsWholeCheck() {
			failures = append(failures, failure)
		}
	}
	if len(failures) == 0 {
		return ""
	}
	return fmt.Sprintf("the archive of %d shards may lack records since a recovery, so those stay on the disks: %v", len(failures), failures[0])
}
