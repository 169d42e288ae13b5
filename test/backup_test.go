package test

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// ownClient returns a Go client that lasts as long as the test.
func (s shell) ownClient() *client.Client { return s.clientWithin(patience) }

// clientWithin is ownClient with another timeout, or with the default for 0.
func (s shell) clientWithin(timeout time.Duration) *client.Client {
	own, err := client.New(client.Config{Addrs: s.addrs, Timeout: timeout})
	check(s.t, err)
	s.t.Cleanup(func() { own.Close() })
	return own
}

func TestBackupUnderLoadAndRestore(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "backup")
	source := startCluster(t, localcluster.Config{})
	old := source.clientWithin(0)

	// The registration takes an offset, so the events after it come back at other ones.
	_, err := old.RegisterOnce(deadline(t), client.Instance{Service: "orders", Name: "a"}, false)
	check(t, err)
	const before, handled = 5000, 1234
	acks := source.start("append", "orders").feed(numbers(0, before)).finish(0)
	_, err = old.SaveCursor(deadline(t), "consumer", client.Cursor(acks[handled-1].Cursor))
	check(t, err)
	listing, err := old.DiscoverPrefix(deadline(t), "", client.DiscoverOptions{})
	check(t, err)
	_, err = old.SaveCursor(deadline(t), "prefix", listing.Cursor())
	check(t, err)

	// Pairs keep arriving, each as one batch.
	var load sync.WaitGroup
	load.Go(func() {
		var err error
		for i := before; err == nil; i += 2 {
			_, err = old.Append(deadline(t), "orders", fmt.Append(nil, i), fmt.Append(nil, i+1))
		}
	})
	source.run("backup", file)
	old.Close()
	load.Wait()
	source.start("restore", file).fails("this very cluster")

	target := startCluster(t, localcluster.Config{})
	target.run("restore", file)
	target.start("restore", file).fails("already has events")

	events := target.read("orders")
	if len(events) < before || len(events)%2 != 0 {
		t.Fatalf("%d events came back, of %d and some pairs", len(events), before)
	}
	for i, e := range events {
		if e.Data != fmt.Sprint(i) {
			t.Fatalf("event %d is %q", i, e.Data)
		}
	}

	restored := target.clientWithin(0)
	if next := target.start("watch", "--stream", "orders", "--name", "consumer", "--", "cat").next("event"); next.Cursor != events[handled].Cursor {
		t.Errorf("after the saved cursor comes %+v, want event %d", next, handled)
	}
	target.start("watch", "--prefix", "", "--name", "prefix", "--", "cat").next("resync")
	if _, err := restored.Read(deadline(t), "orders", client.ReadOptions{After: client.Cursor(acks[0].Cursor)}); !errors.Is(err, client.ErrBadCursor) {
		t.Errorf("a cursor of the old cluster gave %v", err)
	}
	if listing, err := restored.Discover(deadline(t), "orders", client.DiscoverOptions{}); err != nil || len(listing.Instances) > 0 {
		t.Errorf("the restored registry has %v (%v)", listing.Instances, err)
	}
}
