package web

import (
	"context"
	"net/http"
	"strconv"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/guard"
)

func TestTargetsWarnThatExpiryIsHeld(t *testing.T) {
	for _, held := range []bool{false, true} {
		listing := &api.DiscoverResponse{ExpiryHeld: held, Instances: []*api.Registration{{Endpoint: "web-1:80"}}}
		if got := targetsOf(listing)[0].Labels["__meta_tideline_expiry_held"]; got != strconv.FormatBool(held) {
			t.Errorf("with expiry_held %v, the label is %q", held, got)
		}
	}
}

// A slowRegistry answers as stale as it is allowed to, and takes so long.
type slowRegistry struct {
	api.UnimplementedTidelineServer
	tookMs uint64
}

func (s slowRegistry) Discover(_ context.Context, r *api.DiscoverRequest) (*api.DiscoverResponse, error) {
	return &api.DiscoverResponse{StalenessMs: uint64(r.MaxStalenessMs) + s.tookMs}, nil
}

func TestPrometheusIsSentNoListThatIsOverTenSecondsStale(t *testing.T) {
	for tookMs, want := range map[uint64]int{5000: http.StatusOK, 5001: http.StatusServiceUnavailable} {
		h := Handler(Config{Service: slowRegistry{tookMs: tookMs}, Guard: guard.New(true, guard.Limits{}), Metrics: http.NotFoundHandler()})
		if code, answer := do(h, "GET /v1/prometheus?service=s&max_staleness_ms=3600000", ""); code != want {
			t.Errorf("a look-up of %d ms was answered %d %s", tookMs, code, answer)
		}
	}
}
