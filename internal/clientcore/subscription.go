package clientcore

import (
	"time"

	"github.com/harborline/tideline/api"
)

const (
	defaultWindow = 128 << 10
	maxWindow     = 1 << 30
	// A subscription moves after this many progress intervals without an answer, or
	// when its node admits to being that far behind.
	missedMarks = 3
)

// WatchConfig says what to subscribe to.
type WatchConfig struct {
	Shard  uint32
	Filter *api.Filter
	// From is the first offset wanted, or nil to start now.
	From *uint64
	// History is the one that From is of, or nil for the session's own.
	History *uint64
	// Window bounds the Cost of what has been delivered and not consumed, give or
	// take one answer. 0 picks a default.
	Window int
	// Follower prefers a replica other than the writer.
	Follower bool
	// Subset is as in api.Subscribe.
	Subset *api.Arc
}

// A Delivery is one answer to a subscription, or its end.
type Delivery struct {
	Shard uint32
	// Response has entries, or is a progress mark or a restart. The session never reads it again.
	Response *api.Response
	// Cost is to be passed to Consumed, once the entries have been.
	Cost int
	// AsOf is set for a mark or a restart. Every write acknowledged before this
	// time, on the scale of World.Now, lies below the response's Next.
	AsOf time.Duration
	// Err ends the subscription.
	Err error
}

// A Subscription delivers a shard's matching records in order, once each, however
// often it has to move. All that it keeps is the offset to go on from.
type Subscription struct {
	attempt
	slot
	s        *Session
	shard    *shard
	config   WatchConfig
	choice   choice
	rotation int
	crowded  bool           // it has been told to pick a replica at random
	deliver  func(Delivery) // nil once it has ended

	cursor
	held   int // delivered and not yet consumed
	credit int // what the node may still send; negative if it overdrew
	tries  int
	rest   timer

	standby standby
	joining joining
}

// Subscribe starts a subscription.
func (s *Session) Subscribe(config WatchConfig, deliver func(Delivery)) *Subscription {
	if config.Window <= 0 {
		config.Window = defaultWindow
	}
	config.Window = min(config.Window, maxWindow)
	u := &Subscription{s: s, shard: &s.shards[config.Shard], config: config, deliver: deliver, cursor: s.cursorAt(config.From, config.History)}
	u.owner, u.rest.fire = u, u.resume
	if config.Follower {
		u.choice, u.rotation = preferFollower, s.world.Rand.IntN(1<<16)
	}
	u.shard.tasks.add(u)
	s.markActive(u.shard)
	s.armSweep()
	u.resume()
	return u
}

// Consumed makes room for more.
func (u *Subscription) Consumed(cost int) {
	u.held -= cost
	u.resume()
	u.topUp()
}

// topUp gives credit back, in large pieces to save messages. It waits for the first
// answer, since a node drops credit for a subscription that it has yet to start.
func (u *Subscription) topUp() {
	room := u.config.Window - u.held - u.credit
	if u.link != nil && !u.awaited && u.joining != awaitsTakeover && room > 0 && room >= u.config.Window/2 {
		u.credit += room
		u.link.send(&api.Request{Id: u.id, Shard: u.shard.id, To: u.forwardedTo(), Credit: uint32(room)})
	}
}

// Cancel ends the subscription, with no further delivery.
func (u *Subscription) Cancel() {
	if u.deliver != nil {
		u.deliver = nil
		u.unsubscribe()
		u.dropStandby()
		u.s.timers.stop(&u.rest)
		u.shard.tasks.remove(u)
	}
}

func (u *Subscription) end(cause error) {
	if deliver := u.deliver; deliver != nil {
		u.Cancel()
		deliver(Delivery{Err: cause})
	}
}

func (u *Subscription) resume() {
	if u.deliver == nil || u.link != nil || u.rest.armed || u.held >= u.config.Window {
		return
	}
	n, l := u.s.choose(u.shard, u.choice, u.rotation)
	if l == nil {
		return
	}
	u.credit, u.missed, u.joining = u.config.Window-u.held, 0, joined
	subscribe := &api.Subscribe{Filter: u.config.Filter, Credit: uint32(u.credit), CountsHeaders: true, Pages: true, Subset: u.config.Subset}
	subscribe.MaySpread, subscribe.Spread = u.choice == writerOnly && !u.crowded, u.crowded
	if u.crowded && n != u.shard.writer() && !l.hasCrowd {
		l.hasCrowd = true
		u.s.timers.set(&l.check, min(l.check.at, u.s.world.Now()+probeCrowded))
	}
	subscribe.From, subscribe.History = u.from()
	l.subscriptions++
	u.s.send(&u.attempt, n, l, u.shard, &api.Request{Subscribe: subscribe})
}

func (u *Subscription) onAnswer(r *api.Response) {
	switch {
	case r.Code == api.Code_OK && u.joining == joined:
		u.advance(r)
	case r.Code == api.Code_OK:
		if news := u.join(r); news != nil {
			u.advance(news)
		}
	case u.joining != joined && !retryable(r.Code): // It may be about records from before the cursor.
		u.detach()
		u.resume()
	case r.Code == api.Code_CROWDED:
		u.detach()
		u.crowded, u.rotation = true, u.s.world.Rand.IntN(1<<16)
		if u.s.world.Rand.IntN(max(len(u.shard.replicas), 1)) > 0 {
			u.choice = preferFollower
		}
		u.resume()
	case retryable(r.Code):
		u.detach()
		if u.rotation++; u.crowded {
			u.choice = writerOnly // The follower is in trouble, and the other may be out of reach.
		}
		if u.epoch < u.shard.epoch {
			u.resume()
			return
		}
		u.tries++
		u.s.backOff(&u.rest, r.Code, u.tries)
	default:
		u.detach()
		u.end(answerError(r))
	}
}

func (u *Subscription) advance(r *api.Response) {
	d, lags := u.take(u.s, u.shard, u.link, u.choice, r)
	u.tries = 0
	u.held += d.Cost
	u.credit -= d.Cost
	u.topUp()
	if lags {
		u.move()
	}
	u.deliver(d)
}

// UnknownStaleness stands for no bound at all. It is a century, so that it is true
// and sums of durations still don't overflow.
const UnknownStaleness = 100 * 365 * 24 * time.Hour

// Staleness returns the staleness that r states.
func Staleness(r *api.Response) time.Duration {
	return time.Duration(min(r.StalenessUs, uint64(UnknownStaleness/time.Microsecond))) * time.Microsecond
}

func (u *Subscription) linkLost(l *link) {
	if u.standby.link == l {
		u.dropStandby()
	}
	if u.link == l {
		u.detach()
		u.spread()
	}
}

func (u *Subscription) redirect() {
	if u.needlessDetour() || u.shard.misplaced(&u.attempt, u.choice) {
		u.unsubscribe()
	}
	u.s.timers.stop(&u.rest)
	u.resume()
}

// needlessDetour reports whether the attempt is forwarded, though its node can be reached directly.
func (a *attempt) needlessDetour() bool {
	return a.link != nil && a.link.node != a.node && a.node.link.healthy()
}

func (u *Subscription) waitsFor(n *node) bool { return u.shard.waitsFor(n, &u.attempt, u.choice) }

// move subscribes afresh, at another replica if there is a choice.
func (u *Subscription) move() {
	u.unsubscribe()
	u.rotation++
	u.spread()
}

func (u *Subscription) spread() {
	u.s.timers.set(&u.rest, u.s.world.Now()+time.Duration(u.s.world.Rand.Int64N(int64(resubscribeSpread))))
}

// unsubscribe tells the node to stop, and detaches.
func (u *Subscription) unsubscribe() {
	if u.link != nil {
		u.link.cancel(&api.Request{Id: u.id, Shard: u.shard.id, To: u.forwardedTo(), Cancel: true})
		u.detach()
	}
}

// detach forgets the attempt in flight. Answers that are still on their way are
// dropped, and come again from next, so none is delivered twice.
func (u *Subscription) detach() {
	u.link.subscriptions--
	u.s.release(&u.attempt)
}

// backedUp reports whether large answers are in the way of the others: on the link, whose pings
// are then late, or between its node and another. Asking again would only add to them.
func (l *link) backedUp(now time.Duration) bool {
	return now-l.proven > probeSubscribed+slowAnswer || (l.arrivingAt != 0 && now-l.arrivingAt < api.ProgressInterval)
}

// A swept task is a subscription, or a part of one, that expects an answer in every progress interval.
type swept interface{ sweep() }

func (u *Subscription) sweep() {
	if u.s.expectsMarks(u.link, u.credit > 0) && u.missMark() {
		u.move()
		u.s.widen()
	}
	u.keepStandby()
}

// expectsMarks reports whether a subscription's silence on l says something against its node.
// mayAnswer is false while it waits for credit, which a first answer doesn't need.
func (s *Session) expectsMarks(l *link, mayAnswer bool) bool {
	return l != nil && mayAnswer && !l.backedUp(s.world.Now())
}

func (s *Session) armSweep() {
	if !s.sweep.armed {
		s.timers.set(&s.sweep, s.world.Now()+api.ProgressInterval)
	}
}

// sweepSubscriptions moves the subscriptions that have gone quiet on a link that
// has not. It counts sweeps, not time, so a pause of our own counts only once.
func (s *Session) sweepSubscriptions() {
	s.standbysLeft = standbysPerSweep
	s.eachTask(func(t task) {
		if u, ok := t.(swept); ok {
			u.sweep()
			s.armSweep()
		}
	})
}
