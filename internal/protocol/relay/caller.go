package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/exchange"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// maxUnansweredBytes bounds the requests that await their first answer on one channel, and
// tokens share it. Each channel has its own, so a dead target takes no room from the others.
const maxUnansweredBytes = 32 << 20

// maxRenewalBytes is more than any honest renewal or ping has. A larger one takes another lane.
const maxRenewalBytes = 2 << 10

// TooOldToTell turns away a write with an idempotency key that may have waited out a long freeze.
const TooOldToTell = "the node was frozen, and can't tell how old this write is"

// A Client is the connection that a caller's answers go to. The relay calls it outside the node's turns.
type Client interface {
	SendRelayed(*Answer)
	Backlogged() bool
}

// A Caller is one client's session at a relay.
type Caller struct {
	relay  *Relay
	client Client
	Origin
	streams   []*stream
	closed    bool
	exchanges exchange.Link
	conn      heldConn
}

// An Origin says whose a caller's requests are.
type Origin struct {
	Token  access.TokenID
	Tenant access.Tenant
	// SecondHop is set if another relay has sent them.
	SecondHop bool
	// Spaced is as in api.Hello.
	Spaced bool
	// ShareLink is called once if it matters that the node sees only some of the client's requests. See exchange.Link.Share.
	ShareLink func()
}

// An Append is a request that a flat.Decoder has taken, with what the relay needs to know of it.
type Append struct {
	flat.Append
	id           uint64
	to           string
	keyed, hedge bool
}

// NewAppend returns r, which is the decoded form of a.
func NewAppend(r *api.Request, a flat.Append) Append {
	return Append{a, r.Id, r.To, len(r.Write.IdempotencyKey) > 0, r.Hedge}
}

// SkipsTurn reports whether a driver may give a request straight to the Caller, at the node with this address.
// Watches and scans go by the node's turn, which paces and charges them. So do cancellations, which must not overtake them.
func SkipsTurn(r *api.Request, self string) bool {
	return r.To != "" && r.To != self && r.Subscribe == nil && !r.Cancel && r.Scan == nil && r.Hello == nil && r.Tokens == nil
}

// A stream is a caller's part of one channel. The target has a session for it.
type stream struct {
	id      uint64
	to      string // the member that its requests are for, which as a rule is the channel's other end
	caller  *Caller
	channel *channel
	end     *relayEnd
	pending map[uint64]pending // by the request's id
	usedAt  time.Duration
	// unreported is the weight of the answers that the target has not been told were read.
	unreported int
}

// A pending request has answers to come.
type pending struct {
	// weight is what it holds of maxUnansweredBytes, until its first answer.
	weight       int
	subscription bool
	done         func()
}

func (p pending) end() {
	if p.done != nil {
		p.done()
	}
}

// relayEnd is the end of a channel that opened it.
type relayEnd struct {
	relay      *Relay
	streams    map[uint64]*stream
	unanswered fairshare.Account
	// reassuredAt is when its clients were last told that a large batch is arriving.
	reassuredAt time.Duration
}

// NewCaller returns a caller. It touches nothing of the relay's, so the node's turns may call it.
func (r *Relay) NewCaller(client Client, origin Origin) *Caller {
	c := &Caller{relay: r, client: client, Origin: origin}
	if c.conn.caller = c; origin.Spaced {
		c.exchanges.Join(&r.exchanges, &c.conn)
		c.exchanges.Share()
	}
	return c
}

// Forward sends r to the member that it names. done, unless it is nil, is
// called when r has had its last answer, has been cancelled or has been turned away.
func (c *Caller) Forward(r *api.Request, done func()) {
	m := peer.Forwarded{Request: r, Bytes: r.SizeVT(), Token: c.Token, Tenant: c.Tenant}
	if c.exchanges.Asked(r); r.IsFlowControl() {
		c.steer(m)
		return
	}
	head := header{id: r.Id, to: r.To, lane: laneOf(r, m.Bytes), keyed: len(r.Write.GetIdempotencyKey()) > 0}
	c.forward(head, &m, pending{subscription: r.Subscribe != nil, done: done})
}

// ForwardAppend is Forward for an append, whose bytes it never looks at.
func (c *Caller) ForwardAppend(a Append) {
	c.noteAppend(&a)
	m := peer.Forwarded{Append: a.Append, Bytes: len(a.Encoded), Token: c.Token, Tenant: c.Tenant}
	c.forward(header{id: a.id, to: a.to, lane: peer.ForwardedWrites, keyed: a.keyed}, &m, pending{})
}

// A header has what decides a request's way.
type header struct {
	id    uint64
	to    string
	lane  peer.Lane
	keyed bool
}

func (c *Caller) forward(h header, m *peer.Forwarded, p pending) {
	r := c.relay
	target := r.members[h.to]
	switch {
	case c.closed:
		p.end()
	case h.keyed && r.host.Now() >= r.outlook.FreshUntil:
		c.refuse(h.id, p, api.Code_RETRY, TooOldToTell)
	case target == nil:
		c.refuse(h.id, p, api.Code_UNREACHABLE, "this node knows of no member at that address")
	case c.SecondHop && !target.Reachable:
		c.refuse(h.id, p, api.Code_UNREACHABLE, r.host.From.Addr+" is cut off from "+h.to)
	default:
		r.report.Forwarded++
		hop := c.nextHop(target, h.lane)
		c.streamTo(target.Addr, hop, r.laneTo(hop, h.lane)).ask(h.id, m, p)
	}
}

func (s *stream) ask(id uint64, m *peer.Forwarded, p pending) {
	c := s.caller
	m.Stream, p.weight = s.id, m.Weight()
	_, underWay := s.pending[id]
	switch {
	case underWay || id == 0:
		c.refuse(id, p, api.Code_INVALID, "the request's id is 0, or in use")
	case !s.end.unanswered.Fits(c.Tenant, p.weight, maxUnansweredBytes),
		!s.channel.queuedRequests.Fits(c.Tenant, heldBy(m), maxQueuedRequestBytes):
		c.refuse(id, p, api.Code_BUSY, "too many requests are waiting for "+s.to)
	default:
		s.end.unanswered.Add(c.Tenant, p.weight)
		s.pending[id] = p
		s.channel.send(*m)
	}
}

// steer sends a credit or a cancellation the way that its subscription went. These can't be
// refused, so a caller that floods the channel with them loses its stream.
func (c *Caller) steer(m peer.Forwarded) {
	r := m.Request
	i := slices.IndexFunc(c.streams, func(s *stream) bool { return s.to == r.To && s.pending[r.Id].subscription })
	if i < 0 {
		return
	}
	s := c.streams[i]
	m.Stream = s.id
	switch {
	case !s.channel.queuedRequests.Fits(m.Tenant, heldBy(&m), maxQueuedRequestBytes):
		s.abort("too many requests are waiting for " + r.To)
	case r.Cancel:
		s.channel.send(m)
		s.finish(r.Id, s.pending[r.Id])
	default:
		s.channel.send(m)
	}
}

func (c *Caller) refuse(id uint64, p pending, code api.Code, message string) {
	p.end()
	c.say(&api.Response{Id: id, Code: code, Message: message})
}

func laneOf(r *api.Request, size int) peer.Lane {
	switch {
	case (r.Renew != nil || r.Ping) && size <= maxRenewalBytes:
		return peer.ForwardedRenewals
	case r.IsOrderedWithWrites():
		return peer.ForwardedWrites
	}
	return peer.ForwardedReads
}

// streamTo returns the stream for a new request. One that goes straight to its target is kept
// while it has requests under way, so a moment's suspicion reorders nothing. One by way of a third
// member is not: under steady load it would never be left, even if that member lost the target too.
func (c *Caller) streamTo(addr, nextHop string, lane peer.Lane) *stream {
	r := c.relay
	for _, s := range c.streams {
		if s.channel.lane != lane || s.to != addr {
			continue
		}
		if s.channel.addr == nextHop || (s.channel.addr == addr && len(s.pending) > 0) {
			s.usedAt = r.clock
			return s
		}
	}
	channel, end := r.channelTo(nextHop, lane)
	r.lastStream++
	s := &stream{id: r.lastStream, to: addr, caller: c, channel: channel, end: end, pending: map[uint64]pending{}, usedAt: r.clock}
	c.streams, end.streams[s.id] = append(c.streams, s), s
	return s
}

func (r *Relay) channelTo(addr string, lane peer.Lane) (*channel, *relayEnd) {
	for _, c := range r.all {
		if c.lane == lane && c.addr == addr && !c.closed {
			return c, c.end.(*relayEnd)
		}
	}
	end := &relayEnd{relay: r, streams: map[uint64]*stream{}}
	return r.add(peer.RelaysID(r.host.Rand.Uint64()), addr, lane, end), end
}

// Close ends the caller's subscriptions. Its writes may still be committed.
func (c *Caller) Close() {
	c.closed = true
	c.exchanges.Leave()
	for len(c.streams) > 0 {
		c.streams[0].close()
	}
}

func (s *stream) close() {
	for _, id := range slices.Sorted(maps.Keys(s.pending)) {
		s.finish(id, s.pending[id])
	}
	s.channel.send(peer.Forwarded{Stream: s.id, Tenant: s.caller.Tenant, Close: true})
	s.unreported = 0
	delete(s.end.streams, s.id)
	s.caller.streams = slices.DeleteFunc(s.caller.streams, func(other *stream) bool { return other == s })
}

func (s *stream) finish(id uint64, p pending) {
	delete(s.pending, id)
	s.end.unanswered.Add(s.caller.Tenant, -p.weight)
	p.end()
}

func (e *relayEnd) take(c *channel, messages []peer.Forwarded) {
	for i := range messages {
		m := &messages[i]
		switch s := e.streams[m.Stream]; {
		case s == nil:
		case m.Close:
			s.abort(c.addr + " needs the room for another token")
		case m.Encoded != nil:
			s.answer(m)
		}
	}
}

// answer passes on what the target has sent, unless its request has ended.
func (s *stream) answer(m *peer.Forwarded) {
	relay := s.caller.relay
	if s.unreported < reportBytes && s.unreported+m.Weight() >= reportBytes {
		relay.unread = append(relay.unread, s)
	}
	s.unreported += m.Weight()

	r, answer := flat.Summarize(m.Encoded), Answer{encoded: m.Encoded}
	p, awaited := s.pending[r.ID]
	switch {
	case r.ID == 0: // These are routes, or word from the next hop that answers are arriving.
	case !awaited:
		return
	case r.More && !p.subscription:
		s.noteAnswer()
	case p.subscription && r.Code == api.Code_OK:
		if p.weight > 0 {
			s.end.unanswered.Add(s.caller.Tenant, -p.weight)
			p.weight = 0
			s.pending[r.ID] = p
		}
		if !r.HasEntries { // The client can bound only how long a mark took from the relay, and would think it too fresh.
			answer.stalenessUs, answer.madeAfter, answer.now = r.StalenessUs, m.MadeAfter, relay.world.Now
		}
	default:
		if r.Code != api.Code_UNREACHABLE {
			s.noteAnswer()
		} else if s.channel.addr != s.to {
			s.noteFailure()
		}
		s.finish(r.ID, p)
	}
	s.caller.send(r.ID, answer)
}

func (r *Relay) reportRead() { r.unread = slices.DeleteFunc(r.unread, (*stream).reportRead) }

// reportRead lets the target send more, once the client's connection has room.
// It returns false if that must wait.
func (s *stream) reportRead() bool {
	if s.unreported == 0 {
		return true
	}
	if s.caller.client.Backlogged() {
		return false
	}
	s.channel.send(peer.Forwarded{Stream: s.id, Tenant: s.caller.Tenant, Read: s.unreported})
	s.unreported = 0
	return true
}

func (e *relayEnd) tick(c *channel) bool {
	var unused []uint64
	for id, s := range e.streams {
		if len(s.pending) == 0 && c.channels.clock-s.usedAt > timing.UnusedStream {
			unused = append(unused, id)
		}
	}
	slices.Sort(unused) // The order of a map is not repeatable.
	for _, id := range unused {
		e.streams[id].close()
	}
	return len(e.streams) > 0
}

func (e *relayEnd) broken(c *channel, why string) {
	e.relay.report.Broken++
	message := c.channels.host.From.Addr + " can't reach " + c.addr + ": " + why
	for _, id := range slices.Sorted(maps.Keys(e.streams)) {
		if c.inDoubt() { // One that has only lost a batch still works, and a longer way would lose more.
			e.streams[id].noteFailure()
		}
		e.streams[id].abort(message)
	}
}

// abort closes the stream, with an answer to each request that says nothing of its outcome.
func (s *stream) abort(message string) {
	requests := slices.Sorted(maps.Keys(s.pending))
	s.close()
	for _, request := range requests {
		s.caller.say(&api.Response{Id: request, Code: api.Code_UNREACHABLE, Message: message})
	}
}
