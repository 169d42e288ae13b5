package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/request"
)

// DiscoverOptions adjusts a look-up. The zero value is fine.
type DiscoverOptions struct {
	// MaxStaleness lets any replica answer that is at most this far behind. By
	// default each shard's answer is linearizable.
	//
	// For what it gains and when to set it, see ReadOptions.MaxStaleness.
	MaxStaleness time.Duration
	// Meta keeps only the instances that have all of these keys and values.
	Meta map[string]string
	// AllowPartial lets DiscoverPrefix return, at its deadline, what the shards
	// that could be reached have said. See Listing.Missing.
	//
	// It keeps one dead shard from failing the whole look-up. It is off because a missing instance
	// then looks like a dead one: set it only if you heed Missing (journal/plain-switches.md).
	AllowPartial bool
	// IncludeUnheard lists every unheard instance, and not only those that are Offered. It is off because
	// a list that routes calls would send them to the dead: set it to inspect the registry (journal/unheard-leases.md).
	IncludeUnheard bool
	// Subset lists only a share of a service's instances that have Meta. It excludes IncludeUnheard and Since.
	Subset Subset
	// Since is the Cursor of a service's list that the caller holds. The listing then has OnlyChanges, unless
	// they are over 2 MiB or no longer retained. It implies IncludeUnheard, so ask for the first list with that too.
	//
	// It spares a poll the whole list. It is off because the caller must keep that: set it to poll a large service
	// (journal/large-services.md).
	Since Cursor
}

// A Listing is the live instances of a service or a prefix.
type Listing struct {
	// Instances are in order of service, then of name.
	Instances []Instance
	// OnlyChanges says that Instances are only those that are new or changed after DiscoverOptions.Since.
	// Removed then names those that are gone, or no longer have Meta. See AppliedTo.
	OnlyChanges bool
	Removed     []string
	// Staleness bounds its age: it reflects every write that was acknowledged more
	// than this long before the call.
	Staleness time.Duration
	// AsOf is the same bound as a time, which stays true however long the call took and
	// the listing is kept: it reflects every write that was acknowledged before then.
	AsOf time.Time
	// ExpiryHeld warns that it may list dead instances that are not marked Unheard. A writer
	// may be keeping silent leases beyond their TTL, for ExpiryHeldReason.
	ExpiryHeld       bool
	ExpiryHeldReason api.HoldReason
	// Shards says which state of each shard it shows.
	Shards []ShardState
	// Missing names the shards that did not answer. If there are any, it is partial.
	Missing []uint32

	cluster uint64
	// histories has that of each of Shards.
	histories []uint64
	source    place.Source
}

// A ShardState is a shard as it was after all its records below Next.
type ShardState struct {
	Shard     uint32
	Next      uint64
	Staleness time.Duration
}

// Cursor returns the cursor from which a watch of the same service or prefix
// delivers what has changed since. It gives a Resync for each missing shard.
func (l Listing) Cursor() Cursor {
	if len(l.Shards) == 0 {
		return ""
	}
	p := place.Place{Cluster: l.cluster, Source: l.source, First: l.Shards[0].Shard}
	if len(l.Missing) > 0 {
		p.First = 0
	}
	p.Next = slices.Repeat([]uint64{place.NotBegun}, len(l.Shards)+len(l.Missing))
	for i, s := range l.Shards {
		var history uint64
		if i < len(l.histories) { // A caller may have made the listing.
			history = l.histories[i]
		}
		p.Set(int(s.Shard-p.First), history, s.Next)
	}
	return Cursor(p.String())
}

// Discover lists the live instances of a service, as far as they are Offered.
func (c *Client) Discover(ctx context.Context, service string, o DiscoverOptions) (Listing, error) {
	if err := checkName("service", service); err != nil {
		return Listing{}, err
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return Listing{}, err
	}
	lookup, err := c.newLookup(&api.Filter{Kind: api.Filter_SERVICE, Name: service}, o)
	if err != nil {
		return Listing{}, err
	}
	called := time.Now()
	return c.list(lookup.Filter, []clientcore.Result{c.lookUp(ctx, deadline, lookup)}, called, o)
}

func (c *Client) newLookup(filter *api.Filter, o DiscoverOptions) (*api.Lookup, error) {
	l := &api.Lookup{Filter: filter, MaxStalenessUs: micros(o.MaxStaleness), IncludeUnheard: o.IncludeUnheard}
	switch arc, err := o.Subset.arc(filter); {
	case err != nil:
		return nil, err
	case arc != nil && (o.IncludeUnheard || o.Since != ""):
		return nil, invalid("a subset can't include the unheard, or be asked for changes since a cursor")
	case o.Since != "":
		return l, c.askSince(l, o.Since)
	case len(o.Meta) == 0: // Nodes don't read metadata, so otherwise the subset is cut here.
		l.Subset = arc
	}
	return l, nil
}

// DiscoverPrefix lists the live instances of every service whose name starts with
// prefix, which may be empty. It asks every shard, and fails if one doesn't answer,
// unless o.AllowPartial is set.
func (c *Client) DiscoverPrefix(ctx context.Context, prefix string, o DiscoverOptions) (Listing, error) {
	if err := checkPrefix(prefix); err != nil {
		return Listing{}, err
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return Listing{}, err
	}
	lookup, err := c.newLookup(&api.Filter{Kind: api.Filter_PREFIX, Name: prefix}, o)
	if err != nil {
		return Listing{}, err
	}
	called := time.Now()
	results, err := c.awaitAll(ctx, c.cluster.Shards, func(i int, done func(clientcore.Result)) clientcore.Op {
		return c.session.Lookup(uint32(i), lookup, deadline, done)
	})
	if err != nil {
		return Listing{}, err
	}
	return c.list(lookup.Filter, results, called, o)
}

func (c *Client) lookUp(ctx context.Context, deadline time.Duration, l *api.Lookup) clientcore.Result {
	if c.origin.Mending {
		l.IncludeUnsure = true
	}
	return c.await(ctx, func(done func(clientcore.Result)) clientcore.Op {
		return c.session.Lookup(c.cluster.ShardOf(l.Filter.Name), l, deadline, done)
	})
}

// list merges the shards' answers.
func (c *Client) list(filter *api.Filter, results []clientcore.Result, called time.Time, o DiscoverOptions) (Listing, error) {
	l := Listing{cluster: c.cluster.ID, source: sourceOf(filter)}
	var failure error
	for _, result := range results {
		if result.Err == errNoRoom { // The shard is not missing, and a gateway will ask again.
			return Listing{}, errNoRoom
		}
		if result.Err != nil {
			l.Missing = append(l.Missing, result.Shard)
			failure = cmp.Or(failure, result.Err)
			continue
		}
		r := result.Response
		instances, err := decodeSnapshot(r.Snapshot)
		if l.OnlyChanges = r.OnlyChanges; r.OnlyChanges {
			instances, l.Removed, err = c.decodeChanges(result.Shard, r, o.Meta)
		}
		if err != nil {
			return Listing{}, err
		}
		instances = slices.DeleteFunc(instances, func(in Instance) bool { return !in.has(o.Meta) })
		if l.Instances == nil {
			l.Instances = instances
		} else {
			l.Instances = append(l.Instances, instances...)
		}
		staleness := stalenessOf(r, micros(o.MaxStaleness))
		l.Shards = append(l.Shards, ShardState{result.Shard, r.Next, staleness})
		l.histories = append(l.histories, r.CursorHistory())
		l.Staleness = max(l.Staleness, staleness)
		l.ExpiryHeld = l.ExpiryHeld || r.ExpiryHeld
		l.ExpiryHeldReason = cmp.Or(l.ExpiryHeldReason, api.HoldReason(r.ExpiryHeldReason))
	}
	if o.Subset != (Subset{}) {
		l.Instances, l.source = o.Subset.of(l.Instances), subsetSource
	}
	switch {
	case failure == nil || (o.AllowPartial && len(l.Shards) > 0):
		sortInstances(l.Instances)
		l.AsOf = called.Add(-l.Staleness)
		return l, nil
	case len(results) == 1:
		return Listing{}, failure
	default:
		return Listing{}, fmt.Errorf("%d of %d shards did not answer; shard %d: %w", len(l.Missing), len(results), l.Missing[0], failure)
	}
}

func (in Instance) has(meta map[string]string) bool {
	for key, want := range meta {
		if got, ok := in.Meta[key]; !ok || got != want {
			return false
		}
	}
	return true
}

func sortInstances(instances []Instance) {
	slices.SortFunc(instances, func(a, b Instance) int {
		return cmp.Or(cmp.Compare(a.Service, b.Service), cmp.Compare(a.Name, b.Name))
	})
}

func decodeSnapshot(pieces [][]byte) ([]Instance, error) {
	instances := make([]Instance, 0, request.CountItems(pieces...))
	var in api.Instance // Decoding a piece as an api.Instances would allocate one of these for each.
	for _, rest := range pieces {
		for len(rest) > 0 {
			_, _, tag := protowire.ConsumeTag(rest)
			encoded, length := protowire.ConsumeBytes(rest[max(tag, 0):])
			in = api.Instance{}
			if err := cmp.Or(protowire.ParseError(min(tag, length)), in.UnmarshalVTUnsafe(encoded)); err != nil {
				return nil, fmt.Errorf("malformed snapshot: %w", err)
			}
			instances, rest = append(instances, instanceOf(&in)), rest[tag+length:]
		}
	}
	return instances, nil
}
