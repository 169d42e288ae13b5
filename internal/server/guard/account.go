package guard

import (
	"cmp"
	"math"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// This file has the size of every budget. docs/limits.md lists them for users.

// Limits bound what one caller holds open on one node. Zero fields take defaults.
type Limits struct {
	// Connections is the limit on connections and, separately, on unary calls in flight.
	Connections int
	// Streams counts watches and backups over gRPC and HTTP.
	Streams int
	// Subscriptions counts those of all its sessions. A prefix watch has one for each shard.
	Subscriptions int
}

// DefaultLimits leave room for one token to be shared by a few thousand machines.
var DefaultLimits = Limits{Connections: 8192, Streams: 1024, Subscriptions: 1 << 18}

// One caller's limits that have no flag.
const (
	// MaxPartialBytes bounds the requests that it has begun to send and not finished.
	MaxPartialBytes = 256 << 20
	// MaxRequestBytes bounds its gRPC and HTTP requests that are being served.
	MaxRequestBytes = 256 << 20
	// MaxUnreadBytes bounds the answers that it has yet to read.
	MaxUnreadBytes = 256 << 20
	// MaxScans bounds its reads of the log that wait for a disk.
	MaxScans = 128
	// maxStalledStreams bounds the streams that it has stopped reading. The gateway
	// buffers up to about 1 MiB for each.
	maxStalledStreams = 64
	// readSlots is shared out among its gRPC and HTTP reads: see Account.readCost.
	readSlots = 256
)

const (
	// All strangers together have maxStrangers connections, and 1/strangerFraction
	// of a token's other limits.
	maxStrangers     = 8192
	strangerFraction = 16
	// reservedDescriptors are kept from callers, for the disk and the links to other nodes.
	reservedDescriptors = 4096
)

// An Account is one caller's budget on this node. A caller is a token, together with
// the tokens that it has made. All strangers have one account between them.
type Account struct {
	Connections, Calls, Streams, StalledStreams, Subscriptions Quota
	PartialBytes, RequestBytes, UnreadBytes                    Quota

	// scans has no pool, because a read that the disk has been given can't be taken back.
	scans Quota
	// Calls wait for these, since a read is soon over.
	pageSlots, lookupSlots *semaphore.Weighted
}

// Scans returns a hold for the scans of one session. It is never evicted.
func (a *Account) Scans() *Hold { return a.scans.NewHold(nil) }

// A resource is a row of the table of budgets.
type resource struct {
	name  string
	quota func(*Account) *Quota
	// limit is for one caller, and the pool has room for so many callers at their limit.
	limit, callers int
	policy         policy
	pool           *pool
	hits           atomic.Uint64
}

func newResources(l Limits) []*resource {
	connections := cmp.Or(l.Connections, DefaultLimits.Connections)
	streams := cmp.Or(l.Streams, DefaultLimits.Streams)
	subscriptions := cmp.Or(l.Subscriptions, DefaultLimits.Subscriptions)
	resources := []*resource{
		connectionsRow: {name: "connections", quota: func(a *Account) *Quota { return &a.Connections }, limit: connections, callers: 8},
		{name: "calls", quota: func(a *Account) *Quota { return &a.Calls }, limit: connections, callers: 4},
		{name: "streams", quota: func(a *Account) *Quota { return &a.Streams }, limit: streams, callers: 32},
		{name: "stalled_streams", quota: func(a *Account) *Quota { return &a.StalledStreams }, limit: maxStalledStreams, callers: 4, policy: evictOldest},
		{name: "subscriptions", quota: func(a *Account) *Quota { return &a.Subscriptions }, limit: subscriptions, callers: 4},
		{name: "partial_bytes", quota: func(a *Account) *Quota { return &a.PartialBytes }, limit: MaxPartialBytes, callers: 2, policy: evictOldest},
		{name: "request_bytes", quota: func(a *Account) *Quota { return &a.RequestBytes }, limit: MaxRequestBytes, callers: 2},
		{name: "unread_bytes", quota: func(a *Account) *Quota { return &a.UnreadBytes }, limit: MaxUnreadBytes, callers: 2, policy: evictOldest},
	}
	for _, r := range resources {
		r.pool = newPool(min(r.limit, math.MaxInt/r.callers) * r.callers)
	}
	return resources
}

// connectionsRow is the resource whose pool must also fit the process's descriptors.
const connectionsRow = 0

// newAccount returns an account with the quotas that quotaOf gives, and scale times
// a token's share of reads.
func (g *Guard) newAccount(scale int, quotaOf func(*resource) Quota) *Account {
	a := &Account{
		scans:       Quota{pool: newPool(math.MaxInt), limit: scale * MaxScans, hits: &g.scanHits},
		pageSlots:   semaphore.NewWeighted(int64(scale * readSlots)),
		lookupSlots: semaphore.NewWeighted(int64(scale * readSlots)),
	}
	for _, r := range g.resources {
		*r.quota(a) = quotaOf(r)
		r.quota(a).hits = &r.hits
	}
	return a
}

func (g *Guard) tokenAccount() *Account {
	return g.newAccount(1, func(r *resource) Quota { return Quota{pool: r.pool, limit: r.limit, policy: r.policy} })
}

// openAccount is for a node without tokens. It can't tell its callers apart, so they
// share all that the node has.
func (g *Guard) openAccount() *Account {
	return g.newAccount(4, func(r *resource) Quota { return Quota{pool: r.pool, limit: math.MaxInt, policy: r.policy} })
}

// nodeAccount is for the holder of a node's certificate. It draws on no pool that a client can fill.
func (g *Guard) nodeAccount() *Account {
	return g.newAccount(4, func(*resource) Quota { return Quota{pool: newPool(math.MaxInt), limit: math.MaxInt} })
}

// strangerAccount is for whoever has yet to show a token. Every caller begins as a
// stranger, so a newcomer is never refused: the stranger that has stayed longest goes.
func (g *Guard) strangerAccount() *Account {
	a := g.newAccount(1, func(r *resource) Quota {
		return Quota{pool: newPool(math.MaxInt), limit: max(r.limit/strangerFraction, 1), policy: evictOldest}
	})
	a.Connections.limit = maxStrangers
	return a
}

// FitDescriptors keeps callers' connections below the process's limit on open files,
// because a node stops if it can't open a file. It returns how many connections all
// tokens together may have. The limit can be changed while the node runs.
func (g *Guard) FitDescriptors() int {
	var files unix.Rlimit
	descriptors := math.MaxInt32
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) == nil {
		descriptors = int(min(files.Cur, math.MaxInt32))
	}
	spare := descriptors - min(descriptors/2, reservedDescriptors)
	strangers := min(spare/4, maxStrangers)
	r := g.resources[connectionsRow]
	admitted := min(spare-strangers, min(r.limit, math.MaxInt32)*r.callers)
	g.strangers.Connections.pool.setLimit(strangers)
	r.pool.setLimit(admitted)
	return admitted
}

// Hits returns, for each resource, how often a caller was refused or evicted for want of it.
func (g *Guard) Hits() map[string]uint64 {
	hits := map[string]uint64{"scans": g.scanHits.Load()}
	for _, r := range g.resources {
		hits[r.name] = r.hits.Load()
	}
	return hits
}
