package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// A stream's answers count as unread until the relay reports that the client's connection
// had room for them. So a client that stops reading holds up its own stream, and no other.
const (
	reportBytes     = 256 << 10
	backloggedBytes = 1 << 20
	congestedBytes  = 4 << 20
	// channelShare is how many streams at those limits make a whole channel count as such.
	channelShare = 4
)

// appendsPerPrefetch is about as many misses as a processor can wait for at once.
const appendsPerPrefetch = 32

// A Session serves one stream's requests at the target.
type Session interface {
	Handle(*api.Request)
	HandleAppend(flat.Append)
	PrefetchAppend(*prefetch.Queue, flat.Append)
	Close()
}

// A TargetConn carries a Session's answers to the relay.
type TargetConn interface {
	watch.Conn
	flat.Conn
}

// Accept opens a session for a relay's client, given the serial and the tenant of its token.
// hangUp closes that session, and has the relay answer UNREACHABLE to whatever was under way.
type Accept func(conn TargetConn, token access.TokenID, tenant access.Tenant, hangUp func()) Session

// Targets is a node's ends of the channels that relays have opened to it. It runs in the node's turns.
type Targets struct {
	channels
	accept     Accept
	prefetches prefetch.Queue
}

// NewTargets returns Targets without channels.
func NewTargets(h *host.Host, accept Accept, inflow Inflow) *Targets {
	t := &Targets{accept: accept}
	t.init(h, inflow)
	return t
}

// Receive takes a batch from the relay of the member at addr.
func (t *Targets) Receive(addr string, b *peer.Batch) {
	if b.To != 0 || b.Reset || !isLaneOfChannels(b.Lane) {
		t.receive(addr, b)
		return
	}
	// This end's id is new, so a request to open that is repeated can't repeat any message.
	c := t.add(peer.TargetsID(t.host.Rand.Uint64()), addr, b.Lane, &targetEnd{targets: t, streams: map[uint64]*remoteStream{}})
	c.peerID, c.peerClock = b.From, b.SentAt
}

// Tick keeps the channels alive, and ends those that are silent.
func (t *Targets) Tick() { t.tick(t.host.Now()) }

// Flush puts the answers in the host's outbox, as far as the node's spacing allows. It returns when it must be called again, or 0.
func (t *Targets) Flush(spacing time.Duration) (next time.Duration) { return t.flush(spacing) }

// targetEnd is the end of a channel that accepted it.
type targetEnd struct {
	targets *Targets
	streams map[uint64]*remoteStream
}

// A remoteStream is the TargetConn of a relay's client.
type remoteStream struct {
	id      uint64
	tenant  access.Tenant
	channel *channel
	session Session
	unread  int
}

func (e *targetEnd) take(c *channel, messages []peer.Forwarded) {
	for group := range slices.Chunk(messages, appendsPerPrefetch) {
		e.prefetch(group)
		for i := range group {
			e.takeOne(c, &group[i])
		}
	}
}

// prefetch asks for the memory that the appends among messages are about to need. It changes nothing.
func (e *targetEnd) prefetch(messages []peer.Forwarded) {
	for i := range messages {
		if m := &messages[i]; m.Append.Encoded != nil && e.streams[m.Stream] != nil {
			m.Append.Prefetch()
			e.streams[m.Stream].session.PrefetchAppend(&e.targets.prefetches, m.Append)
		}
	}
	e.targets.prefetches.Run()
}

func (e *targetEnd) takeOne(c *channel, m *peer.Forwarded) {
	s := e.streams[m.Stream]
	if s == nil && m.IsRequest() {
		s = &remoteStream{id: m.Stream, tenant: m.Tenant, channel: c}
		s.session, e.streams[s.id] = e.targets.accept(s, m.Token, m.Tenant, s.hangUp), s
	}
	switch {
	case s == nil:
	case m.Append.Encoded != nil:
		s.session.HandleAppend(m.Append)
	case m.Request != nil:
		c.hurry(m)
		s.session.Handle(m.Request)
	case m.Close:
		s.session.Close()
		delete(e.streams, s.id)
	default:
		s.unread -= m.Read
	}
}

// tick leaves it to the relay to end the channel.
func (e *targetEnd) tick(*channel) bool { return true }

func (e *targetEnd) broken(*channel, string) {
	e.targets.host.Count(coverage.ChannelClosed)
	for _, id := range slices.Sorted(maps.Keys(e.streams)) {
		e.streams[id].session.Close()
	}
}

// hangUp leaves the stream listed until the relay has closed it too. Requests that are
// on their way would otherwise open another session, whose answers nobody would take.
func (s *remoteStream) hangUp() {
	s.session.Close()
	s.channel.send(peer.Forwarded{Stream: s.id, Tenant: s.tenant, Close: true})
}

func (s *remoteStream) Send(r *api.Response) {
	// Many scans can begin while there is room, and their pages together would break the channel.
	if isPage := r.End > 0; isPage && s.channel.queued > maxQueuedBytes/2 {
		r = &api.Response{Id: r.Id, Code: api.Code_BUSY, Message: "too many answers are waiting for the node that forwards"}
	}
	s.send(peer.Forwarded{Answer: r, Bytes: r.SizeVT()})
}

func (s *remoteStream) SendFlat(a flat.Answer, _ int) {
	if s.channel.queued > backloggedBytes { // It may have to wait, and would keep far more memory alive than it is charged for.
		s.Send(a.Response())
		return
	}
	s.send(peer.Forwarded{Flat: a, Bytes: a.Size()})
}

func (s *remoteStream) send(m peer.Forwarded) {
	m.Stream, m.Tenant, m.MadeAfter = s.id, s.tenant, s.channel.peerClock
	s.unread += m.Weight()
	s.channel.send(m)
}

func (s *remoteStream) Backlogged() bool {
	return s.unread > backloggedBytes || s.channel.queued > channelShare*backloggedBytes
}

func (s *remoteStream) Congested() bool {
	return s.unread > congestedBytes || s.channel.queued > channelShare*congestedBytes
}
