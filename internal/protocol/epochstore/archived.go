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

// An archiveListing is the listing for one order.
type archiveListing struct {
	order   uint64
	began   time.Duration
	waiting int
	failure error
	highest record.Offset
}

// listArchive returns the highest offset in the bucket, or ErrPending. A bucket that fails or hangs holds up no recovery.
func (s *Store) listArchive(o Order, m *shardmap.Map) (record.Offset, error) {
	if s.HighestArchived == nil {
		return 0, nil
	}
	if s.listing == nil || s.listing.order != o.ID {
		s.listing = s.startListing(o, m)
	}
	listing := s.listing
	if listing.waiting > 0 && s.host.Now()-listing.began < timing.ArchiveListing {
		return 0, pendingf("%s is listing the archive", s.host.From.Addr)
	}
	return listing.highest, nil
}

func (s *Store) startListing(o Order, m *shardmap.Map) *archiveListing {
	listing := &archiveListing{order: o.ID, began: s.host.Now(), waiting: len(m.Shards)}
	for id := range m.Shards {
		s.HighestArchived(m.Cluster, record.ShardID(id), func(highest record.Offset, err error) {
			listing.waiting--
			if err != nil {
				listing.failure = err
			} else if highest <= 4*api.MaxAbove { // No cluster has got further, and a recovery must have room above it.
				listing.highest = max(listing.highest, highest)
			}
		})
	}
	return listing
}

// warnOfListing says if a recovery goes on without a part of the listing.
func (s *Store) warnOfListing() {
	if listing := s.listing; listing != nil && (listing.waiting > 0 || listing.failure != nil) {
		s.host.Log.Warn("the archive could not be listed in full, so new offsets may go only by the clock and --above", "unanswered", listing.waiting, "error", listing.failure)
	}
}
