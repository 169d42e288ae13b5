package watch

import (
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/latency"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A record for a quiet subscription leaves at once. One with many gets a batch after
// each gap, since messages are what cost both ends. The gap is as long as a commit
// takes: a machine that is short of CPU then sends fewer, and no delivery waits
// more than about twice as long as it must.

// Watches is what the hubs of one node share.
type Watches struct {
	// Slabs is for the node's other answers too.
	Slabs flat.Slabs
	// Latency, if set, times the deliveries.
	Latency *latency.Meter
	tally   func(coverage.Branch)
	count   int
	// payers has those with a subscription, by tenant. turn counts the calls of Flush.
	payers map[access.Tenant]*payer
	turn   uint64
	// offered has the subscriptions with a batch to send, and held those of them
	// that were sent one too lately. They are looked at again at heldUntil.
	offered, held []*Subscription
	heldUntil     time.Duration
	// bulk paces those that are behind, which wait in their payers' queues. Those in blocked wait until unblockAt
	// for their connection. Those in stalled wait until the next Sweep, for a peer or for a connection that is slow.
	bulk             *flow.Budget
	blocked, stalled []*Subscription
	unblockAt        time.Duration
	recent           recentPages
	prefetches       prefetch.Queue
	// chores are done in order. visits counts what they have cost in this turn.
	chores []chore
	visits int
	// served says that one of them has been served since the last Sweep.
	served bool
	// flushedAt is the time of the last Flush.
	flushedAt time.Duration
}

// New returns a node's watches.
func New(count func(coverage.Branch), bulk *flow.Budget) *Watches {
	return &Watches{bulk: bulk, tally: count, payers: map[access.Tenant]*payer{}}
}

// Len returns the number of subscriptions.
func (w *Watches) Len() int { return w.count }

// HasBacklog reports whether Flush has left work that was too much for a turn, or for a connection.
func (w *Watches) HasBacklog() bool { return len(w.chores)+len(w.blocked) > 0 }

// Flush sends the live subscriptions their batches.
// It returns when it has more to do, or 0.
func (w *Watches) Flush(now, commitWait time.Duration) (next time.Duration) {
	w.flushedAt = now
	w.doChores()
	w.turn, w.visits = w.turn+1, 0
	gap := min(max(commitWait, timing.ShortestBatchGap), timing.LongestBatchGap)
	if now >= w.heldUntil {
		w.prefetchHeld(now - gap)
		w.offered, w.held, w.heldUntil = append(w.offered, w.held...), w.held[:0], now+gap/4
	}
	for _, s := range w.offered {
		if now-s.sentAt < gap && !s.unbatched {
			w.held = append(w.held, s)
			continue
		}
		s.flush()
		s.offered, s.sentAt = false, now
	}
	if w.offered = w.offered[:0]; len(w.held) > 0 {
		next = w.heldUntil
	}

	if due := w.unblock(now); next == 0 || due != 0 && due < next {
		next = due
	}
	if len(w.chores) > 0 && (next == 0 || next > now+timing.CatchUpStep) {
		next = now + timing.CatchUpStep
	}
	return next
}
