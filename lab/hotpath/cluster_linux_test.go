package hotpath

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/server/forkjoin"
	"github.com/harborline/tideline/internal/server/storage"
)

// A stage is a part of a node's work that is timed by itself.
type stage int

const (
	decodeRequests stage = iota
	decodeEnvelopes
	turn
	encodeEnvelopes
	encodeAnswers
	stages
)

var stageNames = [stages]string{"requests", "peers-in", "turns", "peers-out", "answers"}

// A cluster is three nodes that take one turn each in every round.
type cluster struct {
	testing.TB
	now     time.Duration
	servers []*server
}

// A server drives one node as package server does, with buffers in place of sockets.
type server struct {
	*node.Node
	cluster *cluster
	addr    string
	spent   [stages]time.Duration

	// fromClients and fromPeers have the frames that the next round reads. senders has the connection of each of the former.
	fromClients, fromPeers []byte
	senders                []*conn
	requests               []request
	envelopes              []*peer.Envelope
	parcels                []parcel
	answers                []answer
	toClients              []byte
	appends                flat.Decoder
	prefetches             prefetch.Queue

	// posted has the callbacks of the disk and of background work, and syncs counts those of Sync that are owed.
	posted     chan func()
	syncs      int
	background sync.WaitGroup
}

// A request has one of its fields.
type request struct {
	append flat.Append
	other  *api.Request
}

type parcel struct {
	to       *server
	envelope *peer.Envelope
}

type answer struct {
	to      *conn
	message interface{ Encode([]byte) []byte }
}

// countingDisk lets a round wait for the syncs of the last, so that the disk's speed doesn't change the batches.
type countingDisk struct {
	*storage.Store
	syncs *int
}

func (d *countingDisk) Sync(done func()) { d.Store.Sync(d.owe(done)) }

func (d *countingDisk) TestSync(done func()) { d.Store.TestSync(d.owe(done)) }

func (d *countingDisk) SaveRaft(item []byte, replace bool, done func()) {
	d.Store.SaveRaft(item, replace, d.owe(done))
}

func (d *countingDisk) SaveCluster(id uint64, done func()) { d.Store.SaveCluster(id, d.owe(done)) }

func (d *countingDisk) owe(done func()) func() {
	*d.syncs++
	return func() { *d.syncs--; done() }
}

func newCluster(tb testing.TB, shards int) *cluster {
	c := &cluster{TB: tb, now: time.Hour}
	order := &api.Order{Id: 1}
	addrs := []string{"10.0.0.1:7400", "10.0.0.2:7400", "10.0.0.3:7400"}
	for i, addr := range addrs {
		s := c.newServer(node.Config{Addr: addr, Join: addrs, Shards: shards}, uint64(i))
		c.servers = append(c.servers, s)
		order.Nodes = append(order.Nodes, &api.Order_Party{Address: addr, Boot: s.Status().Boot})
	}
	operator := c.servers[0].connect(func([]byte) {})
	// Shards may still move in a cluster's first moments, and the clients here follow no routes.
	for began, readySince := c.now, c.now; c.now-readySince < 2*time.Second; {
		if slices.ContainsFunc(c.servers, func(s *server) bool { return !s.Status().Ready }) {
			readySince = c.now
		}
		if c.now-began > time.Minute {
			tb.Fatal("the cluster isn't ready:", c.servers[0].Status().Problems)
		}
		if c.servers[0].Map() == nil {
			operator.request(&api.Request{Id: 1, Admin: &api.Admin{Found: order}})
		}
		for range 20 {
			c.round(2 * time.Millisecond)
		}
	}
	return c
}

func (c *cluster) newServer(config node.Config, seed uint64) *server {
	s := &server{cluster: c, addr: config.Addr, posted: make(chan func(), 1<<16)}
	log := slog.New(slog.DiscardHandler)
	post := func(call func()) { s.posted <- call }
	store, err := storage.Open(storage.Options{Dir: c.TempDir(), Log: log, Post: post, Fail: func(err error) { panic(err) }})
	c.check(err)
	c.Cleanup(func() {
		s.background.Wait()
		c.check(store.Close())
	})
	none := func() time.Duration { return 0 }
	s.Node = node.New(config, node.World{
		Now:       func() time.Duration { _ = time.Since(started); return c.now }, // It costs what a real clock does.
		TimeOfDay: func() time.Time { return started.Add(c.now) },
		Rand:      rand.New(rand.NewPCG(seed, 1)),
		Disk:      &countingDisk{store, &s.syncs},
		Log:       log,
		Parallel:  forkjoin.New(3).Run,
		Send: func(addr string, _ peer.Lane, e *peer.Envelope) {
			s.parcels = append(s.parcels, parcel{c.serverAt(addr), e})
		},
		Inflow:     func(string, peer.Lane) peer.Inflow { return peer.Inflow{Envelopes: uint64(c.now)} },
		Outflow:    func(string) peer.Outflow { return peer.Outflow{} },
		Background: func(work, done func()) { s.background.Go(func() { work(); post(done) }) },
		RenewalLag: func() (_, _ time.Duration, _ map[access.Tenant]time.Duration) { return },
		ClientLag:  none, WriteLag: none, InTurns: none,
	})
	return s
}

var started = time.Now()

func (c *cluster) check(err error) {
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) serverAt(addr string) *server {
	i := slices.IndexFunc(c.servers, func(s *server) bool { return s.addr == addr })
	if i < 0 {
		panic(fmt.Sprintf("there is no node at %q", addr))
	}
	return c.servers[i]
}

// round moves the clock, and has each node read, take a turn and write.
func (c *cluster) round(step time.Duration) {
	c.now += step
	for _, s := range c.servers {
		s.timed(decodeRequests, s.decodeRequests)
		s.timed(decodeEnvelopes, s.decodeEnvelopes)
		for s.syncs > 0 || len(s.posted) > 0 {
			s.timed(turn, <-s.posted)
		}
		s.timed(turn, s.turn)
		s.timed(encodeEnvelopes, s.encodeEnvelopes)
		s.timed(encodeAnswers, s.encodeAnswers)
		s.eachFrame(&s.toClients, func(i int, payload []byte) { s.answers[i].to.receive(payload) })
		empty(&s.answers)
	}
}

func (s *server) timed(which stage, work func()) {
	began := time.Since(started)
	work()
	s.spent[which] += time.Since(started) - began
}

// eachFrame empties a buffer of frames.
func (s *server) eachFrame(buffer *[]byte, take func(i int, payload []byte)) {
	for i, rest := 0, *buffer; len(rest) > 0; i++ {
		payload, after, err := frame.Cut(rest, peer.MaxEnvelopeBytes)
		s.cluster.check(err)
		take(i, payload)
		rest = after
	}
	*buffer = (*buffer)[:0]
}

func (s *server) decodeRequests() {
	s.eachFrame(&s.fromClients, func(_ int, payload []byte) {
		var r request
		if s.appends.Decode(payload) != nil {
			r.append = s.appends.Copy(payload)
		} else {
			r.other = new(api.Request)
			s.cluster.check(r.other.UnmarshalVT(payload))
		}
		s.requests = append(s.requests, r)
	})
}

func (s *server) decodeEnvelopes() {
	s.eachFrame(&s.fromPeers, func(_ int, payload []byte) {
		e, err := peer.Decode(payload)
		s.cluster.check(err)
		s.envelopes = append(s.envelopes, e)
	})
}

func (s *server) turn() {
	for _, e := range s.envelopes {
		s.Receive(e)
		e.Recycle()
	}
	for i, r := range s.requests {
		if i%appendsPerPrefetch == 0 {
			s.prefetchAppends(i)
		}
		if session := s.senders[i].session; r.other == nil {
			session.HandleAppend(r.append)
		} else {
			session.Handle(r.other)
		}
	}
	empty(&s.envelopes)
	empty(&s.requests)
	empty(&s.senders)
	s.Flush()
}

const appendsPerPrefetch = 32

func (s *server) prefetchAppends(first int) {
	end := min(first+appendsPerPrefetch, len(s.requests))
	for i := first; i < end; i++ {
		prefetch.Value(s.senders[i].session)
		s.requests[i].append.Prefetch()
	}
	for i := first; i < end; i++ {
		if a := s.requests[i].append; a.Encoded != nil {
			s.senders[i].session.PrefetchAppend(&s.prefetches, a)
		}
	}
	s.prefetches.Run()
}

func (s *server) encodeEnvelopes() {
	for _, p := range s.parcels {
		p.to.fromPeers = frame.Append(p.to.fromPeers, p.envelope.Encode)
		p.envelope.Recycle()
	}
	empty(&s.parcels)
}

func (s *server) encodeAnswers() {
	for _, a := range s.answers {
		s.toClients = frame.Append(s.toClients, a.message.Encode)
	}
}

func empty[T any](s *[]T) {
	clear(*s)
	*s = (*s)[:0]
}

// A conn is a client's connection to one server. It is that session's node.Conn.
type conn struct {
	server  *server
	session *node.Session
	receive func(payload []byte)
}

func (s *server) connect(receive func(payload []byte)) *conn {
	c := &conn{server: s, receive: receive}
	c.session = s.Open(c)
	return c
}

func (c *conn) request(r *api.Request) {
	c.server.fromClients = frame.AppendMessage(c.server.fromClients, r)
	c.server.senders = append(c.server.senders, c)
}

type response api.Response

func (r *response) Encode(dst []byte) []byte { return frame.Marshal(dst, (*api.Response)(r)) }

func (c *conn) Send(r *api.Response) {
	_ = r.SizeVT() // A real connection is charged this.
	c.server.answers = append(c.server.answers, answer{c, (*response)(r)})
}

func (c *conn) SendFlat(a flat.Answer, _ int) {
	c.server.answers = append(c.server.answers, answer{c, a})
}

func (c *conn) Prefetch(*prefetch.Queue) { prefetch.Value(c) }

func (*conn) Backlogged() bool { return false }
func (*conn) Congested() bool  { return false }
