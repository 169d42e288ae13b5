package web

import (
	"context"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/tideline/api"
)

// discoveryTimeout is well within Prometheus's default of a minute between refreshes.
const discoveryTimeout = 10 * time.Second

var notInLabelNames = regexp.MustCompile(`[^a-zA-Z0-9_]`)

// prometheusTargets serves Discover in the form of Prometheus's http_sd_configs.
//
// Prometheus keeps its last list after an error, but stops scraping whatever an
// answer leaves out. So if a shard can't be reached, this fails.
type prometheusTargets struct{ service api.TidelineClient }

type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

func (h prometheusTargets) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	request := new(api.DiscoverRequest)
	if err := fromQuery(r, request); err != nil {
		badRequest(err.Error()).write(w)
		return
	}
	if request.AllowPartial {
		badRequest("Prometheus can't be told that a list is partial: leave out allow_partial").write(w)
		return
	}
	ctx, cancel := context.WithTimeout(asCaller(r), discoveryTimeout)
	defer cancel()
	listing, err := h.service.Discover(ctx, request)
	if err != nil {
		failureOf(err).write(w)
		return
	}
	groups := []targetGroup{}
	for _, in := range listing.Instances {
		if in.Endpoint != "" {
			groups = append(groups, targetGroup{[]string{in.Endpoint}, labelsOf(in)})
		}
	}
	writeJSON(w, http.StatusOK, groups)
}

func labelsOf(in *api.Registration) map[string]string {
	const prefix = "__meta_tideline_"
	labels := map[string]string{
		prefix + "service":  in.Service,
		prefix + "instance": in.Instance,
		prefix + "draining": strconv.FormatBool(in.Draining),
		prefix + "unheard":  strconv.FormatBool(in.Unheard),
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
