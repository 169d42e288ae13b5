package clientcore

import "github.com/harborline/tideline/api"

// A shard that has turned a write away will probably do so again, and one whose answer was lost
// may have stored it. So before large payloads cross the link once more, the oldest write is
// offered without its own, and nothing else is sent until the shard says that it will take it.
// After a failover the writes go whole at once, unless the new writer rations: an offer costs a round trip.

// worthOffering is the least cost of a retry, with the writes that would follow it, that an offer may save.
const worthOffering = 8 << 10

// shouldOffer reports whether w's next attempt is to be an offer.
func (w *write) shouldOffer() bool {
	q := w.queue
	if !w.tried || w.invited || w != q.head || len(w.body.Events) == 0 {
		return false
	}
	if q.tries == 0 && !(w.doubtful() && q.shard.writer().rationed) {
		return false
	}
	cost := 0
	for next := w; next != nil && next.rank-w.rank < windowAfterStall; next = next.next {
		cost += next.body.Cost()
	}
	return cost >= worthOffering
}

// cost returns what w's next attempt takes of its node's budget.
func (w *write) cost() int {
	if w.shouldOffer() {
		return api.WriteOverhead
	}
	return w.body.Cost()
}

// offer sends an attempt that can't take effect.
func (w *write) offer(l *link) {
	q, b := w.queue, w.body
	o := &api.Offer{Producer: b.Producer, Sequence: b.Sequence, Name: b.Name, Events: uint32(len(b.Events)), Cost: uint32(b.Cost())}
	q.s.send(&w.attempt, q.shard.writer(), l, q.shard, &api.Request{Offer: o})
}

// awaitsOffer reports whether the queue's oldest write has an offer in flight.
func (q *writeQueue) awaitsOffer() bool { return q.head.offered && q.head.link != nil }

// mayTakeEffect reports whether w has an attempt in flight that may be numbered.
func (w *write) mayTakeEffect() bool { return w.link != nil && !w.offered }

// invites reports whether an answer to an offer leaves the write to be judged whole. Any refusal for good does.
// So does FENCED, since an offer doesn't name the lock whose token the caller is to be told.
func invites(code api.Code) bool {
	return code == api.Code_FENCED || (!numbered(code) && !retryable(code) && code != api.Code_LOST)
}
