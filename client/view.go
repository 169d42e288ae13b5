package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
)

// A View is a list of a service's instances that keeps itself current. While the
// cluster can't be reached it keeps the last list, and states its growing staleness.
// It is safe for concurrent use.
type View struct {
	watcher *Watcher

	mu        sync.Mutex // guards the rest
	instances map[string]Instance
	shard     uint32
	next      uint64
	history   uint64
	asOf      time.Time
	held      api.HoldReason
	changed   chan struct{}
	err       error
}

// View returns a view of a service, once it has the first list. ctx covers only that.
func (c *Client) View(ctx context.Context, service string) (*View, error) {
	return c.ViewSubset(ctx, service, Subset{})
}

// ViewSubset is View for a share of a service.
func (c *Client) ViewSubset(ctx context.Context, service string, subset Subset) (*View, error) {
	w, err := c.WatchService(ctx, service, WatchOptions{Subset: subset})
	if err != nil {
		return nil, err
	}
	v := &View{watcher: w, instances: make(map[string]Instance), changed: make(chan struct{})}
	if err := v.step(); err != nil { // The snapshot has arrived, so this doesn't wait.
		return nil, err
	}
	go func() {
		for v.step() == nil {
		}
	}()
	return v, nil
}

// step applies the watcher's next event.
func (v *View) step() error {
	e, err := v.watcher.Next(context.Background())
	v.mu.Lock()
	defer v.mu.Unlock()
	if err != nil {
		v.err = err
		close(v.changed)
		return err
	}
	v.shard, v.next, v.history = e.Shard, e.next(), e.history
	if e.Type >= Snapshot {
		v.asOf = e.AsOf
		v.held = e.ExpiryHeldReason
	}
	switch e.Type {
	case Snapshot, Resync:
		clear(v.instances)
		for _, in := range e.Instances {
			v.instances[in.Name] = in
		}
	case Registered, Updated:
		v.instances[e.Instance.Name] = *e.Instance
	case Deregistered, Expired:
		delete(v.instances, e.Instance.Name)
	default:
		return nil
	}
	close(v.changed)
	v.changed = make(chan struct{})
	return nil
}

// Listing returns the instances that are Offered, without asking the cluster. Their Meta
// maps and Lingers are shared, and must not be changed.
func (v *View) Listing() Listing {
	l := v.ListingWithUnheard()
	if v.watcher.subset == nil { // A subset is cut from those that are offered.
		l.Instances = Offered(l.Instances)
	}
	return l
}

// ListingWithUnheard is Listing with every unheard instance.
func (v *View) ListingWithUnheard() Listing {
	v.mu.Lock()
	defer v.mu.Unlock()
	staleness := time.Since(v.asOf)
	l := Listing{
		Instances: slices.Collect(maps.Values(v.instances)), Staleness: staleness, AsOf: v.asOf,
		ExpiryHeld: v.held != "", ExpiryHeldReason: v.held,
		Shards: []ShardState{{v.shard, v.next, staleness}}, histories: []uint64{v.history}, cluster: v.watcher.place.Cluster, source: v.watcher.place.Source,
	}
	sortInstances(l.Instances)
	return l
}

// Changed returns a channel that is closed when the instances next change, or the
// view ends. To miss nothing, call it before Listing.
func (v *View) Changed() <-chan struct{} {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.changed
}

// Err says why the view is no longer kept current, or is nil.
func (v *View) Err() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.err
}

// Close stops keeping the view current.
func (v *View) Close() { v.watcher.Close() }
