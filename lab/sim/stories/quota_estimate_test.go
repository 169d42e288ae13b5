package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

// evictUnevenly leaves one pack, which only the archive has, with small events of "busy/a" and then large ones, or the
// reverse. Its index gives only their sum. It returns the offset between the two kinds.
func (s *story) evictUnevenly(large int, largeFirst bool) (between uint64) {
	small := func() {
		events := make([]string, 1000)
		for i := range events {
			events[i] = s.client.Unique()
		}
		s.client.Append("busy/a", events...).Must()
	}
	first, second := small, func() { s.appendKilobytes("busy/a", large) }
	if largeFirst {
		first, second = second, first
	}
	first()
	between = uint64(len(s.Log(0)))
	second()
	s.until(func() bool { return s.archived() >= s.logEnd() })
	s.untilEvicted()
	return between
}

func beginWithLargePacks(t *testing.T) *story {
	config := archiving(time.Second)
	config.PackRecords, config.ArchiveAfter = 10_000, 10*time.Second
	return begin(t, config)
}

func TestAQuotaTrimsThoughATrimDividesAStreamInTheArchive(t *testing.T) {
	s := beginWithLargePacks(t)
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/"})
	between := s.evictUnevenly(2*quotaEvents, false)
	s.client.Trim("busy/a", between).Must()
	s.restartEach()
	s.trimAtTheQuota()
	s.Run(10 * time.Second)
	left := len(s.client.Read("busy/a"))
	s.expect(quotaEvents*9/10 <= left && left <= quotaEvents, "%d events are left", left)
}

func TestAQuotaRefusesNothingForTrimmedEventsInTheArchive(t *testing.T) {
	s := beginWithLargePacks(t)
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/"})
	between := s.evictUnevenly(2*quotaEvents, true)
	s.client.Trim("busy/a", between).Must()
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes})
	s.Run(3 * time.Second)
	err := s.appendKilobyte("busy/a").Wait().Err
	s.expect(err == nil, "with a third of the quota used, an append gives %v", err)
}

// The floor of the first trim divides the stream's pack, and the next writer has only the archive's index to go by.
func TestAQuotaGoesOnTrimmingAfterItsFloorHasDividedAPack(t *testing.T) {
	s := beginWithLargePacks(t)
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/"})
	s.evictUnevenly(2*quotaEvents, false)
	s.trimAtTheQuota()
	s.Run(2 * time.Second)
	s.restartEach()
	s.appendKilobytes("busy/a", quotaEvents/4)
	s.Run(5 * time.Second)
	left := len(s.client.Read("busy/a"))
	s.expect(quotaEvents*9/10 <= left && left <= quotaEvents, "%d events are left", left)
}

// fillSlowly appends nine tenths of the quota in 45 s, to a namespace that keeps events for a minute and refuses.
func (s *story) fillSlowly() {
	s.SetNamespace(&api.SetNamespaceRequest{
		Prefix: "busy/", QuotaBytes: quotaBytes, Confirm: true, Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 60_000},
	})
	for range 45 {
		s.appendKilobytes("busy/a", quotaEvents/50)
		s.Run(time.Second)
	}
}

// expectFillsToTheQuota waits until a third of those events have aged out, and appends until one is refused.
func (s *story) expectFillsToTheQuota() {
	s.t.Helper()
	for len(s.client.Read("busy/a")) > quotaEvents*6/10 {
		s.Run(time.Second)
	}
	s.Run(time.Second)
	for i := 0; i < quotaEvents && s.appendKilobyte("busy/a").Wait().Err == nil; i++ {
		s.Run(5 * time.Millisecond)
	}
	kept := len(s.client.Read("busy/a"))
	s.expect(quotaEvents*8/10 <= kept && kept <= quotaEvents*12/10, "the namespace took %d events, and its quota is %d", kept, quotaEvents)
}

func TestAQuotaFreesRoomAsEventsFromBeforeALeapAgeOut(t *testing.T) {
	s := begin(t, sim.Config{})
	s.fillSlowly()
	s.cutPower()
	s.expectFillsToTheQuota()
}

func TestAQuotaStillCountsTheEventsAfterALeapThatRetentionHasPassed(t *testing.T) {
	s := begin(t, sim.Config{})
	s.cutPower()
	s.fillSlowly()
	s.restartEach()
	s.expectFillsToTheQuota()
}
