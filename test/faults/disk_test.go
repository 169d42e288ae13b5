//go:build linux

package faults_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/faults/baddisk"
	"github.com/harborline/tideline/lab/bench/workload"
)

// `make nosync` shows that a build which skips fsync fails this test.
func TestPowerCutOnAllNodes(t *testing.T) {
	c := start(t, 3)
	l := c.load()
	for range 3 {
		c.during(workload.Event{Do: workload.Kill, Node: workload.All, Disk: workload.DiskPowerCut}, func() {})
		l.progress()
	}
	l.audit()
	c.wantThreeCopies()
}

func TestBadDiskRejoins(t *testing.T) {
	t.Parallel()
	for _, disk := range []workload.Disk{workload.DiskEmpty, workload.DiskOld, workload.DiskCorrupt} {
		t.Run(string(disk), func(t *testing.T) {
			c := start(t, 3)
			l := c.load()
			c.must(c.Snapshot())
			l.progress()
			victim := c.writer()
			c.during(workload.Event{Do: workload.Kill, Node: workload.NodeAt(victim.Index), Disk: disk}, l.progress)
			c.must(c.Cluster().WaitRepaired(c.ctx))

			// Without another node, the cluster works only if the victim has really rejoined.
			c.during(workload.Event{Do: workload.Kill, Node: workload.NodeAt((victim.Index + 1) % 3)}, l.progress)
			l.audit()
			c.wantThreeCopies()
		})
	}
}

func TestStuckDiskIsLeftBehind(t *testing.T) {
	c := start(t, 3)
	l, victim := c.load(), c.writer()
	c.during(workload.Event{Do: workload.SlowDisk, Node: workload.NodeAt(victim.Index), Delay: workload.Duration(time.Hour)}, func() {
		l.progress()
		c.eventually("another writer", func() bool { return c.writer() != victim })
		l.progress()
	})
	c.during(workload.Event{Do: workload.Kill, Node: workload.NodeAt(victim.Index), Disk: workload.DiskPowerCut}, func() {})
	l.audit()
	c.wantThreeCopies()
}

func TestFullDiskRefusesOnlyEvents(t *testing.T) {
	c := start(t, 3)
	l, cl := c.load(), c.client()
	lift, err := c.BreakDisks(baddisk.Fault{Full: true}, c.Cluster().Nodes()...)
	c.must(err)
	c.eventually("events to be refused", func() bool {
		err := l.append(c.ctx, cl, 0).err
		return errors.Is(err, client.ErrFull) && errors.Is(err, client.ErrRefused)
	})

	// The registry, reads and failover all go on.
	service := streamOn(0)
	holder, err := cl.RegisterOnce(c.ctx, client.Instance{Service: service, Name: "i", Endpoint: "127.0.0.1:1", TTL: time.Hour}, false)
	c.must(err)
	c.during(workload.Event{Do: workload.Kill, Node: workload.Busiest}, func() {
		c.must(cl.Renew(c.ctx, service, "i", holder.Incarnation()))
		listing, err := cl.Discover(c.ctx, service, client.DiscoverOptions{})
		c.must(err)
		page, err := cl.ReadLast(c.ctx, streamOn(0), 10, 0)
		c.must(err)
		if len(listing.Instances) != 1 || len(page.Events) != 10 {
			t.Errorf("found %d instances and %d events, want 1 and 10", len(listing.Instances), len(page.Events))
		}
	})

	c.must(lift())
	l.progress()
	l.audit()
}

func TestFailedSyncStopsTheNode(t *testing.T) {
	c := start(t, 3)
	l, victim := c.load(), c.writer()
	lift, err := c.BreakDisks(baddisk.Fault{FailSync: true}, victim)
	c.must(err)
	select {
	case crash := <-c.Cluster().Crashes():
		if victim.Running() || !strings.Contains(crash.Error(), "input/output error") || strings.Contains(crash.Error(), "goroutine ") {
			t.Fatalf("want the node to stop and say why, got: %v", crash)
		}
	case <-c.ctx.Done():
		t.Fatal("the node went on after a failed sync")
	}
	l.progress()

	// The kernel may have dropped the pages that it failed to write.
	c.must(lift())
	c.during(workload.Event{Do: workload.Kill, Node: workload.NodeAt(victim.Index), Disk: workload.DiskPowerCut}, func() {})
	l.audit()
	c.wantThreeCopies()
}

// With the leader gone, there is no better disk to move to than the slow ones.
func TestSlowDisksStillFailOver(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{400 * time.Millisecond, 1100 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			c := start(t, 3)
			l, cl := c.load(), c.client()
			c.during(workload.Event{Do: workload.SlowDisk, Node: workload.All, Delay: workload.Duration(delay)}, func() {
				c.must(l.append(c.ctx, cl, 0).err)
				c.during(workload.Event{Do: workload.Kill, Node: workload.Leader}, func() {
					var wg sync.WaitGroup
					for shard := range uint32(shards) {
						wg.Go(func() {
							if err := l.append(c.ctx, cl, shard).err; err != nil {
								t.Errorf("shard %d: %v", shard, err)
							}
						})
					}
					wg.Wait()
				})
			})
			l.audit()
		})
	}
}
