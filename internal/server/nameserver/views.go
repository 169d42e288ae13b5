package nameserver

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
)

// A query for a small service is a look-up. Queries for a large one share a view of it, which
// the first that finds it old brings up to date with the changes since. So they cost the registry
// the same however many they are, and an answer costs only what fits in it.

const (
	// sharedFrom is the number of instances from which a service has a view.
	sharedFrom = 64
	// viewFreshFor is the staleness at which a view is brought up to date.
	viewFreshFor = maxStaleness / 2
	// viewKeptFor is how long one outlives its last update.
	viewKeptFor = time.Minute
)

// A roster is what DNS has to say of a service as of one time. It is never modified.
type roster struct {
	empty     bool // of instances, and not only of endpoints
	endpoints *endpoints
	asOf      time.Time
}

// A view is the zone's copy of a large service.
type view struct {
	// Only the update under way touches these.
	instances map[string]*api.Registration
	cursor    string
	expiry    *time.Timer
	// views.mu guards roster.
	roster roster
}

type views struct {
	updates flights[roster]

	mu        sync.Mutex
	byService map[string]*view
}

func (vs *views) find(service string) (*view, roster) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if v := vs.byService[service]; v != nil {
		return v, v.roster
	}
	return nil, roster{}
}

func (vs *views) keep(service string, v *view, r roster) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if vs.byService == nil {
		vs.byService = map[string]*view{}
	}
	if vs.byService[service], v.roster = v, r; v.expiry != nil {
		v.expiry.Reset(viewKeptFor)
		return
	}
	v.expiry = time.AfterFunc(viewKeptFor, func() {
		vs.mu.Lock()
		defer vs.mu.Unlock()
		if vs.byService[service] == v {
			delete(vs.byService, service)
		}
	})
}

// rosterOf returns a service's roster. allowed is the staleness that the registry is asked for.
func (z *zone) rosterOf(ctx context.Context, service string, allowed time.Duration) (roster, error) {
	if v, r := z.views.find(service); v != nil && time.Since(r.asOf) <= viewFreshFor {
		return r, nil
	}
	return z.views.updates.share(ctx, service, func(ctx context.Context) (roster, error) { return z.update(ctx, service, allowed) })
}

func (z *zone) update(ctx context.Context, service string, allowed time.Duration) (roster, error) {
	v, r := z.views.find(service)
	if v == nil {
		v = new(view)
	} else {
		allowed = min(allowed, viewFreshFor/2) // Or the next query might find it old again.
	}
	asked := time.Now() // The node may be paused while the answer is on its way here.
	listing, err := z.registry.Discover(ctx, &api.DiscoverRequest{
		Source: &api.DiscoverRequest_Service{Service: service}, MaxStalenessMs: uint32(allowed.Milliseconds()), IncludeUnheard: true, Since: v.cursor,
	})
	if err != nil {
		return roster{}, err
	}
	r.asOf, v.cursor = asked.Add(-time.Duration(min(listing.StalenessMs, math.MaxInt32))*time.Millisecond), listing.Cursor
	switch {
	case !listing.OnlyChanges && len(listing.Instances) < sharedFrom && v.instances == nil:
		r.empty, r.endpoints = len(listing.Instances) == 0, endpointsOf(listing.Instances)
		return r, nil
	case !listing.OnlyChanges || len(listing.Instances)+len(listing.Removed) > 0:
		v.apply(listing)
		r.empty, r.endpoints = len(v.instances) == 0, endpointsOf(slices.Collect(maps.Values(v.instances)))
	}
	z.views.keep(service, v, r)
	return r, nil
}

func (v *view) apply(listing *api.DiscoverResponse) {
	if !listing.OnlyChanges {
		v.instances = make(map[string]*api.Registration, len(listing.Instances))
	}
	for _, in := range listing.Instances {
		in.Meta = nil
		v.instances[in.Instance] = in
	}
	for _, name := range listing.Removed {
		delete(v.instances, name)
	}
}
