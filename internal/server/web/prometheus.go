package web

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/calls"
)

// discoveryTimeout is well within Prometheus's default of a minute between refreshes.
const discoveryTimeout = 10 * time.Second

// A list for Prometheus can't say how stale it is, so none is sent that is over stalestTargetsMs.
// A request may allow half of that, which leaves the rest for the look-up.
const stalestTargetsMs = 10_000

var notInLabelNames = regexp.MustCompile(`[^a-zA-Z0-9_]`)

type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// servePrometheus serves Discover in the form of Prometheus's http_sd_configs.
//
// Prometheus keeps its last list after an error, but stops scraping whatever an
// answer leaves out. So if a shard can't be reached, this fails.
func (rs *routes) servePrometheus(w http.ResponseWriter, r *request) error {
	request := new(api.DiscoverRequest)
	if err := r.decode(request); err != nil {
		return invalid(err)
	}
	if request.AllowPartial {
		return invalid(errors.New("a list for Prometheus can't say that it is partial: leave out allow_partial"))
	}
	if request.Since != "" {
		return invalid(errors.New("a list for Prometheus must be whole: leave out since"))
	}
	request.MaxStalenessMs = min(request.MaxStalenessMs, stalestTargetsMs/2)
	ctx, cancel := context.WithTimeout(r.ctx, discoveryTimeout)
	defer cancel()
	var targets json.RawMessage
	var stalenessMs uint64
	err := r.pass.Call(ctx, rs.service, calls.Of(api.Tideline_Discover_FullMethodName), request, func(answer any) {
		listing := answer.(*api.DiscoverResponse)
		targets, _ = json.Marshal(targetsOf(listing)) // Strings always encode.
		stalenessMs = listing.StalenessMs
	})
	if err == nil && stalenessMs > stalestTargetsMs {
		return status.Errorf(codes.Unavailable, "the list may be %d ms stale, which is too much for Prometheus: try again", stalenessMs)
	}
	if err == nil {
		writeJSON(w, http.StatusOK, targets)
	}
	return err
}

func targetsOf(listing *api.DiscoverResponse) []targetGroup {
	groups := []targetGroup{}
	for _, in := range listing.Instances {
		if in.Endpoint != "" {
			groups = append(groups, targetGroup{[]string{in.Endpoint}, labelsOf(in, listing.ExpiryHeld)})
		}
	}
	return groups
}

func labelsOf(in *api.Registration, expiryHeld bool) map[string]string {
	const prefix = "__meta_tideline_"
	labels := map[string]string{
		prefix + "service":     in.Service,
		prefix + "instance":    in.Instance,
		prefix + "draining":    strconv.FormatBool(in.Draining),
		prefix + "unheard":     strconv.FormatBool(in.Unheard),
		prefix + "expiry_held": strconv.FormatBool(expiryHeld),
	}
	// Of keys that share a label, the one that is spelt like it has it, or else the first.
	for _, key := range slices.Sorted(maps.Keys(in.Meta)) {
		name := notInLabelNames.ReplaceAllString(key, "_")
		if _, taken := labels[prefix+"meta_"+name]; !taken || name == key {
			labels[prefix+"meta_"+name] = in.Meta[key]
		}
	}
	return labels
}
