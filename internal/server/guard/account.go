package guard

import (
	"cmp"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/api"
)

// This file has the size of every budget. docs/limits.md lists them for users.

// Limits bound what one caller has in flight on one node. Zero fields take defaults.
type Limits struct {
	Connections int
	// Bytes is for all that its connections carry. No one Use may have more than half.
	Bytes int
}

// DefaultLimits leave room for one token to be shared by tens of thousands of machines.
var DefaultLimits = Limits{Connections: 32768, Bytes: 1 << 30}

// MinBytes is the least for Limits.Bytes that has room for the largest request.
const MinBytes = 64 << 20

const (
	// The node has room for so many tokens at their limit of connections, and of bytes.
	tokensAtConnectionLimit, tokensAtByteLimit = 8, 2
	// These are for all strangers together.
	strangerConnections, strangerBytes = 8192, 32 << 20
	// reservedDescriptors are kept from callers, for the disk and the links to other nodes.
	reservedDescriptors = 4096
	// Tokens leave strangers one in strangersKeep of the descriptors, so that a newcomer can always show its token.
	strangersKeep = 32
	// A tenant may make tokensAtOnce, which is more than it may have, and then one each tokenGap.
	tokensAtOnce, tokenGap = 256, time.Second
)

// The prices of things whose bytes can't be counted. Package api has those of a
// subscription and of a scan.
const (
	// CallBytes is for a gRPC or HTTP call, or a watch: its goroutines and its stream.
	CallBytes = 32 << 10
	// blockedStreamBytes is for gRPC's buffers, while a stream waits for its reader.
	blockedStreamBytes = 256 << 10
)

// A Use is what a hold is for. All but Connections are counted in bytes, and are told
// apart only so that none can shut out the others.
type Use int

// The uses.
const (
	Connections Use = iota
	// Calls is gRPC and HTTP calls, and pipelines.
	Calls
	// Watches is watches and backups over gRPC and HTTP, and subscriptions.
	Watches
	// Requests is those that are half sent, or being served.
	Requests
	// Answers is those that are being gathered, or have yet to be read.
	Answers
	// Deliveries is the same for gRPC and HTTP calls with many answers. Those come unasked,
	// so watchers that have stopped reading fill this use.
	Deliveries
	// Scans is reads of the log that are under way. They may have half as much as another use.
	Scans
	uses
)

// useNames is for metrics, which count deliveries as answers.
var useNames = [uses]string{"connections", "calls", "watches", "requests", "answers", "answers", "scans"}

// An Account is one caller's budget on this node. A caller is a token, together with
// the tokens that it has made. All strangers have one account between them.
type Account struct {
	connections, bytes quota
	// strangers is the account of those, which pays for a call of Status when this one can't.
	strangers *Account
	// lines has a token for a use while one of its gatherings waits for room. The others queue for that.
	lines [uses]chan struct{}
	// inflating has a token for each of its messages that has a turn at being inflated, or is in the node's queue for one.
	inflating chan struct{}
	// tokensPaidAt is when the tenant will have waited a tokenGap for each token that it has made. Guard.mu guards it.
	tokensPaidAt time.Time
}

// NewReservation returns an empty hold. If the hold is closed to make room for another,
// evict is called, and must end the connection or call without blocking.
func (a *Account) NewReservation(use Use, evict func()) *Reservation {
	if use == Connections {
		return &Reservation{quota: &a.connections, use: use, evict: evict}
	}
	return &Reservation{quota: &a.bytes, use: use, evict: evict}
}

// NewWaitingReservation is NewReservation for what only the caller can free, such as a half-sent
// request. It is stalled unless Moved is called now and then.
func (a *Account) NewWaitingReservation(use Use, evict func()) *Reservation {
	h := a.NewReservation(use, evict)
	h.waits = true
	return h
}

// newDeferrableReservation is NewReservation for answers that can wait. It finds no room while the caller's
// other answers have half of their limit, which leaves the rest for those that can't wait.
func (a *Account) newDeferrableReservation(use Use, evict func()) *Reservation {
	h := a.NewReservation(use, evict)
	h.deferrable = true
	return h
}

// newRequestReservation is NewReservation for a request. Appends that wait for a dead shard keep their room
// for longer than a lease lasts, so they leave some for other requests, such as many renewals.
func (a *Account) newRequestReservation(request any, evict func()) *Reservation {
	h := a.NewReservation(Requests, evict)
	switch request.(type) {
	case *api.AppendRequest, *api.AppendManyRequest:
		h.spare = a.bytes.useLimit / 16
	}
	return h
}

// HasRoomForAnswer reports whether an answer that can wait may be made now.
func (a *Account) HasRoomForAnswer() bool {
	probe := a.newDeferrableReservation(Answers, func() {})
	defer probe.Close()
	return probe.Take(1)
}

// acquire returns a hold of the given size, or nil if there is no room. See NewReservation for evict.
func (a *Account) acquire(use Use, size int, evict func()) *Reservation {
	h := a.NewReservation(use, evict)
	if !h.Take(size) {
		return nil
	}
	return h
}

func (l Limits) withDefaults() Limits {
	return Limits{
		Connections: min(cmp.Or(l.Connections, DefaultLimits.Connections), math.MaxInt32/tokensAtConnectionLimit),
		Bytes:       min(cmp.Or(l.Bytes, DefaultLimits.Bytes), math.MaxInt/tokensAtByteLimit/2),
	}
}

// ofNode returns the limits of all tokens together.
func (l Limits) ofNode() Limits {
	return Limits{Connections: l.Connections * tokensAtConnectionLimit, Bytes: l.Bytes * tokensAtByteLimit}
}

func (g *Guard) newAccount(l Limits, connections, bytes *pool) *Account {
	return &Account{
		connections: quota{pool: connections, limit: l.Connections, useLimit: l.Connections, hits: &g.hits},
		bytes:       quota{pool: bytes, limit: l.Bytes, useLimit: l.Bytes / 2, hits: &g.hits},
		strangers:   g.strangers,
		lines:       [uses]chan struct{}{Answers: make(chan struct{}, 1), Deliveries: make(chan struct{}, 1)},
		inflating:   make(chan struct{}, inflatedAtOnceForAccount),
	}
}

func (g *Guard) tokenAccount() *Account { return g.newAccount(g.limits, g.connections, g.bytes) }

// openAccount is for a node without tokens. It can't tell its callers apart, so they
// share all that the node has.
func (g *Guard) openAccount() *Account {
	return g.newAccount(g.limits.ofNode(), g.connections, g.bytes)
}

// nodeAccount is for the holder of a node's certificate. It draws on no pool that a client can fill.
func (g *Guard) nodeAccount() *Account {
	return g.newAccount(g.limits.ofNode(), newPool(math.MaxInt), newPool(math.MaxInt))
}

// strangerAccount is for whoever has yet to show a token. Every caller begins as a
// stranger, so a newcomer is never refused: the stranger that has stayed longest goes.
func (g *Guard) strangerAccount() *Account {
	a := g.newAccount(Limits{strangerConnections, strangerBytes}, newPool(math.MaxInt), newPool(math.MaxInt))
	a.connections.newestFirst, a.bytes.newestFirst = true, true
	return a
}

// DropStrangers closes every connection on which no token has been shown.
func (g *Guard) DropStrangers() { g.strangers.connections.evictAll(Connections) }

// FitDescriptors keeps callers' connections below the process's limit on open files,
// because a node is stuck while it can't open a file. It returns how many connections all
// tokens together may have. The limit can be changed while the node runs.
func (g *Guard) FitDescriptors() int {
	var files unix.Rlimit
	descriptors := math.MaxInt32
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) == nil {
		descriptors = int(min(files.Cur, math.MaxInt32))
	}
	spare := descriptors - min(descriptors/2, reservedDescriptors)
	admitted := min(spare-spare/strangersKeep, g.limits.ofNode().Connections)
	taken := g.connections.setLimit(admitted)
	g.strangers.connections.pool.setLimit(min(spare/4, spare-min(taken, admitted)))
	return admitted
}

// Hits returns, for each use, how often a caller was refused or evicted for want of room.
func (g *Guard) Hits() map[string]uint64 {
	hits := map[string]uint64{}
	for use, name := range useNames {
		hits[name] += g.hits[use].Load()
	}
	return hits
}
