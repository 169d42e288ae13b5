package web

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/harborline/tideline/internal/server/calls"
)

const (
	eventStreamType = "text/event-stream"
	// sendTimeout ends the watch of a caller that has stopped reading. It can resume.
	sendTimeout = time.Minute
	// lastSendTimeout takes its place once the call has been ended, as to make room for another.
	lastSendTimeout = time.Second
)

// serveEvents serves a call with many answers as server-sent events. Each event's id is its
// cursor, which a browser sends back as Last-Event-ID when it reconnects: it resumes exactly,
// with no code of its own.
func (rs *routes) serveEvents(w http.ResponseWriter, r *request, kind *calls.Call) error {
	message := kind.NewRequest()
	if err := r.decode(message); err != nil {
		return invalid(err)
	}
	// A browser reconnects to the same URL, so the header is the newer of the two.
	m := message.ProtoReflect()
	if after, last := m.Descriptor().Fields().ByName("after"), r.Header.Get("Last-Event-ID"); after != nil && last != "" {
		m.Set(after, protoreflect.ValueOfString(last))
	}

	events := &eventStream{w: w, request: r, control: http.NewResponseController(w)}
	_ = events.control.SetWriteDeadline(time.Time{}) // The first event may be long in coming.
	err := r.pass.Stream(r.ctx, rs.service, kind, message, events.send)
	if !events.begun {
		return err // The headers have waited for the first event, so a bad request gets its own status.
	}
	events.interrupting.Wait()
	_ = events.control.SetWriteDeadline(time.Now().Add(sendTimeout))
	if err != nil {
		sendFailure(w, err)
	}
	return nil
}

func sendFailure(w http.ResponseWriter, err error) {
	data, _ := json.Marshal(failureOf(err)) // Strings always encode.
	fmt.Fprintf(w, "event: failure\ndata: %s\n\n", data)
}

// fail answers a call that has written nothing. An EventSource never reconnects after an
// error's status, so a node that is only stopping or starting would end its watch for good.
func fail(w http.ResponseWriter, r *http.Request, err error) {
	streams := func(kind *calls.Call) bool { return kind.Stream != nil && kind.Route == r.Method+" "+r.URL.Path }
	if status.Code(err) == codes.Unavailable && r.Header.Get("Accept") == eventStreamType && slices.ContainsFunc(calls.All, streams) {
		setEventHeaders(w)
		sendFailure(w, err)
	} else {
		failureOf(err).write(w)
	}
}

// An eventStream is the answer to one request.
type eventStream struct {
	w       http.ResponseWriter
	request *request
	control *http.ResponseController
	begun   bool
	// interrupting is done once the call has ended, and a send under way has been given lastSendTimeout.
	interrupting sync.WaitGroup
}

func setEventHeaders(w http.ResponseWriter) {
	w.Header().Set("Content-Type", eventStreamType)
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no") // Or nginx would hold events back.
}

func (s *eventStream) begin(ctx context.Context) {
	s.begun = true
	setEventHeaders(s.w)
	s.request.tellHistory(s.w)
	s.interrupting.Add(1)
	context.AfterFunc(ctx, func() {
		defer s.interrupting.Done()
		_ = s.control.SetWriteDeadline(time.Now().Add(lastSendTimeout))
	})
}

func (s *eventStream) send(ctx context.Context, answer any) error {
	data, err := encode(answer)
	if err != nil {
		return err
	}
	if !s.begun {
		s.begin(ctx)
	}
	_ = s.control.SetWriteDeadline(time.Now().Add(sendTimeout))
	if ctx.Err() != nil { // The line above may have undone the interruption.
		return status.FromContextError(ctx.Err()).Err()
	}
	id := ""
	if placed, ok := answer.(interface{ GetCursor() string }); ok && placed.GetCursor() != "" {
		id = "id: " + placed.GetCursor() + "\n"
	}
	if _, err := fmt.Fprintf(s.w, "%sdata: %s\n\n", id, data); err != nil {
		return err
	}
	return s.control.Flush()
}
