package nameserver

import (
	"container/list"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/miekg/dns"
)

// Anybody may send queries, and package dns starts a goroutine for each packet. This file bounds
// how many the node holds, and the size of each.

const (
	// maxWaiting is how many queries may wait for the registry.
	maxWaiting = 4096
	// maxPackets is how many may be between the UDP socket and their answers. It is
	// more than maxWaiting, so that those that wait never keep the socket from being read.
	maxPackets = maxWaiting + 512
)

// A waitingRoom has the queries that are being answered, oldest first. When it is full the oldest
// fails. Refusing the newest would let the queries for one dead shard shut out all others.
type waitingRoom struct {
	mu      sync.Mutex
	cancels list.List
}

// enter returns the context of a query, which must call leave.
func (r *waitingRoom) enter(ctx context.Context) (_ context.Context, leave func()) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.cancels.Len() == maxWaiting {
		r.cancels.Remove(r.cancels.Front()).(context.CancelFunc)()
	}
	place := r.cancels.PushBack(cancel)
	return ctx, func() {
		cancel()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.cancels.Remove(place)
	}
}

// strip drops what no answer depends on. Decoded, a query's records can be hundreds of times its size.
func strip(query *dns.Msg) {
	edns := query.IsEdns0()
	if query.Answer, query.Ns, query.Extra = nil, nil, nil; edns == nil {
		return
	}
	if query.Extra = []dns.RR{edns}; len(edns.Option) > 0 {
		edns.Option = []dns.EDNS0{new(dns.EDNS0_PADDING)} // dropsTruncated asks only whether there are any.
	}
}

// An intake stops reading a UDP socket while maxPackets are under way. The kernel then drops what doesn't fit.
type intake struct {
	dns.Reader
	mu       sync.Mutex
	underWay int
	fewer    sync.Cond
}

// limitPackets gives a server for UDP an intake. Each packet that package dns
// reads is either invalid, or not accepted, or handled.
func limitPackets(s *dns.Server) {
	in, handler := new(intake), s.Handler
	in.fewer.L = &in.mu
	s.DecorateReader = func(r dns.Reader) dns.Reader {
		in.Reader = r
		return in
	}
	s.MsgInvalidFunc = func([]byte, error) { in.add(-1) }
	s.MsgAcceptFunc = func(h dns.Header) dns.MsgAcceptAction {
		action := dns.DefaultMsgAcceptFunc(h)
		if action != dns.MsgAccept {
			in.add(-1)
		}
		return action
	}
	s.Handler = dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
		defer in.add(-1)
		handler.ServeDNS(w, query)
	})
	s.DecorateWriter = func(w dns.Writer) dns.Writer { return countedWriter{w, in} }
}

func (in *intake) add(packets int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.underWay += packets
	in.fewer.Signal()
}

func (in *intake) ReadUDP(conn *net.UDPConn, timeout time.Duration) ([]byte, *dns.SessionUDP, error) {
	in.mu.Lock()
	for in.underWay >= maxPackets {
		in.fewer.Wait()
	}
	in.mu.Unlock()
	packet, session, err := in.Reader.ReadUDP(conn, timeout)
	if err == nil {
		in.add(1)
	}
	return packet, session, err
}

// A countedWriter counts the answers that wait for the socket, since package dns writes its refusals without the handler.
type countedWriter struct {
	dns.Writer
	in *intake
}

func (w countedWriter) Write(p []byte) (int, error) {
	w.in.add(1)
	defer w.in.add(-1)
	return w.Writer.Write(p)
}

var errLongQuery = errors.New("the query is too long")

// shortQueries reads from TCP no longer a query than UDP takes.
type shortQueries struct{ dns.Reader }

func (r shortQueries) ReadTCP(conn net.Conn, timeout time.Duration) ([]byte, error) {
	return r.Reader.ReadTCP(&shortQuery{Conn: conn}, timeout)
}

// A shortQuery checks the high byte of one query's length, before package dns allocates that much.
type shortQuery struct {
	net.Conn
	begun bool
}

func (q *shortQuery) Read(p []byte) (int, error) {
	n, err := q.Conn.Read(p)
	if n > 0 && !q.begun {
		if q.begun = true; int(p[0])<<8 > maxUDPBytes {
			return 0, errLongQuery
		}
	}
	return n, err
}
