package stories

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// These have nothing in common, which a pack's compression would hide.
const secret, otherSecret, public = "QZXJ-KVWP", "7391_0846", "mnbv=lkjh"

func (s *story) bucketHas(text string) bool {
	for _, contents := range s.Bucket.Objects {
		if bytes.Contains(contents, []byte(text)) {
			return true
		}
	}
	return false
}

func TestTrimmedAndDeletedEventsLeaveTheArchiveInTime(t *testing.T) {
	config := archiving(time.Millisecond)
	config.ArchiveAfter = memdisk.PacksWithin
	s := begin(t, config)
	s.client.Append("deleted", secret).Must()
	s.client.Append("trimmed", otherSecret, public).Must()
	events := s.archiveMany(6)
	s.untilEvicted()
	s.expect(s.bucketHas(secret) && s.bucketHas(otherSecret), "the search can't find the events")

	s.client.Delete("deleted", nil).Must()
	s.client.Trim("trimmed", 2).Must()
	s.expectList(s.client.Read("deleted"))
	s.Run(12*config.ArchiveAfter + 3*time.Second)
	s.expect(!s.bucketHas(secret) && !s.bucketHas(otherSecret), "the bucket still has removed events")
	s.expectList(s.client.Read("trimmed"), public)
	s.expectList(s.client.Read(orders), events...)

	purges := s.Reached[string(coverage.ArchivePurged)]
	s.client.Trim("other", 1).Must()
	s.Run(time.Minute)
	s.expect(s.Reached[string(coverage.ArchivePurged)] == purges, "the same packs were purged again")
	s.client.Trim("trimmed", 3).Must()
	s.until(func() bool { return !s.bucketHas(public) })
}

func TestANamespaceExpiresInTheArchiveAndItsHeadsStay(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	s.client.Append("brief/a", secret, otherSecret).Must()
	events := s.archiveMany(3)
	s.untilEvicted()
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "brief/", Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 5000}, Confirm: true})
	s.Run(time.Minute)
	s.expect(!s.bucketHas(secret) && !s.bucketHas(otherSecret), "the bucket still has expired events")
	s.replaceEveryDisk()

	s.expectList(s.client.Streams(0, ""), orders)
	s.expectError(s.client.AppendIf("brief/a", 0, "begun again"), clientcore.ErrConflict)
	s.client.AppendIf("brief/a", 2, "goes on").Must()
	s.end(events...)
}

func TestEvictedStreamsAreListedAndCountTowardsTheirQuota(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	var names []string
	for i := range 30 {
		names = append(names, fmt.Sprintf("a/%02d", i))
		s.client.Append(fmt.Sprintf("a/%02d", i*7%30), strings.Repeat("x", 100_000)).Must()
		s.Run(200 * time.Millisecond)
	}
	s.untilEvicted()
	s.replaceEveryDisk()
	s.client.Append("a/new", "local").Must()
	s.expectList(s.client.Streams(0, "a/"), append(names, "a/new")...)

	for _, quota := range []uint64{3_100_000, 2_900_000} {
		s.SetNamespace(&api.SetNamespaceRequest{Prefix: "a/", QuotaBytes: &quota, Confirm: true})
		s.Run(10 * time.Second)
		err := s.client.Append("a/new", "more").Wait().Err
		s.expect((err == nil) == (quota > 3_000_000), "with a quota of %d, an append gave %v", quota, err)
	}
}

func TestDeletedEventsLeaveTheArchiveWhileHomesAreNoReplicas(t *testing.T) {
	for name, full := range map[string]int{"the first": 1, "all": 3} {
		t.Run(name, func(t *testing.T) {
			config := archiving(0)
			config.Nodes, config.ArchiveAfter = 6, memdisk.PacksWithin
			s := begin(t, config)
			s.client.Append("deleted", secret).Must()
			events := s.archiveMany(1)
			homes := s.Map().Shards[0].Homes[:full]
			for _, home := range homes {
				s.NodeOf(home).FillDisk()
			}
			areLeftOut := func() bool {
				return slices.Equal(s.Map().Shards[0].Homes[:full], homes) &&
					!slices.ContainsFunc(s.Replicas(0), func(n *sim.Node) bool { return slices.Contains(homes, n.ID()) })
			}
			s.until(areLeftOut)
			s.expect(s.bucketHas(secret), "the search can't find the event")

			s.client.Delete("deleted", nil).Must()
			s.Run(12*config.ArchiveAfter + 3*time.Second)
			s.expect(areLeftOut(), "a home is a replica again")
			s.expect(!s.bucketHas(secret), "the bucket still has the deleted event")
			restored, contents := s.salvageArchive()
			s.expect(slices.Equal(restored, events) && contents.Losses == 0, "a restore would have %v, and %d losses", restored, contents.Losses)
		})
	}
}
