package check

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// reads checks P4: an answer is the true state at the position it states, and
// that position is no staler than it says. That a minority takes no writes
// follows from P1's two synced copies, and for renewals from P5.
type reads struct{ *ledger }

// fresh checks that next covers all that any node treated as committed before asOf.
func (c *reads) fresh(shard record.ShardID, next uint64, asOf time.Duration) {
	if record.Offset(next) >= c.next(shard) {
		return
	}
	if later := c.from(shard, record.Offset(next)); len(later) > 0 && later[0].known < asOf {
		c.failf("P4", "an answer claims to be current as of %v, but lacks %v, committed by %v", asOf, later[0], later[0].known)
	}
}

// knowable checks that a node claims nothing about the time since it last heard
// from a peer. Such a claim may happen to be true, but only by luck.
func (c *reads) knowable(asOf, confirmed time.Duration) {
	if asOf > confirmed {
		c.failf("P4", "an answer claims to be current as of %v, but no peer has confirmed anything since %v", asOf, confirmed)
	}
}

func (c *reads) lookup(shard record.ShardID, l *api.Lookup, r *api.Response, asOf time.Duration) {
	if r.Code != api.Code_OK {
		return
	}
	c.commit(shard, record.Offset(r.Next))
	c.fresh(shard, r.Next, asOf)
	if l.Command.GetOperation() == api.OpListStreams {
		c.streams(shard, l, r)
	}
	if l.Filter.Kind == api.Filter_FENCES || l.Command != nil {
		return // See fenced.go. A new machine needs a checker of its own.
	}
	if l.Filter.Kind == api.Filter_STATE_PREFIX {
		c.values("P4", shard, l.Filter, r)
		return
	}
	if l.Filter.Kind != api.Filter_CURSOR {
		c.listing(shard, l, r)
		return
	}
	var want []byte
	for _, e := range c.shards[shard].keyed {
		if uint64(e.Offset) < r.Next && e.matches(l.Filter) {
			want = e.Record.Data()
		}
	}
	if !bytes.Equal(r.Cursor, want) {
		c.failf("P4", "cursor %q was read as %q at offset %d, where it is %q", l.Filter.Name, r.Cursor, r.Next, want)
	}
}

// Listed checks a look-up of the registry as its client has put it together from its pages.
func (c *Checker) Listed(shard record.ShardID, l *api.Lookup, r *api.Response) {
	if kind := l.Filter.GetKind(); !c.Waived() && l.Command == nil && (kind == api.Filter_SERVICE || kind == api.Filter_PREFIX) {
		c.reads.listing(shard, l, r)
	}
}

func (c *reads) listing(shard record.ShardID, l *api.Lookup, r *api.Response) {
	if r.OnlyChanges {
		c.exact("P4", shard, l.Filter, *l.Since, r.Next, 0, r.Entries)
	} else {
		c.snapshot("P4", shard, selection{l.Filter, l.IncludeUnheard, l.Subset}, r)
	}
}

// values checks that r has exactly the values that there were at r.Next.
func (c *reads) values(promise string, shard record.ShardID, f *api.Filter, r *api.Response) {
	type value struct {
		data     string
		revision uint64
	}
	want, got := map[string]value{}, map[string]value{}
	for _, e := range c.shards[shard].keyed {
		if uint64(e.Offset) < r.Next && e.matches(f) {
			want[string(e.Record.Name())] = value{string(e.Record.Data()), uint64(e.Offset) + 1}
		}
	}
	maps.DeleteFunc(want, func(_ string, v value) bool { return v.data == "" })
	var list api.Values
	if err := list.UnmarshalVT(slices.Concat(r.Snapshot...)); err != nil {
		c.failf(promise, "the values are garbled: %v", err)
	}
	for _, v := range list.Values {
		got[v.Key] = value{string(v.Value), v.Revision}
	}
	if !maps.Equal(got, want) {
		c.failf(promise, "the values under %q at %d/%d are %v, not %v", f.Name, shard, r.Next, got, want)
	}
}

// listed is what is compared of a live instance.
type listed struct {
	incarnation uint64
	endpoint    string
	standing    api.Standing
}

// A selection is the instances that a request wants.
type selection struct {
	filter         *api.Filter
	includeUnheard bool
	subset         *api.Arc
}

// snapshot checks that r lists exactly the selected instances that were live at r.Next.
func (c *reads) snapshot(promise string, shard record.ShardID, selected selection, r *api.Response) {
	f := selected.filter
	c.requireKnown(shard, record.Offset(r.Next))
	want, got := map[instanceName]listed{}, map[instanceName]listed{}
	for _, e := range c.shards[shard].keyed {
		if uint64(e.Offset) >= r.Next || !e.matches(f) {
			continue
		}
		switch name := e.instanceName(); e.Record.Kind() {
		case record.Registered:
			want[name] = listed{uint64(e.Offset) + 1, e.instance.Endpoint, e.instance.Standing()}
		case record.Updated:
			want[name] = listed{want[name].incarnation, e.instance.Endpoint, e.instance.Standing()}
		default:
			delete(want, name)
		}
	}
	if selected.subset != nil {
		want = onArc(offered(want), selected.subset)
	} else if !selected.includeUnheard {
		want = offered(want)
	}
	for _, encoded := range r.Snapshot {
		var service api.Instances
		if err := service.UnmarshalVT(encoded); err != nil {
			c.failf(promise, "a snapshot is garbled: %v", err)
		}
		for _, in := range service.Instances {
			got[instanceName{in.Service, in.Instance}] = listed{in.Incarnation, in.Endpoint, in.Standing()}
		}
	}
	if !maps.Equal(got, want) {
		c.failf(promise, "the snapshot of %q at %d/%d is %v, not %v", f.Name, shard, r.Next, got, want)
	}
}

func onArc(offered map[instanceName]listed, arc *api.Arc) map[instanceName]listed {
	maps.DeleteFunc(offered, func(_ instanceName, in listed) bool { return in.standing.Draining })
	kept := map[instanceName]listed{}
	for _, name := range api.OnArc(arc, slices.Collect(maps.Keys(offered)), func(name instanceName) string { return name.instance }) {
		kept[name] = offered[name]
	}
	return kept
}

func offered(live map[instanceName]listed) map[instanceName]listed {
	services, kept := map[string][]instanceName{}, map[instanceName]listed{}
	for name := range live {
		services[name.service] = append(services[name.service], name)
	}
	for _, names := range services {
		for _, name := range api.Offered(names, func(name instanceName) api.Standing { return live[name].standing }) {
			kept[name] = live[name]
		}
	}
	return kept
}

func (c *reads) scan(shard record.ShardID, s *api.Scan, r *api.Response, asOf time.Duration) {
	horizon := c.shards[shard].start(s.Filter)
	if r.Code == api.Code_TRIMMED && s.GetFrom() >= horizon || r.Horizon > horizon {
		c.failf("P4", "a scan of shard %d from %d was answered %v with horizon %d, but the horizon is %d",
			shard, s.GetFrom(), r.Code, r.Horizon, horizon)
	}
	if r.Code != api.Code_OK {
		return
	}
	c.commit(shard, record.Offset(r.End))
	if s.To == nil || r.End < *s.To {
		c.fresh(shard, r.End, asOf)
	}
	from, to, entries := r.Horizon, r.Next, r.Entries
	if s.From != nil {
		from = *s.From
	}
	if s.Backward {
		from, to, entries = r.Next, r.End, slices.Clone(entries)
		slices.Reverse(entries)
	}
	c.hidesTrimmed(shard, s.Filter, r)
	c.exact("P4", shard, s.Filter, from, to, r.ThinnedBelow, entries)
}

// exact checks that shown is all that matches in [from, to), and nothing else. The reader has been told
// that removed records below excused may be missing.
func (c *reads) exact(promise string, shard record.ShardID, f *api.Filter, from, to, excused uint64, shown []*api.Entry) {
	if from < to {
		c.commit(shard, record.Offset(to))
	}
	for _, e := range c.between(shard, record.Offset(from), record.Offset(to)) {
		if !e.matches(f) {
			continue
		}
		if len(shown) == 0 || !e.same(shown[0]) {
			if uint64(e.Offset) < excused && c.shards[shard].isPurgeable(e) {
				continue
			}
			c.failf(promise, "an answer that covers %d to %d lacks %v, and goes on with %v", from, to, e, shown[:min(1, len(shown))])
		}
		shown = shown[1:]
	}
	if len(shown) > 0 {
		c.failf(promise, "an answer that covers %d to %d of shard %d has the extra entry %v", from, to, shard, shown[0])
	}
}
