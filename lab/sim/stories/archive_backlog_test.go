package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/salvage"
	"github.com/harborline/tideline/internal/server/archive"
)

func TestARestoreTakesNoShardThatHasYetToUploadForEmpty(t *testing.T) {
	config := archiving(0)
	config.Shards, config.Retention = 32, 1000*time.Hour // No mark grows old.
	s := begin(t, config)
	s.Run(2 * time.Second)
	s.Bucket.Down = true
	for shard := range record.ShardID(config.Shards) {
		s.client.Append(s.NameIn(shard), s.client.Unique()).Must()
	}
	s.Run(3 * time.Second)
	s.untilOneMorePack()
	_, contents := s.salvageArchive()
	s.expect(contents.Unaccepted > 0 && contents.Unaccepted+int(contents.Events) == config.Shards, "a restore would have %d events, and %d losses", contents.Events, contents.Unaccepted)
	s.until(func() bool {
		return !slices.ContainsFunc(s.Map().Shards, func(shard *shardmap.Shard) bool { return shard.Archived().To == 0 })
	})
	_, contents = s.salvageArchive()
	s.expect(int(contents.Events) == config.Shards && contents.Losses == 0, "in the end, a restore would have %d events, and %d losses", contents.Events, contents.Losses)
}

// untilOneMorePack brings the bucket back.
func (s *story) untilOneMorePack() {
	s.Bucket.Down = false
	packs := len(s.Bucket.Names(".pack"))
	s.until(func() bool { return len(s.Bucket.Names(".pack")) > packs })
}

// beginWithHalfUploadedBacklog has 7*53 events of the stream "large" wait for the bucket for a minute, and uploads one pack of them.
func beginWithHalfUploadedBacklog(t *testing.T) *story {
	config := archiving(0)
	config.Retention = 5 * time.Minute
	s := begin(t, config)
	s.archiveMany(1)
	s.Bucket.Down = true
	for range 7 {
		s.client.Append("large", slices.Repeat([]string{strings.Repeat("x", 60_000)}, 53)...).Must()
	}
	s.Run(time.Minute)
	s.untilOneMorePack()
	return s
}

func TestAHalfUploadedBacklogCountsAsALoss(t *testing.T) {
	s := beginWithHalfUploadedBacklog(t)
	_, contents := s.salvageArchive()
	s.expect(contents.Events < 7*53 && contents.OpenEnded == 1, "a restore would have %d events, and %d losses", contents.Events, contents.OpenEnded)
}

func TestARestoreNoticesThatAnOldBacklogIsHalfUploaded(t *testing.T) {
	s := beginWithHalfUploadedBacklog(t)
	look := func() (large uint64, _ salvage.Backlog) {
		remains, err := salvage.FromArchive(archive.New(s.Bucket, nil, nil), s.Map().Cluster, 1, 0)
		s.expect(err == nil, "listing the archive: %v", err)
		for part := range remains.Parts() {
			for _, e := range part.GetPage().GetEvents() {
				if e.Stream == "large" {
					large++
				}
			}
		}
		return large, remains.Backlog
	}
	large, backlog := look()
	s.expect(large < 7*53 && backlog == salvage.Backlog{Shards: 1, Records: 7*53 - large}, "a restore would have %d events, and a backlog of %v", large, backlog)
	s.untilAllArchived()
	large, backlog = look()
	s.expect(large == 7*53 && backlog == salvage.Backlog{}, "in the end, a restore would have %d events, and a backlog of %v", large, backlog)
}

func TestTheArchiveOfAHalfRestoredClusterSaysSo(t *testing.T) {
	s := begin(t, archiving(0))
	s.WaiveLost() // The checkers know only of logs without gaps.
	s.client.Admin(s.Nodes[0], &api.Admin{Restore: 7, RaiseFloorAbove: new(uint64(100))}).Must()
	s.saveMany(10)
	s.Run(5 * time.Second)
	_, contents := s.salvageArchive()
	s.expect(contents.HalfRestored, "the backup passes for complete")
	s.client.Admin(s.Nodes[0], &api.Admin{Restore: 7}).Must()
	s.Run(time.Second)
	_, contents = s.salvageArchive()
	s.expect(!contents.HalfRestored && contents.Losses == 0, "after the restore's end, the backup is incomplete")
}

func TestTheArchiveFollowsTheDoubtAfterARecovery(t *testing.T) {
	s := begin(t, seldomArchiving())
	s.putJob("0")
	s.untilAllArchived()
	survivor, _ := s.deposeWith(&api.Write{Name: orders, Events: [][]byte{[]byte("doubtful")}})
	s.rebuildFrom(survivor)
	for _, want := range []bool{true, false} {
		s.client.Append(orders, "after").Must()
		s.untilAllArchived()
		s.Run(5 * time.Second)
		_, contents := s.salvageEra(s.Map().Eras.Present())
		s.expect((s.Map().Doubts().State != 0) == want && contents.InDoubt == want, "the cluster has the doubts %v, and its archive's is %t", s.Map().Doubts(), contents.InDoubt)
		s.confirmRecovery()
	}
}
