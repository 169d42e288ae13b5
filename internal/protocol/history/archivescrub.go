package history

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// maxSuspects bounds the damaged packs that each collection reads again. A later scrub finds any others.
const maxSuspects = 8

// An archiveScrub is a node's reading of a shard's archived packs, each of which is due once in a ScrubPeriod.
type archiveScrub struct {
	// The packs that are due between these times of day have yet to be read.
	from, to time.Time
	// suspects were damaged when they were last read.
	suspects []shardmap.Object
	// failure is the last job's. The next waits for a collection, so that one unreadable pack holds up no upload.
	failure error
}

// planScrub comes with each collection. Any older work was that of another node, which tended the shard then.
func (s *Shard) planScrub() {
	scrub, now := &s.archiver.scrub, s.all.TimeOfDay().Round(0)
	if recent := now.Add(-6 * s.all.collectionPeriod()); scrub.to.Before(recent) || scrub.to.After(now) {
		scrub.from = recent
	}
	scrub.to = now
}

func (s *Shard) scrubIsDue() bool {
	return s.archiver.scrub.from.Before(s.archiver.scrub.to) && s.scrubsArchive()
}

func (s *Shard) scrubsArchive() bool { return len(s.Info().Archive.Volumes) > 0 && s.purgesArchive() }

// scrubArchive leaves it to a collection to report what it finds, and to look for a spare.
func (s *Shard) scrubArchive() {
	scrub := &s.archiver.scrub
	next, to, period := scrub.from, scrub.to, s.all.ScrubPeriod
	var damaged []shardmap.Object
	s.runArchiveJob(s.archived(), func(a Archive, of ArchivedShard) (err error) {
		damaged, next, err = a.Scrub(of, next, to, period)
		return err
	}, func(err error) error {
		if scrub.from, scrub.failure = next, err; err != nil {
			scrub.to = next
			s.collectWithin(timing.LongestArchiveRetry)
		}
		for _, o := range damaged {
			if len(scrub.suspects) < maxSuspects && !slices.Contains(scrub.suspects, o) {
				scrub.suspects, s.archiver.collectAt = append(scrub.suspects, o), s.all.Now()
			}
		}
		return nil
	})
}
