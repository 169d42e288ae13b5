package forward

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// maxUnansweredBytes bounds the requests that await their first answer on one channel, and
// tokens share it. Each channel has its own, so a dead target takes no room from the others.
const maxUnansweredBytes = 32 << 20

// maxRenewalBytes is more than any honest renewal or ping has. A larger one takes another lane.
const maxRenewalBytes = 2 << 10

// A Client is the connection that a caller's answers go to.
type Client interface {
	Send(*api.Response)
	Backlogged() bool
}

// A Caller is one client's session at a forwarder.
type Caller struct {
	channels *Channels
	client   Client
	token    access.TokenID
	tenant   access.Tenant
	streams  []*stream
}

// A stream is a caller's part of one channel. The target has a session for it.
type stream struct {
	id      uint64
	to      string // the member that its requests are for, which as a rule is the channel's other end
	caller  *Caller
	channel *channel
	end     *forwarderEnd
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

// forwarderEnd is the end of a channel that opened it.
type forwarderEnd struct {
	streams    map[uint64]*stream
	unanswered fairshare.Account
	// reassuredAt is when its clients were last told that a large batch is arriving.
	reassuredAt time.Duration
}

// NewCaller returns a caller, given the serial and the tenant of its token.
func (cs *Channels) NewCaller(client Client, token access.TokenID, tenant access.Tenant) *Caller {
	return &Caller{channels: cs, client: client, token: token, tenant: tenant}
}

// Forward sends r to the member that it names, by way of the one at nextHop. done, unless it
// is nil, is called when r has had its last answer, has been cancelled or has been turned away.
func (c *Caller) Forward(r *api.Request, nextHop string, done func()) {
	size := r.SizeVT()
	m := peer.Forwarded{Request: r, Bytes: size, Token: c.token, Tenant: c.tenant}
	if r.IsFlowControl() {
		c.steer(m)
		return
	}
	s := c.streamTo(r.To, nextHop, c.channels.laneTo(nextHop, laneOf(r, size)))
	m.Stream = s.id
	_, underWay := s.pending[r.Id]
	switch {
	case underWay || r.Id == 0:
		c.refuse(r, done, api.Code_INVALID, "the request's id is 0, or in use")
	case !s.end.unanswered.Fits(c.tenant, m.Weight(), maxUnansweredBytes),
		!s.channel.queuedRequests.Fits(c.tenant, heldBy(&m), maxQueuedRequestBytes):
		c.refuse(r, done, api.Code_BUSY, "too many requests are waiting for "+r.To)
	default:
		s.end.unanswered.Add(c.tenant, m.Weight())
		s.pending[r.Id] = pending{m.Weight(), r.Subscribe != nil, done}
		s.channel.send(m)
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
		s.finish(r.Id)
	default:
		s.channel.send(m)
	}
}

func (c *Caller) refuse(r *api.Request, done func(), code api.Code, message string) {
	if done != nil {
		done()
	}
	c.client.Send(&api.Response{Id: r.Id, Code: code, Message: message})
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
	cs := c.channels
	for _, s := range c.streams {
		if s.channel.lane != lane || s.to != addr {
			continue
		}
		if s.channel.addr == nextHop || (s.channel.addr == addr && len(s.pending) > 0) {
			s.usedAt = cs.clock
			return s
		}
	}
	channel, end := cs.channelTo(nextHop, lane)
	cs.lastStream++
	s := &stream{id: cs.lastStream, to: addr, caller: c, channel: channel, end: end, pending: map[uint64]pending{}, usedAt: cs.clock}
	c.streams, end.streams[s.id] = append(c.streams, s), s
	return s
}

func (cs *Channels) channelTo(addr string, lane peer.Lane) (*channel, *forwarderEnd) {
	for _, c := range cs.all {
		if end, ok := c.end.(*forwarderEnd); ok && c.lane == lane && c.addr == addr && !c.closed {
			return c, end
		}
	}
	end := &forwarderEnd{streams: map[uint64]*stream{}}
	return cs.add(addr, lane, end), end
}

// Close ends the caller's subscriptions. Its writes may still be committed.
func (c *Caller) Close() {
	for len(c.streams) > 0 {
		c.streams[0].close()
	}
}

func (s *stream) close() {
	for _, id := range slices.Sorted(maps.Keys(s.pending)) {
		s.finish(id)
	}
	s.channel.send(peer.Forwarded{Stream: s.id, Tenant: s.caller.tenant, Close: true})
	s.unreported = 0
	delete(s.end.streams, s.id)
	s.caller.streams = slices.DeleteFunc(s.caller.streams, func(other *stream) bool { return other == s })
}

func (s *stream) finish(id uint64) {
	p := s.pending[id]
	delete(s.pending, id)
	s.end.unanswered.Add(s.caller.tenant, -p.weight)
	if p.done != nil {
		p.done()
	}
}

func (e *forwarderEnd) take(c *channel, m *peer.Forwarded) {
	s, r := e.streams[m.Stream], m.Answer
	if s != nil && m.Close {
		s.abort(c.addr + " needs the room for another token")
		return
	}
	if s == nil || r == nil {
		return
	}
	if s.unreported < reportBytes && s.unreported+m.Weight() >= reportBytes {
		c.channels.unread = append(c.channels.unread, s)
	}
	s.unreported += m.Weight()

	p, awaited := s.pending[r.Id]
	switch {
	case r.Id == 0: // These are routes, or word from the next hop that answers are arriving.
	case !awaited:
		return
	case r.More && !p.subscription:
		s.noteAnswer()
	case p.subscription && r.Code == api.Code_OK:
		if p.weight > 0 {
			e.unanswered.Add(s.caller.tenant, -p.weight)
			p.weight = 0
			s.pending[r.Id] = p
		}
		if len(r.Entries) == 0 && r.StalenessUs > 0 {
			r = aged(r, c.channels.host.Now()-m.MadeAfter)
		}
	default:
		if r.Code != api.Code_UNREACHABLE {
			s.noteAnswer()
		} else if c.addr != s.to {
			s.noteFailure()
		}
		s.finish(r.Id)
	}
	s.caller.client.Send(r)
}

// aged returns a progress mark or a restart with its time on the way added to its staleness.
// The client can bound only how long it took from the forwarder, and would think it too fresh.
func aged(r *api.Response, by time.Duration) *api.Response {
	return &api.Response{
		Id: r.Id, Next: r.Next, Restart: r.Restart, Snapshot: r.Snapshot, Horizon: r.Horizon,
		Part: r.Part, Advances: r.Advances,
		ExpiryHeld: r.ExpiryHeld, ExpiryHeldReason: r.ExpiryHeldReason,
		StalenessUs: min(r.StalenessUs+api.Micros(host.Padded(by)), api.UnknownStaleness),
	}
}

// reportRead lets the target send more, once the client's connection has room.
// It returns false if that must wait.
func (s *stream) reportRead() bool {
	if s.unreported == 0 {
		return true
	}
	if s.caller.client.Backlogged() {
		return false
	}
	s.channel.send(peer.Forwarded{Stream: s.id, Tenant: s.caller.tenant, Read: s.unreported})
	s.unreported = 0
	return true
}

func (e *forwarderEnd) tick(c *channel) bool {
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

func (e *forwarderEnd) broken(c *channel, why string) {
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
		s.caller.client.Send(&api.Response{Id: request, Code: api.Code_UNREACHABLE, Message: message})
	}
}
