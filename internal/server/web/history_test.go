package web

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/guard"
)

func TestAnAnswerNamesTheHistoryInWhichItsCallEnded(t *testing.T) {
	const later = "000001-00000000000000ff"
	var current *shardmap.Map
	gate := guard.New(true, guard.Limits{})
	gate.Map = func() *shardmap.Map { return current }
	recovered := &shardmap.Map{Histories: []shardmap.History{{ID: 0xff}}}
	for route, answer := range map[string]any{"/v1/read": new(api.ReadResponse), "/v1/watch": new(api.Event)} {
		h := Handler(Config{Guard: gate, Metrics: http.NotFoundHandler(), Service: scripted{handle: func(call grpc.ServerStream) error {
			current = recovered
			return call.SendMsg(answer)
		}}})
		for _, c := range []struct {
			node       *shardmap.Map
			sent, told string
			code       int
		}{
			{new(shardmap.Map), "", later, http.StatusOK},
			{recovered, later, "", http.StatusOK},
			{new(shardmap.Map), later, "", http.StatusServiceUnavailable},
			{recovered, "undefined", "", http.StatusBadRequest},
		} {
			current = c.node
			request, response := httptest.NewRequest("GET", route+"?stream=s", nil), httptest.NewRecorder()
			request.Header.Set(api.HistoryHeader, c.sent)
			h.ServeHTTP(response, request)
			if told := strings.Join(response.Result().Header.Values(api.HistoryHeader), ","); response.Code != c.code || told != c.told {
				t.Errorf("%s with %q: got %d and %q, want %d and %q: %s", route, c.sent, response.Code, told, c.code, c.told, response.Body)
			}
		}
	}
}
