// Package workload reads the files that describe a benchmark: the cluster, the
// traffic and what goes wrong meanwhile. workloads/README.md explains each field.
//
// Parse rejects whatever the bench could not run, so the other bench packages
// take a Workload on trust.
package workload

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/input"
	"github.com/harborline/tideline/internal/input/jsonfile"
)

// A Workload is one file.
type Workload struct {
	Name  string  `json:"name"`
	About string  `json:"about,omitempty"`
	Seed  *uint64 `json:"seed,omitempty"`

	Nodes  int `json:"nodes"`
	Shards int `json:"shards"`
	// Zones is how many the nodes, and the machines, are dealt round. 0 is none.
	Zones     int      `json:"zones,omitempty"`
	Retention Duration `json:"retention,omitempty"` // 0 leaves it to the nodes.
	// NodeCores makes nodes as small as real ones, and keeps the bench off their cores. It is off
	// because it needs Linux and cores to spare: set it to see what small machines carry. The gain
	// wasn't measured (journal/reviews/findings.md, "The bench could not make nodes small").
	NodeCores int `json:"node_cores,omitempty"` // 0 lets all processes share all cores.
	// SharedCores gives all the nodes the same NodeCores, so that a small machine can overload them.
	SharedCores bool `json:"shared_cores,omitempty"`
	// Links limits the rate of each node's network. Without it, they have the loopback device's.
	Links *Links `json:"links,omitempty"`

	Warmup   Duration `json:"warmup"`
	Duration Duration `json:"duration"`
	Machines int      `json:"machines"`

	Appends       Appends    `json:"appends"`
	Registrations []Group    `json:"registrations,omitempty"`
	Discovery     Discovery  `json:"discovery"`
	Replays       Replays    `json:"replays"`
	Executions    Executions `json:"executions,omitzero"`
	Watchers      []Watchers `json:"watchers,omitempty"`
	Events        []Event    `json:"events,omitempty"`
}

// Links describes every node's link. Mbit is for each direction.
type Links struct {
	Mbit float64 `json:"mbit,omitempty"` // 0 is no limit.
	// Packets is how many each node may receive in a second, as on small virtual machines. 0 is no limit.
	Packets float64 `json:"packets,omitempty"`
	// Queue is how long a packet may wait for the link before it is dropped.
	Queue Duration `json:"queue,omitempty"`
	// CongestionControl is TCP's, such as "reno". By default it is the system's.
	CongestionControl string `json:"congestion_control,omitempty"`
	// ZoneDelays has the time that a packet takes to enter or leave each zone.
	ZoneDelays []Duration `json:"zone_delays,omitempty"`
}

// Appends is the event traffic.
type Appends struct {
	Rate    float64 `json:"rate"`
	Streams int     `json:"streams"`
	Zipf    float64 `json:"zipf"`
	Size    Size    `json:"size"`
	// InFlight, in place of Rate, is how many each machine keeps unanswered. That finds the capacity.
	InFlight int `json:"in_flight,omitempty"`
	// ShedAfter is the Go clients' AppendOptions.ShedAfter.
	ShedAfter Duration `json:"shed_after,omitempty"`
}

// A Group is a set of like registrations.
type Group struct {
	Name       string   `json:"name"`
	Live       int      `json:"live"`
	Services   int      `json:"services"`
	Zipf       float64  `json:"zipf"`
	Size       Size     `json:"size"`
	TTL        Duration `json:"ttl"`
	RenewEvery Duration `json:"renew_every"`
	Lifetime   Duration `json:"lifetime,omitempty"` // 0 is for ever.
	Abandon    float64  `json:"abandon,omitempty"`
}

// Discovery is the look-up traffic.
type Discovery struct {
	Rate   float64  `json:"rate"`
	Groups []string `json:"groups,omitempty"`
	Zipf   float64  `json:"zipf"`
}

// Replays are reads of a stream's latest events.
type Replays struct {
	Rate  float64 `json:"rate"`
	Limit int     `json:"limit"`
	Zipf  float64 `json:"zipf"`
}

// Executions are workflows. Each begins a stream of its own, makes Steps conditional appends, and then replays it.
type Executions struct {
	Rate  float64 `json:"rate"`
	Steps int     `json:"steps"`
	// Every is the pause after each step.
	Every Duration `json:"every,omitempty"`
	Size  Size     `json:"size"`
}

// Watchers is a set of like watchers.
type Watchers struct {
	Kind  WatchKind `json:"kind"`
	Group string    `json:"group,omitempty"`
	Count int       `json:"count"`
	Zipf  float64   `json:"zipf,omitempty"`
	Slow  float64   `json:"slow,omitempty"`
}

// WatchKind says what a watcher follows.
type WatchKind string

// The kinds of watcher.
const (
	WatchService WatchKind = "service"
	WatchGroup   WatchKind = "group"
	WatchStream  WatchKind = "stream"
	WatchShard   WatchKind = "shard"
)

// A Size is a log-uniform range of bytes, both ends included.
type Size struct {
	Min int `json:"min"`
	Max int `json:"max"`
}

// A Duration is a time.Duration that JSON spells as "1.5s".
type Duration time.Duration

// D returns d as a time.Duration.
func (d Duration) D() time.Duration { return time.Duration(d) }

func (d Duration) String() string { return d.D().String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := input.Duration(string(text))
	if err != nil {
		return fmt.Errorf("duration %q: %w", text, err)
	}
	*d = Duration(parsed)
	return nil
}

// Load parses the file at path.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	w.Name = cmp.Or(w.Name, strings.TrimSuffix(filepath.Base(path), ".json"))
	return w, nil
}

// Parse decodes and validates a workload.
func Parse(data []byte) (*Workload, error) {
	w := &Workload{Nodes: 3, Shards: 256, Machines: 1}
	if err := jsonfile.Decode(data, w); err != nil {
		return nil, err
	}
	if err := w.validate(); err != nil {
		return nil, err
	}
	return w, nil
}

// RenewalRate returns the renewals a second, once all leases are registered.
func (w *Workload) RenewalRate() (rate float64) {
	for _, group := range w.Registrations {
		rate += float64(group.Live) / group.RenewEvery.D().Seconds()
	}
	return rate
}

// Scaled returns a copy with the rates, links, registrations, watchers and machines
// multiplied by factor. A count that was not zero stays at least one.
func (w *Workload) Scaled(factor float64) *Workload {
	count := func(n int) int { return max(min(n, 1), int(math.Round(float64(n)*factor))) }
	s := *w
	s.Machines = count(w.Machines)
	if w.Links != nil {
		s.Links = new(*w.Links)
		s.Links.Mbit *= factor
		s.Links.Packets *= factor
	}
	s.Appends.Rate *= factor
	s.Discovery.Rate *= factor
	s.Replays.Rate *= factor
	s.Executions.Rate *= factor
	s.Registrations = slices.Clone(w.Registrations)
	for i := range s.Registrations {
		s.Registrations[i].Live = count(s.Registrations[i].Live)
	}
	s.Watchers = slices.Clone(w.Watchers)
	for i := range s.Watchers {
		s.Watchers[i].Count = count(s.Watchers[i].Count)
	}
	return &s
}

// GroupIndex returns the place in Registrations of the named group, or -1.
func (w *Workload) GroupIndex(name string) int {
	return slices.IndexFunc(w.Registrations, func(g Group) bool { return g.Name == name })
}

// ZoneOf returns the zone of the node or the machine with this index. Without zones it is 0.
func (w *Workload) ZoneOf(index int) int { return index % max(w.Zones, 1) }
