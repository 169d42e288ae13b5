package test

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestListsOfTimersAndPendingEventsStateTheirStaleness(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	check(t, errOf(service.CreateGroup(deadline(t), &api.Group{Group: "g", Streams: new("jobs"), From: "now"})))
	began := time.Now()
	timers, err := service.ListTimers(deadline(t), &api.ListTimersRequest{})
	check(t, err)
	pending, err := service.ListPending(deadline(t), &api.ListPendingRequest{Group: "g"})
	check(t, err)
	most := uint64(2*time.Since(began).Milliseconds()) + 2
	if min(timers.StalenessMs, pending.StalenessMs) == 0 || max(timers.StalenessMs, pending.StalenessMs) > most {
		t.Errorf("they are %d and %d ms stale, want 1 to %d", timers.StalenessMs, pending.StalenessMs, most)
	}
}

// After a restart of all nodes, no writer knows whether the holder lives.
func TestALocksQueueCarriesTheWarning(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	lock := &api.LockRequest{Lock: "leader", TtlMs: uint32(time.Hour.Milliseconds())}
	check(t, errOf(api.NewTidelineClient(dialGRPC(t, c.Node(0))).Lock(deadline(t), lock)))
	localcluster.Kill(c.Nodes()...)
	for _, n := range c.Nodes() {
		check(t, n.Start())
	}
	eventually(t, "the queue is listed with a warning", func() bool {
		queue, err := api.NewTidelineClient(dialGRPC(t, c.Node(0))).GetLock(deadline(t), &api.GetLockRequest{Lock: lock.Lock})
		return err == nil && len(queue.Queue) == 1 && queue.ExpiryHeldReason != ""
	})
}
