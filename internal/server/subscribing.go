package server

import (
	"maps"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
)

// A subscription is a small request that costs far more than its bytes, and a token may ask for
// hundreds of thousands. A node that made them as fast as it could would be found slow, and lose
// its shards. So each token's wait in a line of their own, which feeds the inbox at a pace.
const (
	// subscriptionsPerTurn is for all tokens together, and counts cancellations too.
	subscriptionsPerTurn = 128
	// A token may begin subscriptionBurst at once, as after a failover, and then one in each subscriptionGap.
	subscriptionBurst = 4096
	subscriptionGap   = time.Second / 16_000
)

// A line has one token's subscriptions, and the cancellations that must not pass them.
type line struct {
	waiting []input
	// next is when the next subscription may go.
	next time.Duration
}

// joinLine needs b.mu.
func (b *inbox) joinLine(in input) {
	if b.lines[in.payer] == nil {
		b.lines[in.payer] = new(line)
	}
	l := b.lines[in.payer]
	l.waiting = append(l.waiting, in)
}

// release queues the subscriptions that are due by the given time. Nobody is woken for
// the rest, since the node has a turn in every tick.
func (b *inbox) release(at time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	rested := at - (subscriptionBurst-1)*subscriptionGap
	maps.DeleteFunc(b.lines, func(_ uint64, l *line) bool { return len(l.waiting) == 0 && l.next <= rested })
	for _, l := range b.lines {
		for l.next = max(l.next, rested); len(l.waiting) > 0; {
			in := l.waiting[0]
			if !in.request.Cancel {
				if l.next > at {
					break
				}
				l.next += subscriptionGap
			}
			b.queues[subscriptions] = append(b.queues[subscriptions], in)
			l.waiting[0], l.waiting = input{}, l.waiting[1:]
		}
	}
}

// subscriptionsIn counts an envelope's subscriptions and cancellations. Its forwarder has paced them.
func subscriptionsIn(e *peer.Envelope) (n int) {
	for _, batch := range e.Batches {
		for _, m := range batch.Messages {
			if m.Request != nil && classOf(m.Request) == subscriptions {
				n++
			}
		}
	}
	return n
}
