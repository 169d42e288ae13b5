package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
)

// problems collects everything that is wrong with a file, so that its author
// can fix it in one go.
type problems []error

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func (p *problems) size(where string, s Size, limit int) {
	p.require(0 <= s.Min && s.Min <= s.Max && s.Max <= limit, "%s.size: need 0 <= min <= max <= %d", where, limit)
}

func (p *problems) share(where string, share float64) {
	p.require(0 <= share && share <= 1, "%s: a share is from 0 to 1", where)
}

// validate also fills in the events' defaults.
func (w *Workload) validate() error {
	var p problems
	p.require(w.Nodes > 0 && w.Shards > 0 && w.Machines > 0, "nodes, shards and machines must be positive")
	p.require(w.Duration > 0, "duration must be positive")
	p.require(w.NodeCores >= 0, "node_cores can't be negative")
	p.require(0 <= w.Zones && w.Zones <= w.Nodes, "zones is from 0 to the number of nodes")
	if l := w.Links; l != nil {
		p.require(l.Mbit >= 0 && l.Packets >= 0 && (l.Mbit > 0 || l.Packets > 0) == (l.Queue > 0), "links: give a positive mbit or packets, and a queue, or none of them")
		p.require(l.Mbit == 0 || l.Packets == 0, "links: give mbit or packets, not both")
		p.require(len(l.ZoneDelays) == 0 || len(l.ZoneDelays) == w.Zones, "links.zone_delays needs a duration for each of the %d zones", w.Zones)
	}

	p.require(w.Appends.Rate >= 0 && w.Discovery.Rate >= 0 && w.Replays.Rate >= 0, "a rate can't be negative")
	p.require(w.Appends.Zipf >= 0 && w.Discovery.Zipf >= 0 && w.Replays.Zipf >= 0, "a zipf can't be negative")
	p.require(w.Appends.Streams > 0 || w.Appends.Streams == 0 && w.Appends.Rate == 0 && w.Appends.InFlight == 0 && w.Replays.Rate == 0,
		"appends.streams must be positive")
	p.require(w.Appends.InFlight == 0 || w.Appends.InFlight > 0 && w.Appends.Rate == 0 && len(w.Registrations)+len(w.Events) == 0,
		"appends.in_flight must be positive, and goes with no rate, registrations or events")
	p.size("appends", w.Appends.Size, api.MaxBatchBytes)
	p.require(w.Replays.Rate == 0 || w.Replays.Limit > 0, "replays.limit must be positive")
	p.require(w.Executions == Executions{} || w.Executions.Rate >= 0 && w.Executions.Steps > 0, "executions: steps must be positive, and the rate can't be negative")
	p.size("executions", w.Executions.Size, api.MaxBatchBytes)
	p.require(w.Discovery.Rate == 0 || len(w.Discovery.Groups) > 0, "discovery.groups is empty")
	for _, name := range w.Discovery.Groups {
		p.require(w.GroupIndex(name) >= 0, "discovery.groups: no registrations are named %q", name)
	}
	for i := range w.Registrations {
		w.validateGroup(&p, i)
	}
	for i := range w.Watchers {
		w.validateWatchers(&p, i)
	}
	for i := range w.Events {
		w.validateEvent(&p, i)
	}
	return errors.Join(p...)
}

func (w *Workload) validateGroup(p *problems, i int) {
	g, where := w.Registrations[i], fmt.Sprintf("registrations[%d]", i)
	err := api.CheckName("group", g.Name)
	p.require(err == nil, "%s: %v", where, err)
	for j, other := range w.Registrations {
		p.require(i == j || !strings.HasPrefix(g.Name+"/", other.Name+"/"), "%s: the name %q overlaps with %q", where, g.Name, other.Name)
	}
	p.require(g.Live >= 0 && g.Zipf >= 0, "%s: live and zipf can't be negative", where)
	p.require(g.Services > 0, "%s: services must be positive", where)
	p.require(api.MinTTL <= g.TTL.D() && g.TTL.D() <= api.MaxTTL, "%s: ttl is from %v to %v", where, api.MinTTL, api.MaxTTL)
	p.require(0 < g.RenewEvery && g.RenewEvery < g.TTL, "%s: renew_every must be positive, and less than the ttl", where)
	p.size(where, g.Size, api.MaxInstanceBytes)
	p.share(where+".abandon", g.Abandon)
}

func (w *Workload) validateWatchers(p *problems, i int) {
	set, where := w.Watchers[i], fmt.Sprintf("watchers[%d]", i)
	p.require(set.Count >= 0 && set.Zipf >= 0, "%s: count and zipf can't be negative", where)
	p.share(where+".slow", set.Slow)
	switch set.Kind {
	case WatchService, WatchGroup:
		p.require(w.GroupIndex(set.Group) >= 0, "%s: no registrations are named %q", where, set.Group)
	case WatchStream:
		p.require(w.Appends.Streams > 0, "%s: there are no streams to watch", where)
	case WatchShard:
	default:
		p.require(false, "%s: kind %q: use service, group, stream or shard", where, set.Kind)
	}
}

func (w *Workload) validateEvent(p *problems, i int) {
	e := &w.Events[i]
	where := fmt.Sprintf("events[%d] (%s)", i, e.Do)
	needsNode, needsFor := !e.Do.OnClients(), true
	switch e.Do {
	case Kill:
		needsFor = false
		e.Disk = cmp.Or(e.Disk, DiskSame)
		disks := []Disk{DiskSame, DiskEmpty, DiskOld, DiskPowerCut, DiskCorrupt}
		p.require(slices.Contains(disks, e.Disk), "%s: disk is one of %v", where, disks)
	case Isolate:
		e.From = cmp.Or(e.From, FromAll)
		sides := []Side{FromAll, FromPeers, FromClients}
		p.require(slices.Contains(sides, e.From), "%s: from is one of %v", where, sides)
	case CutLink:
		p.require(e.Peer != "", "%s: peer is missing", where)
	case LosePackets:
		p.require(0 < e.Share && e.Share <= 1 && e.OverBytes >= 0, "%s: share is above 0 and at most 1, and over_bytes can't be negative", where)
	case SlowDisk:
		p.require(e.Delay > 0, "%s: delay is missing", where)
	case Throttle:
		p.share(where, e.Share)
		p.require(e.Period > 0, "%s: period is missing", where)
	case AddNode, Shift:
		needsNode, needsFor = false, false
	case RemoveNode:
		needsFor = false
	case CutWatchers, CutMachines, CutHolders:
		p.share(where, e.Share)
	case Burst:
		p.require(e.Factor > 0, "%s: factor must be positive", where)
	case Stop, Pause, FillDisk:
	default:
		p.require(false, "events[%d]: unknown action %q", i, e.Do)
		return
	}
	if e.Zone != nil {
		p.require(0 <= *e.Zone && *e.Zone < w.Zones, "%s: there is no zone %d", where, *e.Zone)
		p.require((needsNode && e.Node == "") || (e.Do == CutMachines && e.Share == 0), "%s: zone takes the place of node, or of the share of cut_machines", where)
	}
	p.require(!needsNode || e.Node != "" || e.Zone != nil, "%s: node is missing", where)
	p.require(!needsFor || e.For > 0, "%s: for is missing", where)
	for _, node := range []Node{e.Node, e.Peer} {
		index, ok := node.Index()
		p.require(!ok || index < w.NodesBy(e.At), "%s: there is no node %d", where, index)
	}
}

// NodesBy counts the nodes that have been started by this time.
func (w *Workload) NodesBy(at Duration) int {
	nodes := w.Nodes
	for _, e := range w.Events {
		if e.Do == AddNode && e.At <= at {
			nodes++
		}
	}
	return nodes
}
