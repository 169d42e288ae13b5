//go:build !race

package client

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/tideline/internal/clientcore"
)

// Checking and encoding pass through package request, where an argument that escaped would cost every append an allocation.
// The race detector makes pools drop what they are given, so it leaves this test out.
func TestAdmittingAPlainAppendAllocatesNothing(t *testing.T) {
	c := &Client{driver: &driver{
		config: Config{Timeout: time.Minute, MaxPendingBytes: 1 << 20}, pending: semaphore.NewWeighted(1 << 20),
		ready: make(chan struct{}), cluster: Cluster{ID: 1, Shards: 1, MaxEventBytes: 100},
	}}
	close(c.ready)
	event := make([]byte, 100)
	// The count is the whole process's, so the runs must outnumber what the tests' nodes allocate meanwhile.
	allocations := testing.AllocsPerRun(1_000_000, func() {
		a, err := c.admit(context.Background(), "orders", AppendOptions{}, [][]byte{event})
		if err != nil {
			t.Fatal(err)
		}
		c.pending.Release(a.weight)
		if a.memory == nil {
			a.memory = new(clientcore.WriteMemory)
		}
		a.recycle()
	})
	if allocations > 0 {
		t.Errorf("it made %v allocations", allocations)
	}
}
