package metrics

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/latency"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/storage"
)

func TestAWriterCountsWhatItsShardsLack(t *testing.T) {
	open := []*api.SegmentStatus{{Replicas: []string{"a", "b", "c"}}}
	status := &api.NodeStatus{
		Address: "a", Overloaded: true,
		Members: []*api.MemberStatus{
			{Address: "a", Zone: "x", Voter: true}, {Address: "b", Zone: "y", Voter: true},
			{Address: "c", Zone: "z"}, {Address: "d", Zone: "x", Voter: true},
		},
		Shards: []*api.ShardStatus{
			{Segments: open, Serving: true, InSync: []string{"a", "b", "c"}},
			{Segments: open, Serving: true, InSync: []string{"a", "b"}},
			{Segments: []*api.SegmentStatus{{Replicas: []string{"a", "b", "d"}}}, Serving: true, InSync: []string{"a", "b", "d"}},
			{Segments: open, Moving: true},
			{Segments: []*api.SegmentStatus{{Replicas: []string{"b", "a"}}}, Moving: true},
		},
	}
	page := httptest.NewRecorder()
	Handler(Source{
		SocketThreads: func() int { return 2 },
		Status:        func(context.Context) (*api.NodeStatus, error) { return status, nil },
		Measures: func(context.Context) (*node.Measures, error) {
			return &node.Measures{Latency: new(latency.Histograms)}, nil
		},
		Disk:      func() storage.Stats { return storage.Stats{} },
		LimitHits: func() map[string]uint64 { return nil },
	}).ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/metrics", nil))

	for _, want := range []string{
		"shards_serving 3", "shards_moving 1", "shards_short_of_replicas 1", "shards_short_of_zones 1",
		"voters 3", "voters_short_of_zones 1", "overloaded 1",
	} {
		if !strings.Contains(page.Body.String(), "\ntideline_"+want+"\n") {
			t.Errorf("the metrics lack tideline_%s", want)
		}
	}
}
