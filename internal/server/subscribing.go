package server

import (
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
	// cancellationBytes is the room of cancellations, which can't be refused. A token's
	// half has one for each watch that it may have by default.
	cancellationBytes = 160 << 20
)

// A line has one token's subscriptions and cancellations. Its sessions take turns.
type line struct {
	places map[*session]*place
	// order has the same places, and the first goes next. None is empty.
	order []*place
	// next is when the next subscription may go.
	next time.Duration
}

// A place has what one session waits for, in order, so that no cancellation passes its subscription.
type place struct {
	session *session // nil for the gateway's
	waiting []input
	// subscribing is the weight of the subscriptions among them.
	subscribing int
}

// sessionFits applies the rule of package fairshare to the sessions of a token, within its share. It needs b.mu.
func (b *inbox) sessionFits(in input) bool {
	own := in.weight
	if l := b.lines[in.payer]; l != nil && l.places[in.session] != nil {
		own += l.places[in.session].subscribing
	}
	held, most := b.queued[subscriptions].Share(in.payer, limits[subscriptions].queued)
	return own <= most-held-in.weight
}

// joinLine needs b.mu.
func (b *inbox) joinLine(in input) {
	l := b.lines[in.payer]
	if l == nil {
		l = &line{places: map[*session]*place{}}
		b.lines[in.payer] = l
	}
	p := l.places[in.session]
	if p == nil {
		p = &place{session: in.session}
		l.places[in.session], l.order = p, append(l.order, p)
	}
	if p.waiting = append(p.waiting, in); !in.request.Cancel {
		p.subscribing += in.weight
	}
}

// release queues one turn's worth of what is due by the given time, from each token in turn.
// Nobody is woken for what is not yet due, since the node has a turn in every tick.
func (b *inbox) release(at time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	rested := at - (subscriptionBurst-1)*subscriptionGap
	var due []*line
	for payer, l := range b.lines {
		if l.next = max(l.next, rested); l.due(at) {
			due = append(due, l)
		} else if len(l.order) == 0 && l.next == rested {
			delete(b.lines, payer)
		}
	}
	queue := &b.queues[subscriptions]
	for len(due) > 0 && len(*queue) < subscriptionsPerTurn {
		l := due[0]
		*queue = l.serve(*queue)
		if due = due[1:]; l.due(at) {
			due = append(due, l)
		}
	}
	if len(due) > 0 {
		b.more = true
	}
}

func (l *line) due(at time.Duration) bool {
	return len(l.order) > 0 && (l.next <= at || l.order[0].waiting[0].request.Cancel)
}

// serve gives the first session its turn, which is one subscription or a run of
// cancellations. One at a time, those would be held to the pace of others' subscriptions.
func (l *line) serve(queue []input) []input {
	p, count := l.order[0], 0
	for count < min(len(p.waiting), subscriptionsPerTurn) && p.waiting[count].request.Cancel {
		count++
	}
	if count == 0 {
		count = 1
		l.next += subscriptionGap
		p.subscribing -= p.waiting[0].weight
	}
	queue = append(queue, p.waiting[:count]...)
	clear(p.waiting[:count])
	l.order[0], l.order = nil, l.order[1:]
	if p.waiting = p.waiting[count:]; len(p.waiting) > 0 {
		l.order = append(l.order, p)
	} else {
		delete(l.places, p.session)
	}
	return queue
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
