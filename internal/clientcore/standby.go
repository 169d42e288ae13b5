package clientcore

import (
	"slices"

	"github.com/harborline/tideline/api"
)

// A subscription at a shard's writer leaves a standby at the successor, which begins by itself if that takes over.
// So a failover costs a watch no request, and it is delivered to as soon as appends are acknowledged.
//
//   - A standby is placed in a sweep, on a link that is up already. So a short watch has none, and none causes a dial.
//   - It becomes the subscription's attempt at its first answer, or when the route names its node as the writer.
//   - That answer says for which cursors nothing will be missing. With any other, the subscription is made afresh.
//   - The node doesn't know the cursor, so what it sends from before that is dropped.

// standbysPerSweep keeps a client with very many watches from holding up its own subscriptions.
const standbysPerSweep = 4096

// A standby is a subscription's second attempt.
type standby struct {
	attempt
	u *Subscription
}

// joining says how far a subscription whose attempt was a standby has got.
type joining uint8

const (
	joined joining = iota
	// awaitsTakeover: nothing has come yet.
	awaitsTakeover
	// overlaps: the answers have yet to reach the cursor.
	overlaps
)

// wantsStandby is false for the filters of which a node can't tell that they have missed nothing since their last mark.
func (u *Subscription) wantsStandby() bool {
	kind := u.config.Filter.GetKind()
	isPlain := kind == api.Filter_STREAM || kind == api.Filter_SERVICE || kind == api.Filter_STATE || kind == api.Filter_SHARD
	return u.s.knowsStandbys && isPlain && u.config.Subset == nil && u.started && u.link != nil && u.node == u.shard.writer()
}

// keepStandby places the standby, or moves it to the present successor. One that was turned away waits for the next epoch.
func (u *Subscription) keepStandby() {
	s, b, successor := u.s, &u.standby, u.shard.successor
	if b.link != nil && b.node != successor {
		u.dropStandby()
	}
	wasTried := b.node == successor && b.epoch == u.shard.epoch
	if b.link != nil || wasTried || successor == nil || !successor.link.healthy() || s.standbysLeft == 0 || !u.wantsStandby() {
		return
	}
	s.standbysLeft--
	b.owner, b.u = b, u
	subscribe := &api.Subscribe{Filter: u.config.Filter, Credit: uint32(u.config.Window), CountsHeaders: true, Pages: true, Standby: true}
	r := &api.Request{Subscribe: subscribe}
	s.begin(&b.attempt, successor, successor.link, u.shard, r)
	b.link.send(r)
}

// dropStandby forgets the standby, and tells its node if that can still hear.
func (u *Subscription) dropStandby() {
	b := &u.standby
	if b.link != nil && b.link.state != closed {
		b.link.cancel(&api.Request{Id: b.id, Shard: u.shard.id, Cancel: true})
	}
	u.s.release(&b.attempt)
	b.node = nil
}

// followStandby has the standby take the place of an attempt that a new route has left behind, and reports whether it did.
func (u *Subscription) followStandby() bool {
	b := &u.standby
	if !b.link.healthy() || b.node != u.shard.writer() || !u.mayJoinStandby() {
		return false
	}
	u.joinStandby()
	return true
}

// mayJoinStandby is false if the subscription is at the same node already, or its reader is so far behind that it gets no credit.
func (u *Subscription) mayJoinStandby() bool {
	return u.choice == writerOnly && (u.link == nil || u.node != u.standby.node) && u.held < u.config.Window
}

func (u *Subscription) joinStandby() {
	s, b := u.s, &u.standby
	l := b.link
	u.unsubscribe()
	s.timers.stop(&u.rest)
	s.release(&b.attempt)
	u.link, u.node, u.id, u.epoch, u.sent = l, b.node, b.id, b.epoch, b.sent
	s.attempts.add(&u.attempt)
	b.node = nil
	l.subscriptions++
	u.credit, u.missed, u.joining = u.config.Window, 0, awaitsTakeover
	if probeAt := s.world.Now() + probeSubscribed; l.check.at > probeAt {
		s.timers.set(&l.check, probeAt)
	}
}

func (b *standby) onAnswer(r *api.Response) {
	switch u := b.u; {
	case r.Code != api.Code_OK:
		u.s.release(&b.attempt)
	case u.mayJoinStandby() && u.isServedBy(r):
		u.joinStandby()
		u.onAnswer(r)
	default:
		u.dropStandby()
	}
}

// isServedBy reports whether a standby's first answer promises every record from the cursor on.
func (u *Subscription) isServedBy(r *api.Response) bool {
	t := r.Takeover
	return t != nil && r.History == u.history && t.From <= u.next && u.next <= t.To
}

// join takes an answer that may be from before the cursor. It returns what is new in it, or nil.
func (u *Subscription) join(r *api.Response) *api.Response {
	switch {
	case u.joining == awaitsTakeover && u.isServedBy(r):
		u.joining = overlaps
		return nil
	case u.joining == awaitsTakeover || r.Restart != api.Restart_RESTART_NONE: // What it has missed may lie before the cursor.
		u.unsubscribe()
		u.resume()
		return nil
	}
	old := slices.IndexFunc(r.Entries, func(e *api.Entry) bool { return e.Offset >= u.next })
	if old < 0 {
		old = len(r.Entries)
	}
	for _, e := range r.Entries[:old] {
		u.credit -= e.Cost()
	}
	if r.Next >= u.next {
		u.joining = joined
	}
	switch {
	case r.Next < u.next || (old > 0 && old == len(r.Entries)):
		u.topUp()
		return nil
	case old > 0:
		return &api.Response{Id: r.Id, History: r.History, Next: r.Next, Entries: r.Entries[old:]}
	}
	return r
}
