package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// The writer forgets a trim once the floor in its own map has passed it. A follower's map may be older.
func TestAFollowerWithAnOldMapDoesNotShowADeletedStreamAgain(t *testing.T) {
	s := begin(t, sim.Config{Retention: 2 * time.Second})
	s.save("secret")
	behind := s.Nodes[slices.IndexFunc(s.Nodes, func(n *sim.Node) bool { return n != s.Writer(0) && n != s.Leader() })]
	s.Drop(all(to(behind), func(m sim.Message) bool {
		m.Raft, m.Map, m.RaftStatus = nil, nil, nil
		return false
	}))
	s.client.Delete(orders, nil).Must()
	for range 150 {
		s.Run(100 * time.Millisecond)
		page := s.Dial(behind).Send(&api.Request{Scan: &api.Scan{Filter: sim.Stream(orders)}}).Wait()
		s.expect(page.Code == api.Code_OK && len(page.Entries) == 0, "a read of the deleted stream got %v", page)
	}
	s.expect(s.Writer(0).Map().Shards[0].Horizon >= 2 && behind.Map().Shards[0].Horizon == 0, "the maps don't differ")
}

// The survivor has purged what a quota removed. A power cut then takes its map back to before that.
func TestAStreamCanBeReadFromItsStartAfterARecoveryForgotItsFloor(t *testing.T) {
	const stream = "busy/0"
	s := begin(t, sim.Config{})
	a := s.Leader() // It could append an entry of its own, which would carry the commit index to its disk.
	survivor, b := s.Others(a)[0], s.Others(a)[1]
	floor := func() uint64 { return uint64(survivor.Map().Floors(0).Of([]byte(stream))) }
	for range quotaEvents * 11 / 10 {
		s.appendKilobyte(stream).Must()
	}
	s.Run(time.Minute)
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes, WhenFull: api.WhenFull_TRIM, Confirm: true})
	s.until(func() bool { return floor() > 0 })
	// The map now knows of a checkpoint, so one entry is enough to move the floor again.
	s.Run(5 * time.Second)
	remembered := floor()
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: new(*quotaBytes * 3 / 4), WhenFull: api.WhenFull_TRIM, Confirm: true})
	s.until(func() bool { return floor() > remembered })
	purged := floor()
	s.Drop(raft) // A later entry would carry the commit index to the disk.
	s.Run(memdisk.PacksWithin + 100*time.Millisecond)

	s.WaiveLost()
	survivor.Crash()
	replaceDisks(a, b)
	s.Heal()
	survivor.Start()
	s.recover()
	s.expect(floor() < purged, "the recovered map has the floor")
	page := s.client.Scan(0, &api.Scan{Filter: sim.Stream(stream)}).Must().Response
	s.expect(page.Horizon == purged && len(page.Entries) > 0 && page.Entries[0].Offset == purged,
		"the read began at %d with %d events, and the floor was %d", page.Horizon, len(page.Entries), purged)
	s.expectError(s.client.Scan(0, &api.Scan{Filter: sim.Stream(stream), From: new(uint64(0))}), clientcore.ErrTrimmed)
	shard := s.client.Scan(0, &api.Scan{Filter: &api.Filter{}}).Must().Response
	s.expect(shard.ThinnedBelow == purged, "a read of the shard is thinned below %d, and the floor was %d", shard.ThinnedBelow, purged)
	w := s.client.Subscribe(clientcore.WatchConfig{Filter: sim.Stream(stream), From: new(uint64(0))})
	s.until(func() bool { return len(w.Events()) == quotaEvents*11/10-int(purged) })
	s.expect(w.Resyncs > 0, "the watcher was not told")
}
