package web

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
)

// sendTimeout ends the watch of a caller that has stopped reading. It can resume.
const sendTimeout = time.Minute

// watches serves Watch as server-sent events. Each event's id is its cursor, which
// a browser sends back as Last-Event-ID when it reconnects: it resumes exactly,
// with no code of its own.
type watches struct{ service api.TidelineClient }

func (h watches) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	request := new(api.WatchRequest)
	if err := fromQuery(r, request); err != nil {
		badRequest(err.Error()).write(w)
		return
	}
	// A browser reconnects to the same URL, so the header is the newer of the two.
	request.After = cmp.Or(r.Header.Get("Last-Event-ID"), request.After)

	_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // The first event may be long in coming.

	// The headers wait for the first event, so that a bad request gets its own status.
	var event *api.Event
	stream, err := h.service.Watch(asCaller(r), request)
	if err == nil {
		event, err = stream.Recv()
	}
	if err != nil {
		failureOf(err).write(w)
		return
	}
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no") // Or nginx would hold events back.
	for ; err == nil; event, err = stream.Recv() {
		addText(event)
		data, err := toJSON.Marshal(event)
		if err != nil || send(w, "id: %s\ndata: %s\n\n", event.Cursor, data) != nil {
			return
		}
	}
	data, _ := json.Marshal(failureOf(err)) // Strings always encode.
	_ = send(w, "event: failure\ndata: %s\n\n", data)
}

func send(w http.ResponseWriter, format string, args ...any) error {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(sendTimeout))
	defer control.SetWriteDeadline(time.Time{})
	if _, err := fmt.Fprintf(w, format, args...); err != nil {
		return err
	}
	return control.Flush()
}

// fromQuery fills a request from the URL, as the generated routes do.
func fromQuery(r *http.Request, request proto.Message) error {
	return runtime.PopulateQueryParameters(request, r.URL.Query(), utilities.NewDoubleArray(nil))
}
