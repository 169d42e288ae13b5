package web

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/internal/server/guard"
	"github.com/harborline/tideline/internal/socketio"
)

// This file charges a caller for the memory of its HTTP requests and answers. The
// call that a request turns into is charged too, like any other.

const (
	// A request or an answer is held as JSON, as a message, and as protobuf.
	copies = 3
	// elementBytes is about what decoding takes for each element of a JSON list, however short.
	elementBytes = 64
)

// errUninvited refuses a body by its stated length, before a caller that offers to wait is asked for it.
var errUninvited = status.Errorf(codes.InvalidArgument, "reading the request: %v", &http.MaxBytesError{Limit: maxBodyBytes})

// A conn is one HTTP connection. Its requests come one at a time, so it needs no lock.
type conn struct {
	// Conn is nil if the connection didn't come through a guard.
	*guard.Conn
	// arrived stops charging the request that is being read as partial, and returns its size.
	arrived func() int
}

type connKey struct{}

// ConnContext is for the http.Server that serves Handler.
func ConnContext(ctx context.Context, accepted net.Conn) context.Context {
	c := &conn{Conn: guard.ConnUnder(accepted)}
	if c.Conn == nil {
		return ctx
	}
	c.arrived = c.ExpectRequest()
	return context.WithValue(ctx, connKey{}, c)
}

func connOf(r *http.Request) *conn {
	if c, ok := r.Context().Value(connKey{}).(*conn); ok {
		return c
	}
	return &conn{arrived: func() int { return 0 }}
}

// metered charges answers while they are being written, and then starts to meter the next request.
func metered(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := connOf(r)
		if c.Conn == nil {
			next.ServeHTTP(w, r)
			return
		}
		next.ServeHTTP(meteredWriter{w, c}, r)
		c.arrived()
		c.arrived = c.ExpectRequest()
	})
}

type meteredWriter struct {
	http.ResponseWriter
	conn *conn
}

func (w meteredWriter) Write(p []byte) (int, error) {
	add := w.conn.AddUnread
	if w.Header().Get("Content-Type") == eventStreamType {
		add = w.conn.AddUndelivered
	}
	add(copies * len(p))
	defer add(-copies * len(p))
	return w.ResponseWriter.Write(p)
}

// Unwrap is for http.ResponseController.
func (w meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// discardBody is needed because closing with bytes unread sends a reset, which can overtake a refusal.
// They take no memory, so they aren't charged, and the server's ReadTimeout bounds the wait.
func (c *conn) discardBody(r *http.Request) {
	c.arrived()
	_, _ = io.Copy(io.Discard, r.Body)
}

// refuseUninvited answers first, for a caller that waits, and then takes the body of one that doesn't.
func (c *conn) refuseUninvited(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex() // Both fail only if the caller has gone.
	w.Header().Set("Connection", "close")
	failureOf(errUninvited).write(w)
	_ = control.Flush()
	c.discardBody(r)
}

// readRequest reads r's body, and charges what decoding and serving it will take until
// release is called. It returns the request to serve, or an error with a gRPC code.
func (c *conn) readRequest(w http.ResponseWriter, r *http.Request, pass *guard.Pass) (charged *request, release func(), err error) {
	if r.ContentLength > maxBodyBytes && r.Header.Get("Expect") != "" {
		return nil, nil, errUninvited
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		c.discardBody(r)
		return nil, nil, status.Errorf(codes.InvalidArgument, "reading the request: %v", err)
	}
	if err != nil {
		// The request may be sound, and an earlier call with its idempotency key may be stored.
		return nil, nil, status.Errorf(codes.Unavailable, "reading the request: %v", err)
	}
	// A node that thaws finds the writes of callers that have since made them elsewhere, and one
	// without a key would undo its own retry. The server cancels such a request too, but often too late.
	if r.Method == http.MethodPost && c.Conn != nil && socketio.HungUp(c.Conn) {
		return nil, nil, status.Error(codes.Canceled, "the caller has closed its connection")
	}
	charged = &request{Request: r, pass: pass, body: body}
	if charged.query, err = url.ParseQuery(r.URL.RawQuery); err != nil {
		return nil, nil, invalid(fmt.Errorf("the query is malformed: %w", err))
	}
	if !charged.isRawAppend() {
		charged.elements = bytes.Count(body, []byte(","))
	}
	ctx, cancel := context.WithCancel(r.Context())
	releaseBytes, err := pass.HoldRequest(nil, copies*c.arrived()+elementBytes*charged.elements, cancel)
	if err != nil {
		cancel()
		return nil, nil, err
	}
	charged.ctx = ctx
	return charged, func() {
		releaseBytes()
		cancel()
	}, nil
}
