package web

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/guard"
)

// serve returns the handler in front of a service that answers every call with handle.
func serve(t *testing.T, node *api.NodeStatus, handle func(grpc.ServerStream) error) http.Handler {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return handle(stream) }))
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return Handler(Config{
		Service: api.NewTidelineClient(conn), Guard: guard.New(true, guard.Limits{Bytes: 512 << 20}), Metrics: http.NotFoundHandler(),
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

func TestEveryRoutePassesTheCredentialOn(t *testing.T) {
	h := serve(t, nil, func(stream grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(stream)
		return status.Errorf(codes.Unauthenticated, "%s %v", method, metadata.ValueFromIncomingContext(stream.Context(), "authorization"))
	})
	reached := map[string]bool{}
	for route, method := range map[string]string{
		"POST /v1/append": "Append", "GET /v1/read": "Read", "GET /v1/read-last": "ReadLast", "GET /v1/watch": "Watch",
		"POST /v1/register": "Register", "POST /v1/renew": "Renew", "POST /v1/renew-many": "RenewMany", "POST /v1/update": "Update",
		"POST /v1/deregister": "Deregister", "GET /v1/discover": "Discover", "GET /v1/prometheus": "Discover",
		"POST /v1/save-cursor": "SaveCursor", "GET /v1/load-cursor": "LoadCursor", "GET /v1/status": "Status",
		"POST /v1/raise-fence": "RaiseFence", "POST /v1/remove-fence": "RemoveFence", "GET /v1/fences": "ListFences", "GET /v1/mark": "Mark",
	} {
		reached[method] = true
		code, body := do(h, route, "", "Authorization", "Bearer secret")
		if code != http.StatusUnauthorized || !strings.Contains(body, "UNAUTHENTICATED") || !strings.Contains(body, "/"+method+" [Bearer secret]") {
			t.Errorf("%s answered %d %s", route, code, body)
		}
	}
	for _, method := range api.Tideline_ServiceDesc.Methods {
		if !reached[method.MethodName] {
			t.Errorf("%s has no route here: add it to api/http.yaml", method.MethodName)
		}
	}
}

func TestFailures(t *testing.T) {
	h := serve(t, nil, func(stream grpc.ServerStream) error {
		stream.SetTrailer(metadata.Pairs(api.ResumeTrailer, "later"))
		return status.Error(codes.OutOfRange, "trimmed")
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
		if labels := labelsOf(in); labels["__meta_tideline_meta_a_b"] != "first" || labels["__meta_tideline_meta_c_d"] != "exact" {
			t.Fatal(labels)
		}
	}
}
