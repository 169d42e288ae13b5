package client

import (
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/place"
)

// askSince has a look-up ask for the changes after a cursor, unless that stands for no list.
func (c *Client) askSince(l *api.Lookup, since Cursor) error {
	if l.Filter.Kind != api.Filter_SERVICE {
		return invalid("only a single service has changes since a cursor: watch a prefix instead")
	}
	next, err := c.cluster.offsets(since, sourceOf(l.Filter), c.cluster.ShardOf(l.Filter.Name), 1)
	if err != nil {
		return err
	}
	l.IncludeUnheard = true
	if p, _ := place.Parse(string(since)); next[0] != place.NotBegun && p.Missed == place.MissedNothing {
		l.Since, l.SinceHistory = &next[0], p.History(0)
	}
	return nil
}

// decodeChanges returns what a service's records come to for a list of the instances that have meta.
func (c *Client) decodeChanges(shard uint32, r *api.Response, meta map[string]string) (changed []Instance, removed []string, err error) {
	last := map[string]Event{}
	for _, entry := range r.Entries {
		e, err := c.decodeEntry(shard, r.CursorHistory(), entry)
		if err != nil {
			return nil, nil, err
		}
		if e.Instance != nil {
			last[e.Instance.Name] = e
		}
	}
	for _, name := range slices.Sorted(maps.Keys(last)) {
		if e := last[name]; (e.Type == Registered || e.Type == Updated) && e.Instance.has(meta) {
			changed = append(changed, *e.Instance)
		} else {
			removed = append(removed, name)
		}
	}
	return changed, removed, nil
}

// AppliedTo returns the whole list, given the one whose cursor was DiscoverOptions.Since.
func (l Listing) AppliedTo(earlier Listing) Listing {
	if !l.OnlyChanges {
		return l
	}
	outdated := make(map[string]bool, len(l.Instances)+len(l.Removed))
	for _, in := range l.Instances {
		outdated[in.Name] = true
	}
	for _, name := range l.Removed {
		outdated[name] = true
	}
	changed, whole := l.Instances, make([]Instance, 0, len(earlier.Instances)+len(l.Instances))
	for _, in := range earlier.Instances {
		for ; len(changed) > 0 && changed[0].Name <= in.Name; changed = changed[1:] {
			whole = append(whole, changed[0])
		}
		if !outdated[in.Name] {
			whole = append(whole, in)
		}
	}
	l.Instances, l.Removed, l.OnlyChanges = append(whole, changed...), nil, false
	return l
}
