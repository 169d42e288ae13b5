package clientcore

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

const (
	// minBundleWindow is the least credit of a bundle, whatever the window and the number of nodes.
	minBundleWindow = 64 << 10
	// maxBundles is how many a watch may have at one node before they are made one. Shards that move
	// get a bundle of their own, so that a failover doesn't interrupt the others.
	maxBundles = 4
)

var errNoParts = errors.New("the node can't follow several shards in one subscription: upgrade it")

// PrefixConfig says what to subscribe to in every shard.
type PrefixConfig struct {
	Filter *api.Filter
	// Start returns a shard's From and History, as in WatchConfig.
	Start func(shard uint32) (from, history *uint64)
	// Window is as in WatchConfig, for all shards together. Each node may add minBundleWindow to it.
	Window   int
	Follower bool
}

// A PrefixSubscription is like a Subscription to every shard. On the wire, the shards that one
// node serves are the parts of a single subscription, a bundle.
type PrefixSubscription struct {
	s       *Session
	config  PrefixConfig
	choice  choice
	deliver func(Delivery) // nil once it has ended
	parts   []part
	bundles []*bundle
	held    int // delivered and not yet consumed
	// homeless has the parts that want a bundle. They get one when gather fires, so
	// that all those which one piece of news has moved go together.
	homeless []*part
	gather   timer
}

// A part is the task of one shard.
type part struct {
	slot
	cursor
	u        *PrefixSubscription
	shard    *shard
	bundle   *bundle // nil while it has none
	number   uint32  // its place there, from 1
	epoch    uint64  // the shard's, when it subscribed
	homeless bool    // it is in u.homeless
	rotation int
	tries    int
	rest     timer
}

// A bundle is one subscription on the wire.
type bundle struct {
	attempt
	u       *PrefixSubscription
	parts   []*part  // nil for those that have left
	left    int      // how many have not
	dropped []uint32 // those that the node has yet to be told of
	credit  int      // what the node may still send
	isHedge bool     // some of its parts wait for the node to take over
	tries   int
	sweptAt time.Duration // tells one sweep from the next
}

// SubscribePrefix starts a subscription to every shard. Each Delivery names its shard.
func (s *Session) SubscribePrefix(config PrefixConfig, deliver func(Delivery)) *PrefixSubscription {
	config.Window = min(cmp.Or(max(config.Window, 0), defaultWindow), maxWindow)
	u := &PrefixSubscription{s: s, config: config, deliver: deliver, parts: make([]part, len(s.shards))}
	u.gather.fire = u.bundleHomeless
	rotation := 0
	if config.Follower {
		u.choice, rotation = preferFollower, s.world.Rand.IntN(1<<16)
	}
	for i := range u.parts {
		p, sh := &u.parts[i], &s.shards[i]
		*p = part{u: u, shard: sh, cursor: s.cursorAt(config.Start(sh.id)), rotation: rotation}
		p.rest.fire = p.resume
		sh.tasks.add(p)
		s.markActive(sh)
		p.resume()
	}
	s.armSweep()
	return u
}

// Consumed makes room for more.
func (u *PrefixSubscription) Consumed(cost int) {
	if cost == 0 {
		return
	}
	wasFull := u.full()
	u.held -= cost
	for _, b := range u.bundles {
		b.topUp()
	}
	if wasFull && !u.full() && len(u.homeless) > 0 {
		u.gatherSoon()
	}
}

// full reports whether the reader is so far behind that the nodes get no more credit. The other
// half of the window is for the credit that they have already.
func (u *PrefixSubscription) full() bool { return u.held > u.config.Window/2 }

func (u *PrefixSubscription) bundleWindow() int {
	return max(u.config.Window/2/max(len(u.s.members), 1), min(u.config.Window, minBundleWindow))
}

// Cancel ends the subscription, with no further delivery.
func (u *PrefixSubscription) Cancel() {
	if u.deliver == nil {
		return
	}
	u.deliver, u.homeless = nil, nil
	for len(u.bundles) > 0 {
		u.bundles[0].cancel()
	}
	u.s.timers.stop(&u.gather)
	for i := range u.parts {
		p := &u.parts[i]
		u.s.timers.stop(&p.rest)
		p.shard.tasks.remove(p)
	}
}

func (u *PrefixSubscription) end(cause error) {
	if deliver := u.deliver; deliver != nil {
		u.Cancel()
		deliver(Delivery{Err: cause})
	}
}

func (u *PrefixSubscription) gatherSoon() { u.s.timers.set(&u.gather, u.s.world.Now()) }

// bundleHomeless subscribes for the homeless parts, and tells the nodes which parts have left them.
// A part that finds no link is resumed when there is one.
//
// While the window is full, only parts whose start is not yet fixed subscribe, and they get no credit.
// A reader may wait for every shard's first answer before it consumes anything, and would wait for ever.
func (u *PrefixSubscription) bundleHomeless() {
	for _, b := range u.bundles {
		b.reportDropped()
	}
	homeless := u.homeless
	u.homeless = nil
	slices.SortFunc(homeless, func(a, b *part) int { return cmp.Compare(a.shard.id, b.shard.id) })
	var fresh []*bundle
	for _, p := range homeless {
		if p.started && u.full() {
			u.homeless = append(u.homeless, p)
			continue
		}
		p.homeless = false
		n, l := u.s.choose(p.shard, u.choice, p.rotation)
		isHedge := p.mayHedge()
		if isHedge {
			n, l = p.shard.successor, p.shard.successor.link
		}
		if l == nil {
			continue
		}
		i := slices.IndexFunc(fresh, func(b *bundle) bool { return b.node == n && b.link == l && b.left < api.MaxParts })
		if i < 0 {
			i, fresh = len(fresh), append(fresh, &bundle{u: u, attempt: attempt{node: n, link: l}})
		}
		b := fresh[i]
		b.parts, b.left, b.tries = append(b.parts, p), b.left+1, max(b.tries, p.tries)
		b.isHedge = b.isHedge || isHedge
		p.bundle, p.number, p.missed = b, uint32(len(b.parts)), 0
	}
	for _, b := range fresh {
		b.subscribe()
	}
}

func (b *bundle) subscribe() {
	u := b.u
	b.owner = b
	u.bundles = append(u.bundles, b)
	if !u.full() {
		b.credit = u.bundleWindow()
	}
	m := &api.Subscribe{Filter: u.config.Filter, Credit: uint32(b.credit), CountsHeaders: true, Pages: true}
	for _, p := range b.parts {
		from, history := p.from()
		p.epoch = p.shard.epoch
		m.Parts = append(m.Parts, &api.Subscribe_Part{Shard: p.shard.id, Epoch: p.epoch, From: from, History: history})
	}
	b.link.subscriptions++
	u.s.send(&b.attempt, b.node, b.link, nil, &api.Request{Subscribe: m, Hedge: b.isHedge})
}

// steerable reports whether the node has the subscription. Until then it would ignore credit.
func (a *attempt) steerable() bool { return a.link != nil && !a.awaited }

func (b *bundle) topUp() {
	window := b.u.bundleWindow()
	if room := window - b.credit; b.steerable() && !b.u.full() && room > window/2 {
		b.credit = window
		b.u.s.steer(&b.attempt, &api.Request{Credit: uint32(room)})
	}
}

func (b *bundle) reportDropped() {
	if len(b.dropped) > 0 && b.steerable() {
		b.u.s.steer(&b.attempt, &api.Request{DropParts: b.dropped})
		b.dropped = nil
	}
}

// steer sends a request that is about a subscription, and has no answer of its own.
func (s *Session) steer(a *attempt, r *api.Request) {
	r.Id, r.To = a.id, a.forwardedTo()
	a.link.send(r)
}

func (b *bundle) onAnswer(r *api.Response) {
	u := b.u
	switch {
	case retryable(r.Code):
		b.backOff(r.Code)
	case r.Code != api.Code_OK:
		b.detach()
		u.end(answerError(r))
	case len(r.Advances) == len(b.parts):
		b.reportDropped()
		b.takeMarks(r)
	case r.Part-1 >= uint32(len(b.parts)):
		u.end(errNoParts)
	default:
		b.reportDropped()
		for _, e := range r.Entries {
			b.credit -= e.Cost() // Those of a part that has left were paid for too.
		}
		if p := b.parts[r.Part-1]; p != nil {
			p.onAnswer(r)
		}
		b.topUp()
	}
}

// takeMarks gives each part its own mark, out of one for many.
func (b *bundle) takeMarks(r *api.Response) {
	for i, advance := range r.Advances {
		if p := b.parts[i]; p != nil && advance > 0 {
			p.onAnswer(r.MarkFor(p.next + advance - 1))
		}
	}
}

// backOff has the parts try again at one time, so that they stay together.
func (b *bundle) backOff(code api.Code) {
	s, parts := b.u.s, b.detach()
	s.backOff(&parts[0].rest, code, b.tries+1)
	for _, p := range parts {
		p.tries, p.rotation = b.tries+1, p.rotation+1
		s.timers.set(&p.rest, parts[0].rest.at)
	}
}

// cancel tells the node to stop, and detaches.
func (b *bundle) cancel() []*part {
	b.u.s.steer(&b.attempt, &api.Request{Cancel: true})
	return b.detach()
}

// detach forgets the subscription, and returns the parts that it had.
func (b *bundle) detach() (parts []*part) {
	for i, p := range b.parts {
		if p != nil {
			p.bundle, b.parts[i], parts = nil, nil, append(parts, p)
		}
	}
	b.link.subscriptions--
	b.u.s.release(&b.attempt)
	b.u.bundles = slices.DeleteFunc(b.u.bundles, func(other *bundle) bool { return other == b })
	return parts
}

// mergeAt has the bundles at a node made one, if there are too many that aren't full.
func (u *PrefixSubscription) mergeAt(n *node) {
	small := slices.DeleteFunc(slices.Clone(u.bundles), func(b *bundle) bool { return b.node != n || b.left == api.MaxParts })
	if len(small) > maxBundles {
		for _, b := range small {
			for _, p := range b.cancel() {
				p.resume()
			}
		}
	}
}

func (p *part) onAnswer(r *api.Response) {
	u := p.u
	switch code := r.PartEnded; {
	case code == api.Code_OK:
		d, lags := p.take(u.s, p.shard, p.bundle.link, u.choice, r)
		if p.tries, u.held = 0, u.held+d.Cost; lags {
			p.move()
		}
		u.deliver(d)
	case retryable(code):
		p.leave()
		if p.rotation++; p.epoch < p.shard.epoch {
			p.resume()
			return
		}
		p.tries++
		u.s.backOff(&p.rest, code, p.tries)
		u.s.timers.set(&p.rest, p.rest.at.Truncate(retryStep)+retryStep) // Parts that were turned away together return together.
	default:
		u.end(answerError(&api.Response{Code: code, Message: r.Message, Next: r.Next}))
	}
}

// leave takes the part out of its bundle. Answers that are on their way are dropped, and come again from next.
func (p *part) leave() {
	b := p.bundle
	if b == nil {
		return
	}
	p.bundle, b.parts[p.number-1] = nil, nil
	if b.left--; b.left == 0 {
		b.cancel()
		return
	}
	b.dropped = append(b.dropped, p.number)
	p.u.gatherSoon()
}

// move subscribes afresh, at another replica if there is a choice.
func (p *part) move() {
	p.leave()
	p.rotation++
	p.resume()
}

func (p *part) resume() {
	if u := p.u; u.deliver != nil && p.bundle == nil && !p.homeless && !p.rest.armed {
		p.homeless, u.homeless = true, append(u.homeless, p)
		u.gatherSoon()
	}
}

func (p *part) linkLost(l *link) {
	if s := p.u.s; p.bundle != nil && p.bundle.link == l {
		at := s.world.Now() + time.Duration(s.world.Rand.Int64N(int64(resubscribeSpread)))
		for _, p := range p.bundle.detach() {
			s.timers.set(&p.rest, at)
		}
	}
}

func (p *part) redirect() {
	if a := p.attempt(); a.needlessDetour() || p.shard.misplaced(a, p.u.choice) {
		p.leave()
	}
	p.u.s.timers.stop(&p.rest)
	p.resume()
}

// noAttempt is that of a part without a bundle.
var noAttempt attempt

func (p *part) attempt() *attempt {
	if p.bundle == nil {
		return &noAttempt
	}
	return &p.bundle.attempt
}

func (p *part) waitsFor(n *node) bool { return p.shard.waitsFor(n, p.attempt(), p.u.choice) }

func (p *part) end(cause error) { p.u.end(cause) }

func (p *part) sweep() {
	switch b, s := p.bundle, p.u.s; {
	case b == nil:
	case s.expectsMarks(b.link, b.credit > 0 || !p.started) && p.missMark():
		p.move()
		s.widen()
	case b.sweptAt != s.sweep.at:
		b.sweptAt = s.sweep.at
		p.u.mergeAt(b.node)
	}
}
