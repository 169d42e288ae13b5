package web

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/input"
	"github.com/harborline/tideline/internal/server/calls"
	"github.com/harborline/tideline/internal/server/guard"
)

// A request has shown a token, and has been read and charged for.
type request struct {
	*http.Request
	// ctx also ends if the node needs the request's room.
	ctx   context.Context
	pass  *guard.Pass
	query url.Values
	body  []byte
	// elements is about how many values the body has, or more.
	elements int
	// history is the one that it has named, and guard knows the node's.
	history uint64
	guard   *guard.Guard
}

// routes turns requests into calls of the service.
type routes struct {
	service api.TidelineServer
	// byPath has each path's handlers, by HTTP method. A handler that fails has written nothing.
	byPath map[string]map[string]handler
}

type handler func(http.ResponseWriter, *request) error

func newRoutes(service api.TidelineServer) *routes {
	rs := &routes{service: service, byPath: map[string]map[string]handler{}}
	rs.add("GET /v1/prometheus", rs.servePrometheus)
	for _, kind := range calls.All {
		if kind.Route != "" {
			rs.add(kind.Route, func(w http.ResponseWriter, r *request) error { return rs.serveCall(w, r, kind) })
		}
	}
	return rs
}

func (rs *routes) serveCall(w http.ResponseWriter, r *request, kind *calls.Call) error {
	if len(r.body) > 0 {
		if err := kind.MightAllow(&r.pass.Rights); err != nil {
			return status.Error(codes.PermissionDenied, err.Error())
		}
	}
	if kind.Unary != nil {
		return rs.serveUnary(w, r, kind)
	}
	return rs.serveEvents(w, r, kind)
}

func (rs *routes) add(route string, h handler) {
	method, path, _ := strings.Cut(route, " ")
	if rs.byPath[path] == nil {
		rs.byPath[path] = map[string]handler{}
	}
	rs.byPath[path][method] = h
}

func (rs *routes) serve(w http.ResponseWriter, r *request) error {
	byMethod := rs.byPath[r.URL.Path]
	if h := byMethod[r.Method]; h != nil {
		return h(w, r)
	}
	// The code NOT_FOUND would tell a holder that its lease is gone.
	f := failureOf(status.Errorf(codes.Unimplemented, "there is no route %s %s: reads are GET, and writes are POST", r.Method, r.URL.Path))
	f.httpStatus = http.StatusNotFound
	if byMethod != nil {
		f.httpStatus = http.StatusMethodNotAllowed
	}
	f.write(w)
	return nil
}

func (rs *routes) serveUnary(w http.ResponseWriter, r *request, kind *calls.Call) error {
	message := kind.NewRequest()
	if err := r.decode(message); err != nil {
		return invalid(err)
	}
	ctx := r.ctx
	if _, ok := message.(*api.AcknowledgeRequest); ok { // The gateway may pass it on to its member's node, with this token.
		ctx = metadata.NewIncomingContext(ctx, metadata.MD{"authorization": r.Header.Values("Authorization")})
	}
	if header := r.Header.Get("Grpc-Timeout"); header != "" {
		timeout, err := parseTimeout(header)
		if err != nil {
			return invalid(err)
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	var data []byte
	var encodeErr error
	err := r.pass.Call(ctx, rs.service, kind, message, func(answer any) { data, encodeErr = encode(answer) })
	if err := cmp.Or(err, encodeErr, r.pass.CheckAnswer(copies*len(data))); err != nil {
		return err
	}
	r.tellHistory(w)
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	_, _ = w.Write(data) // It fails only if the caller has gone.
	return nil
}

func encode(answer any) ([]byte, error) {
	addTexts(answer)
	return toJSON.Marshal(answer.(proto.Message))
}

// decode fills a message from the query of a GET, or from the body and headers of a POST.
func (r *request) decode(message proto.Message) error {
	if r.Method == http.MethodGet {
		if body := bytes.TrimSpace(r.body); len(body) > 0 && string(body) != "{}" {
			return errors.New("this route takes its fields in the query, not in a body")
		}
		return r.fromQuery(message)
	}
	var err error
	switch encoding := r.Header.Get("Content-Encoding"); {
	case encoding != "" && encoding != "identity":
		err = fmt.Errorf("the Content-Encoding %.64q is not supported: send the body as it is", encoding)
	case r.isRawAppend():
		err = r.decodeRawAppend(message.(*api.AppendRequest))
	default:
		err = r.decodeJSON(message)
	}
	if err != nil {
		return err
	}
	return fillKey(message, r.Header.Values(keyHeader))
}

// decodeJSON refuses unknown fields: a misspelt condition must not be ignored.
func (r *request) decodeJSON(message proto.Message) error {
	if err := checkQuery(r.query, nil); err != nil {
		return err
	}
	body, err := io.ReadAll(input.Decode(bytes.NewReader(r.body)))
	if err == nil && r.URL.Path == appendPath {
		body, err = textToEvents(body)
	}
	if err != nil || len(bytes.TrimSpace(body)) == 0 {
		return err
	}
	if err := protojson.Unmarshal(body, message); err != nil {
		return errors.New(explainBase64(err.Error()))
	}
	if r.URL.Path == "/v1/update-group" && !givesField(body, "park_after") && !givesField(body, "parkAfter") {
		return errors.New(`give "park_after": 0 is never`) // Once it is decoded, none would pass for 0.
	}
	return checkFields(message, r.elements)
}

func givesField(body []byte, name string) bool {
	_, _, value := findField(body, name)
	return value != nil && string(value) != "null"
}

// checkFields holds a request to the limit on fields that it would meet over gRPC.
func checkFields(message proto.Message, elements int) error {
	const mostFieldsPerElement = 4 // An entry of a map is three.
	if elements < api.MaxRequestFields/mostFieldsPerElement {
		return nil
	}
	encoded, err := proto.Marshal(message)
	if err == nil && api.CheckFields(encoded, message, api.MaxRequestFields) != nil {
		return guard.ErrTooManyFields
	}
	return err
}

var timeoutUnits = map[byte]time.Duration{
	'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
}

// parseTimeout reads a timeout in gRPC's form, and cuts it to longestCall.
func parseTimeout(header string) (time.Duration, error) {
	last := len(header) - 1
	count, err := strconv.ParseUint(header[:last], 10, 63)
	unit := timeoutUnits[header[last]]
	if err != nil || unit == 0 {
		return 0, fmt.Errorf("invalid grpc-timeout %.64q: use a number and a unit, such as 5S or 500m", header)
	}
	if time.Duration(count) > longestCall/unit {
		return longestCall, nil
	}
	return time.Duration(count) * unit, nil
}
