package forward

import (
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// A stream's answers count as unread until the forwarder reports that the client's connection
// had room for them. So a client that stops reading holds up its own stream, and no other.
const (
	reportBytes     = 256 << 10
	backloggedBytes = 1 << 20
	congestedBytes  = 4 << 20
	// channelShare is how many streams at those limits make a whole channel count as such.
	channelShare = 4
)

// A Session serves one stream's requests at the target.
type Session interface {
	Handle(*api.Request)
	Close()
}

// Accept opens a session for a forwarder's client, given the serial and the tenant of its token.
// hangUp closes that session, and has the forwarder answer UNREACHABLE to whatever was under way.
type Accept func(conn watch.Conn, token access.TokenID, tenant access.Tenant, hangUp func()) Session

// targetEnd is the end of a channel that accepted it.
type targetEnd struct {
	accept  Accept
	streams map[uint64]*remoteStream
}

// A remoteStream is the watch.Conn of a forwarder's client.
type remoteStream struct {
	id      uint64
	tenant  access.Tenant
	channel *channel
	session Session
	unread  int
}

func (e *targetEnd) take(c *channel, m *peer.Forwarded) {
	s := e.streams[m.Stream]
	if s == nil && m.Request != nil {
		s = &remoteStream{id: m.Stream, tenant: m.Tenant, channel: c}
		s.session, e.streams[s.id] = e.accept(s, m.Token, m.Tenant, s.hangUp), s
	}
	switch {
	case s == nil:
	case m.Request != nil:
		s.session.Handle(m.Request)
	case m.Close:
		s.session.Close()
		delete(e.streams, s.id)
	default:
		s.unread -= m.Read
	}
}

// tick leaves it to the forwarder to end the channel.
func (e *targetEnd) tick(*channel) bool { return true }

func (e *targetEnd) broken(*channel, string) {
	for _, id := range slices.Sorted(maps.Keys(e.streams)) {
		e.streams[id].session.Close()
	}
}

// hangUp leaves the stream listed until the forwarder has closed it too. Requests that are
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
	m := peer.Forwarded{Stream: s.id, Tenant: s.tenant, Answer: r, Bytes: r.SizeVT(), MadeAfter: s.channel.peerClock}
	s.unread += m.Weight()
	s.channel.send(m)
}

func (s *remoteStream) Backlogged() bool {
	return s.unread > backloggedBytes || s.channel.queued > channelShare*backloggedBytes
}

func (s *remoteStream) Congested() bool {
	return s.unread > congestedBytes || s.channel.queued > channelShare*congestedBytes
}
