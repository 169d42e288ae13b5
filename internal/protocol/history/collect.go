package history

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// These jobs tend what is archived already: they delete garbage, purge removed records, and mend damage.

// hasArchived reports whether the bucket should have anything of the shard. If it has had no upload, that is only a snapshot.
func (s *Shard) hasArchived() bool {
	return s.archiver.seen.NextChange > 0 || s.Info().ArchiveFloor() > 0 || s.Info().Archive.Final.Ended
}

// collectionIsDue spreads the shards' first collections over a period.
func (s *Shard) collectionIsDue(now time.Duration) bool {
	a := &s.archiver
	if a.collectAt == 0 {
		a.collectAt = now + s.all.collectionPeriod()*time.Duration(s.ID+1)/time.Duration(len(s.all.shards))
	}
	// Whoever has found a problem looks again, or it would report it for ever.
	return now >= a.collectAt && (s.hasArchived() && s.purgesArchive() && !s.lacksState() || a.uncollected != nil || a.damage != nil)
}

// collectionPeriod keeps the promise that removed events leave the archive within 12 times PackAfter. A trim waits
// for up to 3.75 of those, its purge for 2, the old pack in the trash for 3, and its deletion for 2 more.
func (h *History) collectionPeriod() time.Duration {
	return min(max(2*h.PackAfter, timing.ShortestCollectionGap), timing.LongestCollectionGap)
}

// trashTime is longer than a collectionPeriod, so that a running original takes back what its clone has put in the trash.
func (h *History) trashTime() time.Duration { return h.collectionPeriod() * 3 / 2 }

// collect doesn't count as a failing job, or keys that may not delete would slow the uploads.
// It follows a snapshot, and goes by that one's map, so that a restore can tell a pack that has expired from one that is lost.
func (s *Shard) collect() {
	if s.archiver.hasGarbage = s.archiver.basis != s.snapshotBasis(); s.archiver.hasGarbage {
		return // A hold may have begun since.
	}
	a, suspects := &s.archiver, s.archiver.scrub.suspects
	var result Collected
	s.planScrub()
	of, wait := a.snapshotOf, s.all.timeToBeNoticed()
	of.Now, of.TrashTime = s.all.TimeOfDay(), s.all.trashTime()
	if of.Unnoticed = wait > 0; of.Unnoticed {
		s.collectWithin(wait)
	}
	for _, shard := range s.all.shards {
		of.All = append(of.All, shard.archived())
	}
	s.runArchiveJob(of, func(archive Archive, of ArchivedShard) (err error) {
		result, err = archive.Collect(of, suspects)
		return err
	}, func(err error) error {
		if a.uncollected = cmp.Or(err, result.Undeleted); result.Undeleted != nil {
			// The wait grows, since each try reads again the packs that have replaced the garbage.
			a.undeletedSince = cmp.Or(a.undeletedSince, s.all.Now())
			s.collectWithin(max(s.all.Now()-a.undeletedSince, timing.LongestArchiveRetry))
		} else if a.undeletedSince = 0; err != nil {
			s.collectWithin(timing.LongestArchiveRetry)
		}
		if err == nil {
			s.noteCollected(result)
		}
		return nil
	})
}

func (s *Shard) collectWithin(wait time.Duration) {
	s.archiver.collectAt = min(s.archiver.collectAt, s.all.Now()+wait)
}

func (s *Shard) noteCollected(result Collected) {
	a := &s.archiver
	if result.Found != nil {
		s.takeStep(shardmap.ArchiveStep{Found: result.Found})
		s.collectWithin(timing.ArchiveRetry)
		return
	}
	if a.scrub.suspects = result.Suspects; result.Damage == nil {
		a.damage = nil
	} else {
		_ = s.noteDamage(result.Damage) // It returns only other errors.
	}
	// An upload that was broken off passes for another history's until its records have been uploaded again.
	if a.others = result.Others; len(a.others) > 0 || result.Unsettled {
		s.collectWithin(s.all.PackAfter)
	}
}

// purge is done again and again, until nothing is left to remove. The old packs then go in the trash at once.
func (s *Shard) purge() {
	a, removal := &s.archiver, s.archiver.purging
	var purged *shardmap.Volume
	s.runArchiveJob(s.archived(), func(archive Archive, of ArchivedShard) (err error) {
		purged, err = archive.Purge(of, removal)
		return err
	}, func(err error) error {
		a.hasGarbage = purged == nil && a.hasPurged
		if err = s.noteDamage(err); err != nil {
			return err
		}
		if a.hasPurged = purged != nil; a.hasPurged {
			s.all.Count(coverage.ArchivePurged)
			s.takeStep(shardmap.ArchiveStep{Stage: purged})
		} else {
			a.purging = nil
		}
		return nil
	})
}

// noteDamage remembers an error that is damage, and returns any other.
func (s *Shard) noteDamage(err error) error {
	damage, ok := errors.AsType[*ArchiveDamage](err)
	if !ok {
		return err
	}
	if s.archiver.damage == nil || s.archiver.unmendable {
		s.archiver.damagedSince = s.all.Now()
	}
	s.archiver.damage, s.archiver.unmendable = damage, !damage.InIndex && !damage.HasSpare && s.hasEvictedFrom(damage.Object.Range.From)
	return nil
}

// damagedVolume returns the volume in which damage was found, unless a later change has replaced it.
func (s *Shard) damagedVolume() (shardmap.Volume, bool) {
	if d := s.archiver.damage; d != nil && slices.Contains(s.Info().Archive.Volumes, d.Volume) {
		return d.Volume, true
	}
	return shardmap.Volume{}, false
}

// mend may cut the archive off at the damage. What followed is then uploaded again from the disks.
func (s *Shard) mend() {
	damaged, _ := s.damagedVolume()
	var mended shardmap.Volume
	s.runArchiveJob(s.archived(), func(a Archive, of ArchivedShard) (err error) {
		mended, err = a.Mend(of, damaged)
		return err
	}, func(err error) error {
		if s.archiver.unmendable = err == nil; err == nil && (mended.Index.Range.To == damaged.Index.Range.To || !s.hasEvictedFrom(mended.Index.Range.To)) {
			s.all.Count(coverage.ArchiveMended)
			s.takeStep(shardmap.ArchiveStep{Stage: &mended, Mends: s.all.Map.ClusterVersion() >= api.ClusterVersion4})
		}
		return err
	})
}
