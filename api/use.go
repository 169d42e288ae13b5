package api

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// MaxHotStreams is how many of the busiest streams a status lists.
const MaxHotStreams = 20

// StreamLoad weighs a stream's events and bytes together, as Write.Cost does.
func StreamLoad(events, bytes float64) float64 { return events*WriteOverhead + bytes }

// Busiest adds up the entries of each stream, and returns up to MaxHotStreams, busiest first.
func Busiest(streams []*HotStream) (sums []*HotStream) {
	byName := map[string]*HotStream{}
	for _, s := range streams {
		if byName[s.Stream] == nil {
			byName[s.Stream] = &HotStream{Stream: s.Stream}
			sums = append(sums, byName[s.Stream])
		}
		byName[s.Stream].EventsPerSecond += s.EventsPerSecond
		byName[s.Stream].BytesPerSecond += s.BytesPerSecond
	}
	load := func(s *HotStream) float64 { return StreamLoad(s.EventsPerSecond, s.BytesPerSecond) }
	slices.SortFunc(sums, func(a, b *HotStream) int {
		return cmp.Or(cmp.Compare(load(b), load(a)), strings.Compare(a.Stream, b.Stream))
	})
	return sums[:min(len(sums), MaxHotStreams)]
}

// SumGroups adds up the nodes' summaries of each group, and returns them in order of name.
func SumGroups(groups []*GroupSummary) (sums []*GroupSummary) {
	byName := func(a, b *GroupSummary) int { return strings.Compare(a.Group, b.Group) }
	for _, g := range slices.SortedFunc(slices.Values(groups), byName) {
		if len(sums) == 0 || sums[len(sums)-1].Group != g.Group {
			sums = append(sums, &GroupSummary{Group: g.Group, Streams: g.Streams, Lag: new(GroupLag)})
		}
		sum := sums[len(sums)-1]
		sum.Members, sum.Shards = max(sum.Members, g.Members), sum.Shards+g.Shards
		sum.Lag.Add(g.Lag)
	}
	return sums
}

// SumNamespaces returns the settings of the newest of some nodes' tables, with the use of them all. whole says that none is Partial.
func SumNamespaces(tables []*NamespaceTable) (sums []*Namespace, whole bool) {
	if len(tables) == 0 {
		return nil, true
	}
	newest := slices.MaxFunc(tables, func(a, b *NamespaceTable) int { return cmp.Compare(a.Revision, b.Revision) })
	var shards []uint32
	for _, table := range tables {
		if table.Revision == newest.Revision {
			shards = append(shards, table.WrittenShards...)
		}
	}
	slices.Sort(shards)
	whole = len(shards) == int(newest.Shards) && len(slices.Compact(shards)) == int(newest.Shards)
	byPrefix := map[string]*Namespace{}
	for _, n := range newest.Namespaces {
		byPrefix[n.Prefix] = &Namespace{
			Prefix: n.Prefix, RetentionMs: n.RetentionMs, Forever: n.Forever, QuotaBytes: n.QuotaBytes, Rate: n.Rate, WhenFull: n.WhenFull, Partial: !whole,
			AsFounded: newest.Revision == 0,
		}
		sums = append(sums, byPrefix[n.Prefix])
	}
	for _, table := range tables {
		for _, n := range table.Namespaces {
			if sum := byPrefix[n.Prefix]; sum != nil {
				sum.UsedBytes += n.UsedBytes
				sum.AppendedEvents += n.AppendedEvents
				sum.AppendedBytes += n.AppendedBytes
				sum.RefusedForQuota += n.RefusedForQuota
				sum.RefusedForRate += n.RefusedForRate
				sum.Partial, whole = sum.Partial || n.Partial, whole && !n.Partial
			}
		}
	}
	return sums, whole
}

// Age returns that of the oldest event at most, or 0 if it is not known.
func (l *GroupLag) Age(now time.Time) time.Duration {
	if l.OldestMs == 0 {
		return 0
	}
	return time.Duration(max(now.UnixMilli()-l.OldestMs, 0)) * time.Millisecond
}
