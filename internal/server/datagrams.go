package server

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/datagram"
	"github.com/harborline/tideline/internal/server/poller"
	"github.com/harborline/tideline/internal/socketio"
)

// A session may send small appends as datagrams. Whatever is wrong with one, it is dropped
// without a word: the client then repeats the request on its connection, and hears why.
//
// The node can't be used to flood a third party. It answers only a datagram that has
// the session's key and the connection's source address, once, and with no more bytes.

// maxUnansweredDatagrams is for one session. A client that keeps to its own limit has far fewer.
const maxUnansweredDatagrams = 64

// A datagramTable finds the session of a datagram. It is safe for concurrent use.
type datagramTable struct {
	mu   sync.Mutex
	byID map[uint64]*session // nil if the node takes no datagrams
}

// A datagramPath is a session's datagrams.
type datagramPath struct {
	id   uint64
	keys *datagram.Keys
	// seen belongs to the poller.
	seen datagram.Window

	mu         sync.Mutex
	unanswered []datagramRequest
}

// A datagramRequest is what is needed to answer one.
type datagramRequest struct {
	id, number uint64
	bytes      int
	from       netip.AddrPort
}

// listenForDatagrams opens the UDP port that has the listener's number.
func (l *loop) listenForDatagrams(c Config, listener net.Listener) error {
	if c.NoDatagrams || !socketio.ServesDatagrams {
		return nil
	}
	conn, err := (&net.ListenConfig{Control: c.Control}).ListenPacket(context.Background(), "udp", listener.Addr().String())
	if err != nil {
		return err
	}
	if err := l.poller.AdoptDatagrams(conn.(*net.UDPConn), l.receiveDatagram); err != nil {
		return err
	}
	l.datagrams.mu.Lock()
	defer l.datagrams.mu.Unlock()
	l.datagrams.byID = map[uint64]*session{}
	return nil
}

// offerDatagrams tells the client how to send them, unless the node takes none or has told it already.
func (s *session) offerDatagrams() {
	table := &s.loop.datagrams
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.byID == nil || s.datagrams.Load() != nil || s.ended {
		return
	}
	random := make([]byte, 8+datagram.SecretBytes)
	rand.Read(random)
	offer := &api.DatagramOffer{Session: binary.LittleEndian.Uint64(random) | 1}
	secret, err := datagram.Export(s.stream)
	if err != nil {
		return
	}
	if secret == nil {
		secret, offer.Secret = random[8:], random[8:]
	}
	s.datagrams.Store(&datagramPath{id: offer.Session, keys: datagram.NodeKeys(offer.Session, (*[datagram.SecretBytes]byte)(secret))})
	table.byID[offer.Session] = s
	s.sendNow(&api.Response{Datagrams: offer})
}

func (s *session) endDatagrams() {
	table := &s.loop.datagrams
	table.mu.Lock()
	defer table.mu.Unlock()
	s.ended = true
	if path := s.datagrams.Load(); path != nil {
		delete(table.byID, path.id)
	}
}

// receiveDatagram implements poller.DatagramHandler.
func (l *loop) receiveDatagram(b []byte, from netip.AddrPort) *poller.Conn {
	l.datagrams.mu.Lock()
	s := l.datagrams.byID[datagram.SessionOf(b)]
	l.datagrams.mu.Unlock()
	if s == nil || from.Addr().Unmap() != s.clientAddr {
		return nil
	}
	path := s.datagrams.Load()
	number, message, err := path.keys.Open(b, &path.seen)
	if err != nil {
		return nil
	}
	r := new(api.Request)
	if s.decode(message, r) != nil || !fitsDatagram(r) || s.pass.Request(r) != nil || s.pass.Revoked() {
		return nil
	}
	if !path.expect(datagramRequest{r.Id, number, len(b), from}) {
		return nil
	}
	if !l.inbox.offer(datagrams, input{session: s, request: r, payer: payerOf(s.pass)}, len(b)) {
		path.take(r.Id)
	}
	return s.Conn
}

// fitsDatagram reports whether r is an append or a ping, and nothing else.
func fitsDatagram(r *api.Request) bool {
	allowed := api.Request{Id: r.Id, Shard: r.Shard, Epoch: r.Epoch, Write: r.Write, Ping: r.Ping}
	return r.Id != 0 && (r.Ping || len(r.Write.GetEvents()) > 0) && allowed.SizeVT() == r.SizeVT()
}

func (p *datagramPath) expect(r datagramRequest) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.unanswered) == maxUnansweredDatagrams {
		return false
	}
	p.unanswered = append(p.unanswered, r)
	return true
}

func (p *datagramPath) take(id uint64) (r datagramRequest, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.unanswered, func(r datagramRequest) bool { return r.id == id })
	if i < 0 {
		return r, false
	}
	r = p.unanswered[i]
	p.unanswered = slices.Delete(p.unanswered, i, i+1)
	return r, true
}

// answerByDatagram sends r as a datagram if its request came as one that was no smaller.
func (s *session) answerByDatagram(r *api.Response, size int) (sent bool) {
	path := s.datagrams.Load()
	if path == nil {
		return false
	}
	request, ok := path.take(r.Id)
	if !ok || datagram.Size(size) > request.bytes {
		return false
	}
	s.loop.poller.SendDatagram(&datagramAnswer{path.keys, request.number, r}, request.from)
	return true
}

// A datagramAnswer is a poller.Message, which is sealed after the turn.
type datagramAnswer struct {
	keys     *datagram.Keys
	number   uint64
	response *api.Response
}

func (a *datagramAnswer) Encode(dst []byte) []byte { return a.keys.Seal(dst, a.number, a.response, 0) }
