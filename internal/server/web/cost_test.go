package web

import (
	"net/http"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/server/guard"
)

func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestNoShapeOfJSONCostsMoreThanAPlainTextOfItsSize(t *testing.T) {
	h := serve(t, nil, func(stream grpc.ServerStream) error { return stream.SendMsg(new(api.WriteResponse)) })
	const size = 2 << 20
	cost := func(query, body string) uint64 { return allocatedBy(func() { do(h, "POST /v1/append"+query, body) }) }
	listOf := func(element string) string {
		return "[" + strings.Repeat(element+",", size/(len(element)+1)) + element + "]"
	}
	plain := cost("", `{"stream": "s", "text": "`+strings.Repeat("x", size)+`"}`)
	for name, got := range map[string]uint64{
		"nested lists":   cost("", `{"stream": "s", "text": `+listOf(strings.Repeat("[", 50)+strings.Repeat("]", 50))+`}`),
		"nested objects": cost("", `{"stream": "s", "text": {"a": `+listOf(strings.Repeat(`{"":`, 50)+"0"+strings.Repeat("}", 50))+`}}`),
		"empty texts":    cost("", `{"stream": "s", "text": `+listOf(`""`)+`}`),
		"a raw event":    cost("?stream=s", `{"events": `+listOf(`""`)+`}`),
	} {
		if got > plain {
			t.Errorf("%s took %d MiB, and a plain text %d", name, got>>20, plain>>20)
		}
	}
}

func TestATokenWithoutAnyRightToACallIsRefusedBeforeItsBodyIsDecoded(t *testing.T) {
	gate := guard.New(false, guard.Limits{})
	h := Handler(Config{Service: api.UnimplementedTidelineServer{}, Guard: gate, Metrics: http.NotFoundHandler()})
	for _, c := range []struct {
		rights access.Rights
		want   int
	}{
		{access.Rights{Monitor: true}, http.StatusForbidden},
		{access.Rights{Read: []string{""}}, http.StatusForbidden},
		{access.Rights{Write: []string{"a/"}}, http.StatusBadRequest},
		{access.Rights{Admin: []string{"a/"}}, http.StatusBadRequest},
	} {
		for _, route := range []string{"POST /v1/append", "POST /v1/register", "POST /v1/put"} {
			if code, answer := do(h, route, "no JSON", "Authorization", "Bearer "+gate.Issue(c.rights)); code != c.want {
				t.Errorf("%s with %+v answered %d %s", route, c.rights, code, answer)
			}
		}
	}
}
