package server

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/server/guard"
)

// A class is one of the inbox's queues. Each turn of the loop serves them in this
// order, and takes only so much from each, so a backlog in one delays the others
// by one turn at most.
type class int

const (
	// local is disk completions and the server's own calls. The work that the
	// node has started bounds it.
	local class = iota
	control
	// renewals is the requests that keep leases and sessions going.
	renewals
	replication
	// reads come before writes, so that discovery and watches go on under overload.
	reads
	// forwardedReads and forwardedWrites have other nodes' batches of requests and answers.
	forwardedReads
	forwardedWrites
	// changes is the writes to the registry, and appends is the others.
	changes
	appends
	// subscriptions has those that begin and end. They come through lines: see subscribing.go. Thousands
	// move in a failover, and must not keep its appends waiting. Each turn still takes its share of them.
	subscriptions
	bulk
	classes
)

// firstDeferrable is the first class whose inputs a turn leaves to the next once it has run out of time.
const firstDeferrable = reads

var classNames = [classes]string{
	local: "callbacks", control: "control", renewals: "renewals", replication: "replication", reads: "reads", subscriptions: "subscriptions",
	forwardedReads: "forwarded reads", forwardedWrites: "forwarded writes", changes: "changes", appends: "appends", bulk: "bulk",
}

// limits has, for each class, the bytes at which it is full, and the bytes
// after which a turn moves on to the next class. One caller can fill at most half
// of a class: see offer.
var limits = [classes]struct{ queued, turn int }{
	local:           {0, 1}, // Its inputs weigh nothing, so a turn takes all.
	control:         {16 << 20, 16 << 20},
	renewals:        {8 << 20, 512 << 10},
	replication:     {32 << 20, 2 << 20},
	reads:           {32 << 20, 128 << 10},
	subscriptions:   {32 << 20, subscriptionsPerTurn * inputOverhead},
	changes:         {16 << 20, 128 << 10},
	appends:         {16 << 20, 768 << 10},
	forwardedReads:  {64 << 20, 512 << 10},
	forwardedWrites: {64 << 20, 768 << 10},
	bulk:            {32 << 20, 1 << 20},
}

// inputOverhead is added to an input's size, so that small ones are bounded too.
const inputOverhead = 256

// One append in about stampEvery is given its time, which spares the others a look at the clock.
const stampEvery = 16

var classOfLane = [peer.Lanes]class{
	peer.Control: control, peer.Replication: replication, peer.Bulk: bulk,
	peer.ForwardedRenewals: renewals, peer.ForwardedWrites: forwardedWrites, peer.ForwardedReads: forwardedReads,
}

// An input is a call, an envelope, or a session's request.
type input struct {
	call     func()
	envelope *peer.Envelope
	session  *session
	request  *api.Request
	// append takes the place of request, unless it is zero.
	append flat.Append
	class  class
	// payer is whose share of the queue it takes. A peer's is access.NoTenant.
	payer  access.Tenant
	weight int
	// surcharge counts towards a turn's limit as weight does, but takes no room in the queue.
	surcharge int
	// queuedAt is set for renewals, for forwarded writes, and for some appends.
	queuedAt time.Duration
	// readAt is when an append was read, if the node takes stamps.
	readAt time.Duration
	// offeredAt is when it came to the inbox, unless the node posted it itself. The requests of one round share it.
	offeredAt time.Duration
}

// anonymous pays for the requests of sessions that have no tenant. Were they charged to
// access.NoTenant, they could fill a queue and leave no room for what peers forward.
const anonymous access.Tenant = math.MaxUint64

func payerOf(pass *guard.Pass) access.Tenant { return cmp.Or(pass.Tenant, anonymous) }

func tenantOf(payer access.Tenant) access.Tenant {
	if payer == anonymous {
		return access.NoTenant
	}
	return payer
}

// The inbox is the only way into the node's turns.
type inbox struct {
	// wake sees to it that a turn comes soon.
	wake func()
	// more is set when a turn leaves something that is due. It belongs to the turns.
	more bool

	mu     sync.Mutex
	queues [classes][]input
	queued [classes]fairshare.Account
	// cancelling is charged for cancellations, in place of their class.
	cancelling fairshare.Account
	// lines has, by payer, the subscriptions that are charged to their class and not yet in its queue.
	lines map[access.Tenant]*line
	// refusedAt has the tenants of tokens that have lately had a renewal turned away, and when.
	refusedAt map[access.Tenant]time.Duration
}

func newInbox(wake func()) *inbox {
	return &inbox{wake: wake, lines: map[access.Tenant]*line{}, refusedAt: map[access.Tenant]time.Duration{}}
}

// post queues a call. It never blocks.
func (b *inbox) post(call func()) { b.push(local, input{call: call}) }

// push queues in, however full its class is.
func (b *inbox) push(c class, in input) {
	in.class = c
	b.mu.Lock()
	b.queues[c] = append(b.queues[c], in)
	b.mu.Unlock()
	b.wake()
}

// offer queues in if the class has room for size bytes. It wakes nobody, since it
// is mostly called in a round, whose turn follows.
//
// Callers share a class by the rule of package fairshare. So those who flood the node are
// refused first, and leave room for those who send little.
func (b *inbox) offer(c class, in input, size int) bool {
	in.offeredAt = now()
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.offerLocked(c, in, size)
}

// An arrival is an input on its way to the inbox.
type arrival struct {
	input
	class class
	size  int
}

// offerAll is offer for all that a socket thread has read, so that the threads seldom
// meet at the lock. It returns those that were refused, at the front of the same array.
func (b *inbox) offerAll(all []arrival) (refused []arrival) {
	at := now()
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(all, func(a arrival) bool {
		a.offeredAt = at
		return b.offerLocked(a.class, a.input, a.size)
	})
}

func (b *inbox) offerLocked(c class, in input, size int) bool {
	in.class = c
	in.weight = min(size+inputOverhead, limits[c].queued/2)
	if c == forwardedReads {
		in.surcharge = subscriptionsIn(in.envelope) * (limits[c].turn / subscriptionsPerTurn)
	}
	account, room := b.roomFor(c, &in)
	if !account.Fits(in.payer, in.weight, room) || (c == subscriptions && !in.request.Cancel && !b.sessionFits(in)) {
		if c == renewals {
			b.noteRefusal(in)
		}
		return false
	}
	if c == renewals || c == forwardedWrites || (c == appends && len(b.queues[c])%stampEvery == stampEvery-1) {
		in.queuedAt = now()
	}
	if c == subscriptions {
		b.joinLine(in)
	} else {
		b.queues[c] = append(b.queues[c], in)
	}
	account.Add(in.payer, in.weight)
	return true
}

// roomFor returns the account that an input is charged to, and its limit.
func (b *inbox) roomFor(c class, in *input) (*fairshare.Account, int) {
	if c == subscriptions && in.request.Cancel {
		return &b.cancelling, cancellationBytes
	}
	return &b.queued[c], limits[c].queued
}

// noteRefusal notes whose renewals an input had. It needs b.mu.
func (b *inbox) noteRefusal(in input) {
	if in.request.GetRenew() != nil {
		b.refusedAt[tenantOf(in.payer)] = now()
	}
	if in.envelope == nil {
		return
	}
	for _, batch := range in.envelope.Batches {
		for _, m := range batch.Messages {
			if m.Request.GetRenew() != nil {
				b.refusedAt[m.Tenant] = now()
			}
		}
	}
}

// turnedAway returns the tenants that have lately had a renewal refused. It may be at
// the back of any queue by now, so its wait has no bound.
func (b *inbox) turnedAway(at time.Duration) []access.Tenant {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.refusedAt, func(_ access.Tenant, refusedAt time.Duration) bool { return at-refusedAt >= timing.LongestLag })
	return slices.Collect(maps.Keys(b.refusedAt))
}

// renewalLag returns how long the oldest renewal in the queue has waited by the given time.
func (b *inbox) renewalLag(at time.Duration) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.queues[renewals]) == 0 {
		return 0
	}
	return at - b.queues[renewals][0].queuedAt
}

// writeLag returns about how long the oldest appends in the queues have waited by the given time.
func (b *inbox) writeLag(at time.Duration) (lag time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range [...]class{appends, forwardedWrites} {
		if i := slices.IndexFunc(b.queues[c], func(in input) bool { return in.queuedAt != 0 }); i >= 0 {
			lag = max(lag, at-b.queues[c][i].queuedAt)
		}
	}
	return lag
}

// hasMore reports whether a turn has left something that is due, since the last call.
func (b *inbox) hasMore() (more bool) {
	more, b.more = b.more, false
	return more
}

// take appends one turn's inputs to batch, in the order of their classes.
func (b *inbox) take(batch []input) []input { return b.takeBefore(classes, batch) }

// takeBefore is take for the classes that come before end.
func (b *inbox) takeBefore(end class, batch []input) []input {
	b.mu.Lock()
	defer b.mu.Unlock()
	for c, queue := range b.queues[:end] {
		n, taken := 0, 0
		for ; n < len(queue) && taken < limits[c].turn; n++ {
			taken += queue[n].weight + queue[n].surcharge
		}
		b.refund(class(c), queue[:n])
		batch = append(batch, queue[:n]...)
		clear(queue[:n])
		if n == len(queue) {
			b.queues[c] = queue[:0]
		} else {
			b.queues[c] = queue[n:]
			b.more = true
		}
	}
	return batch
}

// refund gives back the room of inputs that leave a class, once for each run of them with the same payer. It needs b.mu.
func (b *inbox) refund(c class, inputs []input) {
	weight := 0
	for i := range inputs {
		in := &inputs[i]
		if weight += in.weight; i+1 == len(inputs) || inputs[i+1].payer != in.payer || c == subscriptions {
			account, _ := b.roomFor(c, in)
			account.Add(in.payer, -weight)
			weight = 0
		}
	}
}

// signal leaves a token in c, unless one is there.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
