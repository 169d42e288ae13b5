package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// beginTwoStreams fills two streams, of which only one fits the quota that is yet to be set.
// The one to keep is the older, and its writer has to send its proposals to the leader.
func beginTwoStreams(t *testing.T) (s *story, kept, removed string) {
	s = begin(t, sim.Config{Shards: 3})
	kept, removed = s.busyStreamIn(0, "kept"), s.busyStreamIn(1, "removed")
	if s.Writer(0) == s.Leader() {
		kept = s.busyStreamIn(2, "kept")
	}
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/"})
	s.client.Append(kept, "first").Must()
	s.Run(2 * time.Second) // The map notes the shard's checkpoint with this mark, and then not until a trim needs it.
	s.appendKilobytes(kept, eachOfTwo-1)
	s.Run(3 * time.Second)
	s.appendKilobytes(removed, eachOfTwo)
	return s, kept, removed
}

// expectNoLaterTrim waits for a removal, and wants a stream to keep all that it has when that is acknowledged.
func (s *story) expectNoLaterTrim(removal *sim.Op, kept string) {
	s.t.Helper()
	removal.Must()
	floor := s.Map().Floors(s.ShardOf(kept)).Of([]byte(kept))
	had := len(slices.DeleteFunc(s.Log(s.ShardOf(kept)), func(e record.Entry) bool { return e.Offset < floor || string(e.Record.Name()) != kept }))
	s.Run(10 * time.Second)
	left := len(s.client.Read(kept))
	s.expect(left == had, "%d events are left of the %d that were there when the removal was acknowledged", left, had)
}

func quotaTrims(m sim.Message) bool {
	return slices.ContainsFunc(m.Proposals, func(p peer.Proposal) bool { return len(p.Command.Trims) > 0 })
}

// The times reach from before the count until after the checkpoints have passed the trim.
func TestNoQuotaTrimFollowsARemovalThatHasMadeRoom(t *testing.T) {
	for i := range 25 {
		wait := time.Duration(i) * 60 * time.Millisecond
		t.Run(wait.String(), func(t *testing.T) {
			s, kept, removed := beginTwoStreams(t)
			end := uint64(s.Writer(1).Applied(1))
			s.trimAtTheQuota()
			s.Run(wait)
			s.expect(i < 24 || len(s.client.Read(kept)) < eachOfTwo, "the trim comes after the last of these times")
			if i%2 == 0 {
				s.expectNoLaterTrim(s.client.Delete(removed, nil), kept)
			} else {
				s.expectNoLaterTrim(s.client.Trim(removed, end), kept)
			}
		})
	}
}

// The trim's proposals are delayed, and the writer that counted the deleted stream may be gone by then.
func TestALateQuotaTrimDoesNothingAfterADeletion(t *testing.T) {
	for name, fault := range map[string]func(*sim.Node){"no fault": func(*sim.Node) {}, "a crash": (*sim.Node).Crash, "a stop": (*sim.Node).Terminate} {
		t.Run(name, func(t *testing.T) {
			s, kept, removed := beginTwoStreams(t)
			late := s.Hold(quotaTrims)
			s.trimAtTheQuota()
			s.Run(time.Second)
			late.Wait()
			fault(s.Writer(s.ShardOf(removed)))
			deletion := s.client.Delete(removed, nil).Must()
			late.Release()
			s.expectNoLaterTrim(deletion, kept)
			s.expect(len(s.client.Read(kept)) == eachOfTwo, "the trim was not held up, so this story shows nothing")
		})
	}
}

// The writer that counted the deleted stream is gone, and the other stream's trim waits for checkpoints.
func TestANewWriterCallsOffAQuotasPendingTrim(t *testing.T) {
	s, kept, removed := beginTwoStreams(t)
	s.trimAtTheQuota()
	s.until(func() bool { return s.Map().Shards[s.ShardOf(kept)].PendingTrims != nil })
	s.Writer(1).Crash()
	s.expectNoLaterTrim(s.client.Delete(removed, nil), kept)
}

// The deletion is numbered before the quota is set, and committed only once the other stream's trim could be pending.
func TestAQuotaDoesNotCountAStreamWhoseDeletionIsUnderWay(t *testing.T) {
	s, kept, removed := beginTwoStreams(t)
	s.client.Delete(removed, new(uint64(1))).Wait() // The writer now has the stream's head.
	head := uint64(s.Log(1)[eachOfTwo-1].Offset) + 1
	slow := s.Hold(all(from(s.Writer(1)), records))
	deletion := s.client.Delete(removed, &head)
	slow.Wait()
	s.trimAtTheQuota()
	s.Try(900*time.Millisecond, func() bool { return s.Map().HasPendingTrim("busy/") })
	s.expect(!deletion.Done, "the deletion was not held up, so this story shows nothing")
	slow.Release()
	s.expectNoLaterTrim(deletion, kept)
}

// Producers keep the namespaces over their quotas, and there are more of those than are counted at once.
func TestRemovalsAndAQuotasTrimsDoNotStarveEachOther(t *testing.T) {
	for _, namespaces := range []int{1, 6} {
		t.Run(fmt.Sprint(namespaces, " namespaces"), func(t *testing.T) {
			s := begin(t, sim.Config{Shards: 4})
			s.setReadTime(100 * time.Millisecond)
			var deletions []*sim.Op
			running := true
			for i := range namespaces {
				prefix, deleter := fmt.Sprint("busy", i, "/"), s.NewClient()
				s.SetNamespace(&api.SetNamespaceRequest{Prefix: prefix, QuotaBytes: new(uint64(20_000)), WhenFull: api.WhenFull_TRIM, Confirm: true})
				s.Every(100*time.Millisecond, func() {
					if running {
						s.appendKilobyte(prefix + "big")
						deletions = append(deletions, deleter.Delete(prefix+deleter.Unique(), nil))
					}
				})
			}
			s.Run(20 * time.Second)
			for i := range namespaces { // The quota has 20 events, and 200 were appended.
				left := len(s.client.Read(fmt.Sprint("busy", i, "/big")))
				s.expect(left < 120, "namespace %d has %d events", i, left)
			}
			s.NewClient().Delete("busy0/big", nil).Must()
			running = false
			for _, deletion := range deletions {
				deletion.Must()
			}
		})
	}
}

// Shard 0 can save no checkpoint, so its trim stays pending.
func TestAShardThatIsDownStopsNeitherDeletionsNorOtherShardsTrims(t *testing.T) {
	s := beginApart(t, sim.Config{Shards: 12})
	down := s.Replicas(0)
	up := record.ShardID(1)
	for slices.ContainsFunc(s.Replicas(up), func(n *sim.Node) bool { return slices.Contains(down, n) }) {
		up++
	}
	stranded, busy := s.busyStreamIn(0, "stranded"), s.busyStreamIn(up, "busy")
	s.trimAtTheQuota()
	s.appendKilobytes(stranded, 2*quotaEvents)
	s.until(func() bool { return s.Map().HasPendingTrim("busy/") })
	for _, n := range down {
		n.Crash()
	}
	s.appendKilobytes(busy, 2*quotaEvents)
	s.Run(10 * time.Second)
	left := len(s.client.Read(busy))
	s.expect(left <= quotaEvents, "%d events are left", left)
	s.expect(s.Map().HasPendingTrim("busy/"), "the shard's trim is done, so this story shows nothing")
	s.client.Delete(busy, nil).Must()
}
