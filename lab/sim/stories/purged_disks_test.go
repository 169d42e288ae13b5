package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

// putBackPurgedDisks has a recovery give up a trim of the first events, and then brings back the two disks that had purged them.
// One more event is kept.
func putBackPurgedDisks(t *testing.T, events int) (s *story, survivor *sim.Node) {
	s = begin(t, sim.Config{Retention: 24 * time.Hour})
	s.client.Append("other", "first").Must()
	for batch := range slices.Chunk(slices.Repeat([]string{"trimmed"}, events), 1000) {
		s.client.Append(orders, batch...).Must()
	}
	s.save("kept")
	s.Run(2 * time.Second)
	s.WaivePromises()
	survivor = s.Replicas(0)[2]
	lost, kept := s.Others(survivor), survivor.Applied(0)-1
	survivor.Kill()
	s.client.Trim(orders, uint64(kept)).Must()
	s.until(func() bool { return !lost[0].Disk.HasEvent(0, orders, kept) && !lost[1].Disk.HasEvent(0, orders, kept) })
	s.Run(time.Second)
	for _, n := range lost {
		n.Kill()
	}
	survivor.Start()
	s.Run(3 * time.Second)
	s.recover(lost...)
	for _, n := range lost {
		n.Disk.LoseIdentity()
		n.Start()
	}
	s.Run(20 * time.Second)
	s.client = s.NewClientOf(lost...)
	return s, survivor
}

func TestAReadFromTheStartPassesEventsThatALostTrimHadPurged(t *testing.T) {
	s, survivor := putBackPurgedDisks(t, 5000)
	survivor.Kill()
	page := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), Limit: 1}).Must().Response
	s.expectList(payloads(page.Entries), "kept")
	s.expect(page.Horizon == page.Entries[0].Offset, "history is said to begin at %d, and the first event is at %d", page.Horizon, page.Entries[0].Offset)
	s.expectError(s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: new(uint64(1))}), clientcore.ErrTrimmed)
}

func TestAWatchPassesEventsThatALostTrimHadPurged(t *testing.T) {
	s, survivor := putBackPurgedDisks(t, 3)
	survivor.Kill()
	for _, filter := range []*api.Filter{sim.Stream(orders), {Kind: api.Filter_STREAMS}, {Kind: api.Filter_SHARD}} {
		want := []string{"first", "kept"}
		if filter.Kind == api.Filter_STREAM {
			want = want[1:]
		}
		w := s.client.Subscribe(clientcore.WatchConfig{Filter: filter, From: new(uint64(0)), Window: 1 << 20})
		s.Run(2 * time.Second)
		s.expectList(w.Events(), want...)
		s.expect(w.Resyncs == 2, "a watch of %v had %d resyncs, and not one for the purge and one for the recovery", filter, w.Resyncs)
	}
}

func TestRepairBringsBackEventsThatALostTrimHadPurged(t *testing.T) {
	if knownbug.Expect(t, "put-back-disk-keeps-its-purges", `only the survivor has the events`) {
		return
	}
	s, survivor := putBackPurgedDisks(t, 3)
	s.confirmRecovery()
	s.Run(time.Minute)
	s.expect(survivor.Disk.HasEvent(0, orders, 2), "the survivor has lost them")
	for _, n := range s.Others(survivor) {
		s.expect(n.Disk.HasEvent(0, orders, 2), "only the survivor has the events")
	}
}
