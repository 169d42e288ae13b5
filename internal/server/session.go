package server

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/node"
)

const (
	// congestedBytes of unsent responses pause a session's subscriptions.
	congestedBytes = 2 << 20
	// abandonBytes of them end the session: its client asks and doesn't read.
	abandonBytes = 64 << 20
)

var (
	errNotReading = status.Error(codes.ResourceExhausted, "the session's responses are not being read")
	errLeaving    = status.Error(codes.Unavailable, "the node is stopping: use another")
)

// A stream is one client's ordered requests and responses, whatever carries them.
type stream interface {
	Context() context.Context
	Recv() (*api.Request, error)
	Send(*api.Response) error
}

// sessions is the Sessions gRPC service.
type sessions struct {
	api.UnimplementedSessionsServer
	loop *loop
}

func (s sessions) Open(stream api.Sessions_OpenServer) error { return serveSession(s.loop, stream) }

// A session joins a stream to the node. It is the node.Conn of that stream.
type session struct {
	loop *loop
	// end finishes the session, and says why.
	end context.CancelCauseFunc

	// These belong to the node's thread.
	open      *node.Session // Nil before and after the session.
	abandoned bool          // Once a response is dropped, none may follow it.

	// unsentBytes counts the outbox and what is being written from it.
	unsentBytes atomic.Int64
	ready       chan struct{}
	mu          sync.Mutex
	outbox      []outgoing
}

type outgoing struct {
	response *api.Response
	size     int64
}

// serveSession returns when the session is over. The caller then ends the stream,
// which frees the goroutines that are blocked on it.
func serveSession(l *loop, st stream) error {
	ctx, end := context.WithCancelCause(st.Context())
	s := &session{loop: l, end: end, ready: make(chan struct{}, 1)}
	l.inbox.post(func() { s.open = l.node.Open(s) })
	defer l.inbox.post(func() {
		s.open.Close()
		s.open = nil
	})

	go func() { end(s.read(ctx, st)) }()
	go func() { end(s.write(ctx, st)) }()
	<-ctx.Done()
	if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// read stops reading while the inbox is full, which pushes back on the client.
func (s *session) read(ctx context.Context, st stream) error {
	for {
		request, err := st.Recv()
		if err != nil {
			return err
		}
		// These may overtake the session's other requests, since they depend on none.
		c := requests
		if request.Renew != nil || request.Ping || request.Hello != nil {
			c = renewals
		}
		if err := s.loop.inbox.put(ctx, c, input{session: s, request: request}, request.SizeVT()); err != nil {
			return err
		}
	}
}

func (s *session) handle(request *api.Request) {
	if s.open != nil {
		s.open.Handle(request)
	}
}

// write sends the outbox as it fills. When the node stops, it first sends what is
// left, which includes the routes that tell the client where to go.
func (s *session) write(ctx context.Context, st stream) error {
	var batch []outgoing
	for last := false; !last; {
		select {
		case <-s.ready:
		case <-s.loop.stopped:
			last = true
		case <-ctx.Done():
			return ctx.Err()
		}
		s.mu.Lock()
		batch, s.outbox = s.outbox, batch[:0]
		s.mu.Unlock()
		for _, out := range batch {
			if err := st.Send(out.response); err != nil {
				return err
			}
			s.unsentBytes.Add(-out.size)
		}
		clear(batch)
	}
	return errLeaving
}

// Send implements node.Conn.
func (s *session) Send(response *api.Response) {
	// Only the backlog counts, so that one answer of any size gets through.
	if s.abandoned || s.unsentBytes.Load() > abandonBytes {
		s.abandoned = true
		s.end(errNotReading)
		return
	}
	size := int64(response.SizeVT()) + inputOverhead
	s.unsentBytes.Add(size)
	s.mu.Lock()
	s.outbox = append(s.outbox, outgoing{response, size})
	s.mu.Unlock()
	signal(s.ready)
}

// Congested implements node.Conn.
func (s *session) Congested() bool { return s.unsentBytes.Load() > congestedBytes }
