package web

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/server/calls"
	"github.com/harborline/tideline/internal/server/guard"
)

// A scripted service has a function answer its calls.
type scripted struct {
	api.UnimplementedTidelineServer
	handle func(grpc.ServerStream) error
}

type scriptedCall struct {
	grpc.ServerStream
	request proto.Message
	send    func(any) error
}

func (c scriptedCall) SendMsg(answer any) error { return c.send(answer) }

func (c scriptedCall) RecvMsg(request any) error {
	proto.Merge(request.(proto.Message), c.request)
	return nil
}

func script[Answer any](s scripted, request proto.Message) (*Answer, error) {
	answer := new(Answer)
	err := s.handle(scriptedCall{request: request, send: func(a any) error { answer = a.(*Answer); return nil }})
	return answer, err
}

func (s scripted) Append(_ context.Context, r *api.AppendRequest) (*api.WriteResponse, error) {
	return script[api.WriteResponse](s, r)
}

func (s scripted) Read(_ context.Context, r *api.ReadRequest) (*api.ReadResponse, error) {
	return script[api.ReadResponse](s, r)
}

func (s scripted) ReadLast(_ context.Context, r *api.ReadLastRequest) (*api.ReadResponse, error) {
	return script[api.ReadResponse](s, r)
}

func (s scripted) Discover(_ context.Context, r *api.DiscoverRequest) (*api.DiscoverResponse, error) {
	return script[api.DiscoverResponse](s, r)
}

func (s scripted) Watch(r *api.WatchRequest, stream api.Tideline_WatchServer) error {
	return s.handle(scriptedCall{request: r, send: func(e any) error { return stream.Send(e.(*api.Event)) }})
}

// serve returns the handler in front of a service that answers calls with handle.
func serve(t *testing.T, node *api.NodeStatus, handle func(grpc.ServerStream) error) http.Handler {
	t.Helper()
	return Handler(Config{
		Service: scripted{handle: handle}, Guard: guard.New(true, guard.Limits{Bytes: 512 << 20}), Metrics: http.NotFoundHandler(),
		Status: func(context.Context) (*api.NodeStatus, error) {
			if node == nil {
				return nil, errors.New("stuck")
			}
			return node, nil
		},
	})
}

// do makes a request like "GET /path", with headers as names and values.
func do(h http.Handler, route, body string, headers ...string) (int, string) {
	method, url, _ := strings.Cut(route, " ")
	request, response := httptest.NewRequest(method, url, strings.NewReader(body)), httptest.NewRecorder()
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	h.ServeHTTP(response, request)
	text, _ := io.ReadAll(response.Body)
	return response.Code, string(text)
}

func TestEveryRouteChecksTheCredential(t *testing.T) {
	gate := guard.New(false, guard.Limits{})
	gate.Update(1, access.Tokens{})
	h := Handler(Config{Service: api.UnimplementedTidelineServer{}, Guard: gate, Metrics: http.NotFoundHandler()})
	admin, powerless := gate.Issue(access.All()), gate.Issue(access.Rights{})
	// These are spelt out, so that the table can't rename one.
	methods := map[string]string{
		"POST /v1/append": "Append", "GET /v1/read": "Read", "GET /v1/read-last": "ReadLast", "GET /v1/watch": "Watch",
		"POST /v1/register": "Register", "POST /v1/renew": "Renew", "POST /v1/renew-many": "RenewMany", "POST /v1/update": "Update",
		"POST /v1/deregister": "Deregister", "GET /v1/discover": "Discover", "GET /v1/prometheus": "Discover",
		"POST /v1/save-cursor": "SaveCursor", "GET /v1/load-cursor": "LoadCursor", "GET /v1/status": "Status",
		"POST /v1/raise-fence": "RaiseFence", "POST /v1/remove-fence": "RemoveFence", "GET /v1/fences": "ListFences", "GET /v1/mark": "Mark",
	}
	for _, kind := range calls.All {
		if kind.Route != "" && methods[kind.Route] == "" {
			methods[kind.Route] = path.Base(kind.Method)
		}
	}
	reached := map[string]bool{}
	for route, method := range methods {
		reached[method] = true
		wants := map[string]string{"": "UNAUTHENTICATED", "wrong": "UNAUTHENTICATED", powerless: "PERMISSION_DENIED", admin: "method " + method + " not"}
		if method == "Mark" {
			wants[powerless] = wants[admin]
		}
		for token, want := range wants {
			code, body := do(h, route, map[string]string{"RenewMany": `{"leases": [{}]}`}[method], "Authorization", "Bearer "+token)
			if !strings.Contains(body, want) || (code == http.StatusUnauthorized) != (want == "UNAUTHENTICATED") {
				t.Errorf("%s answered %d %s, want %q", route, code, body, want)
			}
		}
	}
	for _, method := range api.Tideline_ServiceDesc.Methods {
		if !reached[method.MethodName] {
			t.Errorf("%s has no route: add it to calls/table.go", method.MethodName)
		}
	}
	for _, stream := range api.Tideline_ServiceDesc.Streams {
		if calls.Of("/"+api.Tideline_ServiceDesc.ServiceName+"/"+stream.StreamName).Method == "" {
			t.Errorf("%s has no row: add it to calls/table.go", stream.StreamName)
		}
	}
}

func TestFailures(t *testing.T) {
	h := serve(t, nil, func(grpc.ServerStream) error {
		return &calls.GapError{Status: status.New(codes.OutOfRange, "trimmed"), Resume: "later"}
	})
	for _, c := range []struct {
		route, body string
		headers     []string
		code        int
		want        string
	}{
		{"GET /v1/read?stream=a", "", nil, 400, `"resume":"later"`},
		{"POST /v1/append", `{"stream": "a", "if_lats": ""}`, nil, 400, "if_lats"},
		{"POST /v1/append", `{"stream": "` + strings.Repeat("a", maxBodyBytes) + `"}`, nil, 400, "too large"},
		{"POST /v1/append", "{}", []string{"Sec-Fetch-Site", "cross-site"}, 403, "cross-origin"},
		{"POST /v1/renewal", "{}", nil, 404, "UNIMPLEMENTED"},
		{"GET /v1/watch?shard=x", "", nil, 400, "INVALID_ARGUMENT"},
		{"GET /v1/prometheus?prefix=&allow_partial=true", "", nil, 400, "partial"},
		{"GET /v1/discover?service=a&meta[tags[0]]=x", "", nil, 400, "takes no field"},
		{"GET /v1/prometheus?service=a&meta[a%0Ab]=x", "", nil, 400, "takes no field"},
		{"GET /v1/discover?service=a&meta[a.b]c]=x", "", nil, 400, "trimmed"},
		{"GET /v1/watch?stream=a", `{"after": "cursor"}`, nil, 400, "not in a body"},
		{"GET /v1/read?stream=a", `{"after": "cursor"}`, nil, 400, "not in a body"},
		{"GET /v1/read?stream=a", "{}\n", nil, 400, "trimmed"},
		{"GET /debug/pprof/", "", nil, 404, ""},
	} {
		if code, body := do(h, c.route, c.body, c.headers...); code != c.code || !strings.Contains(body, c.want) {
			t.Errorf("%s answered %d %.200s, want %d and %q", c.route, code, body, c.code, c.want)
		}
	}
}

func TestWatchResumesFromLastEventID(t *testing.T) {
	h := serve(t, nil, func(stream grpc.ServerStream) error {
		var request api.WatchRequest
		if err := errors.Join(stream.RecvMsg(&request), stream.SendMsg(&api.Event{Cursor: request.After + "+1"})); err != nil {
			return err
		}
		return status.Error(codes.Unavailable, "stopping")
	})
	_, body := do(h, "GET /v1/watch?stream=a&after=old", "", "Last-Event-ID", "new")
	const end = "}\n\nevent: failure\ndata: {\"code\":\"UNAVAILABLE\",\"message\":\"stopping\"}\n\n"
	if !strings.HasPrefix(body, "id: new+1\ndata: {") || !strings.HasSuffix(body, end) {
		t.Errorf("the watch was:\n%s", body)
	}
}

func TestAStoppingNodeLetsAnEventSourceReconnect(t *testing.T) {
	for _, c := range []struct {
		accept string
		err    codes.Code
		code   int
	}{
		{"text/event-stream", codes.Unavailable, 200},
		{"text/event-stream", codes.InvalidArgument, 400},
		{"*/*", codes.Unavailable, 503},
	} {
		h := serve(t, nil, func(grpc.ServerStream) error { return status.Error(c.err, "no") })
		if code, body := do(h, "GET /v1/watch?stream=a", "", "Accept", c.accept); code != c.code || strings.HasPrefix(body, "event: failure\n") != (code == 200) {
			t.Errorf("%+v gave %d %s", c, code, body)
		}
	}
}

func TestATimesZoneNeedsNoEscapingInAQuery(t *testing.T) {
	var request api.ReadRequest
	h := serve(t, nil, func(stream grpc.ServerStream) error {
		return errors.Join(stream.RecvMsg(&request), stream.SendMsg(&api.ReadResponse{}))
	})
	do(h, "GET /v1/read?stream=a&since=2027-01-08T10:00:00.5+01:00&until=2h+ago", "")
	if request.Since != "2027-01-08T10:00:00.5+01:00" || request.Until != "2h ago" {
		t.Errorf("the read was from %q until %q", request.Since, request.Until)
	}
}

func TestOnlyANodeThatServesWithoutALeaderStaysBehindTheBalancer(t *testing.T) {
	serving := []*api.ShardStatus{{}, {Serving: true}}
	for name, c := range map[string]struct {
		node *api.NodeStatus
		want int
	}{
		"ready":      {&api.NodeStatus{Ready: true}, 200},
		"leaderless": {&api.NodeStatus{Shards: serving}, 200},
		"cut-off":    {&api.NodeStatus{Shards: serving[:1]}, 503},
		"rejoining":  {&api.NodeStatus{Shards: serving, Leader: "a:1"}, 503},
	} {
		if got, _ := do(serve(t, c.node, nil), "GET /readyz?serving", ""); got != c.want {
			t.Errorf("a %s node answered %d, want %d", name, got, c.want)
		}
	}
}

func TestANodeThatLacksHistoryTakesTrafficButIsNotReady(t *testing.T) {
	serving := []*api.ShardStatus{{Serving: true}}
	for name, c := range map[string]struct {
		node                          *api.NodeStatus
		readyz, withServing, servingz int
	}{
		"complete":               {&api.NodeStatus{Ready: true}, 200, 200, 200},
		"copying":                {&api.NodeStatus{Ready: true, Incomplete: "copying"}, 503, 503, 200},
		"leaderless":             {&api.NodeStatus{Shards: serving}, 503, 200, 200},
		"leaderless and copying": {&api.NodeStatus{Shards: serving, Incomplete: "copying"}, 503, 503, 200},
		"cut-off":                {&api.NodeStatus{}, 503, 503, 503},
	} {
		for path, want := range map[string]int{"/readyz": c.readyz, "/readyz?serving": c.withServing, "/servingz": c.servingz} {
			if got, _ := do(serve(t, c.node, nil), "GET "+path, ""); got != want {
				t.Errorf("a %s node answered %s with %d, want %d", name, path, got, want)
			}
		}
	}
}

func TestHealthChecks(t *testing.T) {
	for name, c := range map[string]struct {
		node            *api.NodeStatus
		healthz, readyz int
	}{
		"ready":   {&api.NodeStatus{Ready: true}, 200, 200},
		"waiting": {&api.NodeStatus{}, 200, 503},
		"stuck":   {nil, 503, 503},
	} {
		h := serve(t, c.node, nil)
		healthz, _ := do(h, "GET /healthz", "")
		readyz, _ := do(h, "GET /readyz", "")
		if healthz != c.healthz || readyz != c.readyz {
			t.Errorf("a %s node answered %d and %d, want %d and %d", name, healthz, readyz, c.healthz, c.readyz)
		}
	}
}

func TestKeysThatShareAPrometheusLabelAlwaysGiveItTheSameValue(t *testing.T) {
	in := &api.Registration{Meta: map[string]string{"a-b": "first", "a.b": "", "c.d": "", "c_d": "exact", "c~d": ""}}
	for range 100 {
		if labels := labelsOf(in, false); labels["__meta_tideline_meta_a_b"] != "first" || labels["__meta_tideline_meta_c_d"] != "exact" {
			t.Fatal(labels)
		}
	}
}

func TestAnEventSourceMayReconnectToANodeThatCannotCheckTokensYet(t *testing.T) {
	h := Handler(Config{Service: api.UnimplementedTidelineServer{}, Guard: guard.New(false, guard.Limits{}), Metrics: http.NotFoundHandler()})
	for _, c := range []struct {
		route, accept string
		want          int
	}{
		{"GET /v1/watch?stream=s", eventStreamType, http.StatusOK},
		{"GET /v1/watch?stream=s", "*/*", http.StatusServiceUnavailable},
		{"POST /v1/append?stream=s", eventStreamType, http.StatusServiceUnavailable},
	} {
		code, answer := do(h, c.route, "", "Authorization", "Bearer any", "Accept", c.accept)
		if code != c.want || !strings.Contains(answer, "UNAVAILABLE") || strings.HasPrefix(answer, "event: failure\n") != (code == http.StatusOK) {
			t.Errorf("%s that accepts %s answered %d %s", c.route, c.accept, code, answer)
		}
	}
}
