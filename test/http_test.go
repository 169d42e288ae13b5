package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

func TestHTTP(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	fetch := func(node int, route, body string) (int, string) {
		t.Helper()
		method, path, _ := strings.Cut(route, " ")
		request, err := http.NewRequestWithContext(deadline(t), method, "http://"+c.Node(node).Addr+path, strings.NewReader(body))
		check(t, err)
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		check(t, err)
		return response.StatusCode, string(text)
	}
	expect := func(route, body string, wantCode int, want string) string {
		t.Helper()
		code, text := fetch(0, route, body)
		if code != wantCode || !strings.Contains(text, want) {
			t.Fatalf("%s answered %d %.300s, want %d and %q", route, code, text, wantCode, want)
		}
		return text
	}

	expect("POST /v1/append", `{"stream": "a/b", "events": ["aGk="], "if_last": ""}`, 200, "cursor")
	expect("POST /v1/append", `{"stream": "a/b", "events": ["aGk="], "if_last": ""}`, 400, "FAILED_PRECONDITION")
	expect("GET /v1/read?stream=a/b", "", 200, "aGk=")
	expect("POST /v1/append?stream=raw&if_last=", "paid", 200, "cursor")
	expect("POST /v1/append?stream=raw&if_last=", "paid", 400, "FAILED_PRECONDITION")
	expect("POST /v1/append", `{"stream": "raw", "text": ["packed", "sent"]}`, 200, "cursor")
	expect("GET /v1/read?stream=raw", "", 200, `"paid"`)
	c.expect("paid packed sent", "raw")
	expect("GET /v1/watch?stream=a/b&after=junk", "", 400, "bad cursor")
	for _, route := range []string{
		"GET /v1/watch?stream=a/b&cursor=x", "GET /v1/read?stream=a/b&cursor=x", "GET /v1/read?stream=a/b&after=%zz", "GET /v1/read?stream=a/b&after[x]=y",
		"GET /v1/read-last?stream=a/b&count=1&after=x", "GET /v1/discover?service=web&zone=a", "GET /v1/prometheus?service=web&zone=a",
		"GET /v1/load-cursor?name=a&stream=b", "GET /v1/status?shard=true",
	} {
		expect(route, "", 400, "INVALID_ARGUMENT")
	}
	expect("POST /v1/append?if_last=", `{"stream": "a/b", "events": ["aGk="]}`, 400, "INVALID_ARGUMENT")
	expect("GET /v1/read?stream=a/b&maxStalenessMs=0", "", 200, "aGk=")

	var lease struct{ Incarnation string }
	registered := expect("POST /v1/register", `{"registration":
		{"service": "web", "instance": "1", "endpoint": "192.0.2.1:80", "meta": {"rack-id": "7"}, "ttl_ms": 600000}}`, 200, "")
	check(t, json.Unmarshal([]byte(registered), &lease))
	name := fmt.Sprintf(`{"service": "web", "instance": "1", "incarnation": %q}`, lease.Incarnation)
	expect("POST /v1/renew", name, 200, "{}")
	expect("GET /v1/discover?prefix=&meta[rack-id]=7", "", 200, "192.0.2.1:80")
	expect("GET /v1/prometheus?service=web", "", 200, `"__meta_tideline_meta_rack_id":"7"`)
	expect("POST /v1/deregister", name, 200, "cursor")
	expect("POST /v1/renew", name, 404, "NOT_FOUND")
	expect("GET /v1/prometheus?service=web", "", 200, "[]")

	expect("GET /v1/status?shards=true", "", 200, "epochs")
	expect("GET /", "", 200, "<title>Tideline")
	expect("GET /page/main.js", "", 200, "import")
	expect("GET /healthz", "", 200, "ok")
	timed := regexp.MustCompile(`(?m)^tideline_commit_wait_seconds_count [1-9]`)
	eventually(t, "a node's metrics show a commit", func() bool {
		var all string
		for node := range c.Nodes() {
			_, text := fetch(node, "GET /metrics", "")
			all += text
		}
		return timed.MatchString(all)
	})
}
