package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// The archive has packs of its own. A disk's may hold records that were never committed, and no two
// disks cut theirs alike. So an upload reads the log as any reader does, soon after the disk has packed it.

const (
	// archivedPackBytes is about the most that one upload takes.
	archivedPackBytes = 16 << 20
	// packsPerLook bounds the time in a turn of a walk over the disk's packs.
	packsPerLook = 256
)

// archivedEnd returns the first offset after the archived ones that can have a record.
func (s *Shard) archivedEnd() record.Offset { return s.pastVoid(s.Info().Archived().To) }

// unarchived returns the committed offsets that follow the archived ones, from the first that has a record.
func (s *Shard) unarchived() record.Range {
	info, from := s.Info(), s.archivedEnd()
	if s.all.Map.IsAhead(s.ID) {
		return record.Range{From: from, To: from} // No offset may enter the map before the end of the epoch before it.
	}
	to := info.Open().Start
	if p := s.replica.Progress(); p.Ready {
		to = max(to, p.Commit)
	}
	return record.Range{From: from, To: max(from, to)}
}

// packedFrom returns how far the disk has the records from an offset on in packs of at least some age.
func (s *Shard) packedFrom(next record.Offset, age time.Duration) record.Offset {
	for range packsPerLook {
		first := s.pastVoid(next)
		epoch, span, known := s.locate(first)
		p, packed := s.all.Disk.PackWith(s.ID, epoch, first)
		if !known || !packed || p.Age < age {
			break
		}
		for _, stretch := range p.Stretches {
			if stretch.Epoch == epoch && stretch.Range.From <= first && first < stretch.Range.To {
				next = min(stretch.Range.To, span.To)
			}
		}
	}
	return next
}

// uploadIsDue doesn't wait for ever for the disk, which may lack the records, or the room to pack them.
func (s *Shard) uploadIsDue(now time.Duration) bool {
	a, backlog := &s.archiver, s.unarchived()
	if backlog.From == backlog.To {
		return false
	}
	a.backlogSince = cmp.Or(a.backlogSince, now)
	if a.dueSince == 0 && (s.snapshotIsAhead() || s.holdsUpFinish() || (now-a.backlogSince)/2 >= s.all.PackAfter || s.packedFrom(backlog.From, 0) > backlog.From) {
		a.dueSince = now
	}
	// No other node knows that this one's snapshot waits for the packs.
	return s.snapshotIsAhead() && a.seen.Failing == 0 || a.dueSince != 0 && s.hasTurn(now-a.dueSince, 0)
}

// An upload is records on their way to the archive.
type upload struct {
	of ArchivedShard
	// span is what has been gathered, and goes to end at most.
	span  record.Range
	end   record.Offset
	pages [][]record.Entry
	bytes int
}

func (s *Shard) upload() {
	backlog, from := s.unarchived(), s.Info().Archived().To
	if backlog.From == backlog.To || s.Info().Archive.Staged != nil {
		return // Another node has done it, while this one saved a snapshot.
	}
	if packed := s.packedFrom(backlog.From, 0); packed > backlog.From {
		backlog.To = min(backlog.To, max(packed, s.archiver.snapshotNext)) // The shared log takes a read for each record.
	}
	s.beginArchiveJob()
	s.gather(&upload{of: s.archived(), span: record.Range{From: from, To: from}, end: backlog.To})
}

func (s *Shard) gather(u *upload) {
	next := s.pastVoid(u.span.To)
	if next >= u.end || u.bytes >= archivedPackBytes {
		s.all.archiver.jobs-- // The same job goes on.
		s.extend(u)
		return
	}
	// Unlike a reader, this needs the holes and the stubs below the horizon too.
	epoch, span, known := s.locate(next)
	if !known {
		s.endArchiveJob(fmt.Errorf("reading the records to upload: %w", ErrUnavailable))
		return
	}
	rest := s.Info().Lost.Gaps(record.Range{From: next, To: min(u.end, span.To)})[0]
	q := record.Query{Shard: s.ID, Epoch: epoch, Range: rest, MaxRecords: s.all.PageRecords, MaxBytes: PageBytes}
	s.searchWhole(q, func(page record.Page, err error) {
		switch {
		case err != nil && next < s.Info().ArchiveFloor():
			s.endArchiveJob(nil)
		case err != nil:
			s.endArchiveJob(fmt.Errorf("reading the records to upload: %w", err))
		default:
			s.gatherPage(u, page)
		}
	})
}

// gatherPage ends an upload before a record that has been removed since its snapshot. Only a newer one has that record's effects.
func (s *Shard) gatherPage(u *upload, page record.Page) {
	const entryBytes = 40
	a := &s.archiver
	if i := slices.IndexFunc(page.Entries, func(e record.Entry) bool { return e.Offset >= a.snapshotNext && IsRemoved(e) }); i >= 0 {
		a.snapshotAt, u.end = 0, page.Entries[i].Offset
		if page.Next, page.Entries = u.end, page.Entries[:i]; i == 0 && u.bytes == 0 {
			s.endArchiveJob(nil)
			a.retryAt = s.all.Now() + timing.ArchiveRetry
			return
		}
	}
	u.span.To, u.pages, u.bytes = page.Next, append(u.pages, page.Entries), u.bytes+page.Bytes+entryBytes*len(page.Entries)
	s.gather(u)
}

func (s *Shard) extend(u *upload) {
	var extended shardmap.Volume
	s.runArchiveJob(u.of, func(a Archive, of ArchivedShard) (err error) {
		extended, err = a.Extend(of, u.span, u.pages)
		return err
	}, func(err error) error {
		if err == nil {
			s.all.Count(coverage.Uploaded)
			s.takeStep(shardmap.ArchiveStep{Stage: &extended})
		}
		return err
	})
}

// evictable returns the archived records that the disks have kept for long enough, as far as the archive is known to have them whole.
func (s *Shard) evictable() record.Range {
	info, age := s.Info(), s.all.Map.LocalRetention()
	from := info.OnDisksFrom()
	if age <= s.archiver.agedBy {
		from = max(from, s.archiver.agedTo)
	}
	end := min(s.packedFrom(from, age), info.Archived().To, info.Saved)
	end = min(end, s.uncheckedFrom())
	return record.Range{From: info.OnDisksFrom(), To: end}
}

// evictionIsDue leaves the job to the node that collects and purges, which knows of the most damage.
func (s *Shard) evictionIsDue(now time.Duration) bool {
	const stepsPerRetention = 16
	a := &s.archiver
	if s.all.Local == 0 || now < a.evictAt {
		return false
	}
	a.evictAt = now + min(max(s.all.Local/stepsPerRetention, timing.ShortestAgeStep), timing.LongestAgeStep)
	if s.all.Map.LocalRetention() == 0 || !s.tendsArchive() || a.damage != nil && a.damage.Object.Range.To > s.Info().OnDisksFrom() {
		return false
	}
	span := s.evictable()
	return span.From < span.To
}

// evict lets the disks give up the evictable records, as far as it has just read their packs.
// Those were read back hours ago. Since then they may have been damaged, or the nodes given another bucket.
func (s *Shard) evict() {
	span, end, witnesses := s.evictable(), record.Offset(0), s.all.witnesses()
	span.To = min(span.To, s.archiver.snapshotEnd)
	age := s.all.Map.LocalRetention()
	s.runArchiveJob(s.archived(), func(a Archive, of ArchivedShard) (err error) {
		end, err = a.Confirm(of, span, witnesses)
		return err
	}, func(err error) error {
		if end <= span.From && err == nil {
			s.archiver.agedTo, s.archiver.agedBy = span.To, age
		}
		if err = s.noteDamage(err); err != nil || span.From < end && end < span.To {
			s.archiver.evictAt = 0
		}
		if end > span.From {
			s.takeStep(shardmap.ArchiveStep{Evict: end})
		}
		return err
	})
}

// EvictionDue returns how far the replica's checkpoint should have come, if the usual ones would hold up eviction.
func (s *Shard) EvictionDue() record.Offset {
	if s.all.Local == 0 || s.all.Local >= timing.CheckpointAfter {
		return 0
	}
	return s.Info().Archived().To
}

// hasEvictedFrom reports whether the disks may have given up any record from an offset on that is still wanted.
func (s *Shard) hasEvictedFrom(offset record.Offset) bool {
	return max(offset, s.Info().ArchiveFloor()) < s.Info().Archive.Evicted
}
