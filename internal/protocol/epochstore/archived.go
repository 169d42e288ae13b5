package epochstore

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A stale map may know nothing of an earlier recovery, and clocks that are behind would then give lower fencing tokens
// than that did. Its objects in the archive show how far it got, so a recovery first lists them.

// An archiveSurvey is the listing for one order.
type archiveSurvey struct {
	order   uint64
	began   time.Duration
	waiting int
	failure error
	highest record.Offset
}

// surveyArchive returns the highest offset in the bucket, or ErrPending. A bucket that fails or hangs holds up no recovery.
func (s *Store) surveyArchive(o Order, m *shardmap.Map) (record.Offset, error) {
	if s.HighestArchived == nil {
		return 0, nil
	}
	if s.survey == nil || s.survey.order != o.ID {
		s.survey = s.startSurvey(o, m)
	}
	survey := s.survey
	if survey.waiting > 0 && s.host.Now()-survey.began < timing.ArchiveSurvey {
		return 0, pendingf("%s is listing the archive", s.host.From.Addr)
	}
	return survey.highest, nil
}

func (s *Store) startSurvey(o Order, m *shardmap.Map) *archiveSurvey {
	survey := &archiveSurvey{order: o.ID, began: s.host.Now(), waiting: len(m.Shards)}
	for id := range m.Shards {
		s.HighestArchived(m.Cluster, record.ShardID(id), func(highest record.Offset, err error) {
			survey.waiting--
			if err != nil {
				survey.failure = err
			} else if highest <= 4*api.MaxAbove { // No cluster has got further, and a recovery must have room above it.
				survey.highest = max(survey.highest, highest)
			}
		})
	}
	return survey
}

// warnOfSurvey says if a recovery goes on without a part of the listing.
func (s *Store) warnOfSurvey() {
	if survey := s.survey; survey != nil && (survey.waiting > 0 || survey.failure != nil) {
		s.host.Log.Warn("the archive could not be listed in full, so new offsets may go only by the clock and --above", "unanswered", survey.waiting, "error", survey.failure)
	}
}
