package client

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/input"
	"github.com/harborline/tideline/internal/place"
)

// Oldest is a time before every event. A watch since then begins with the oldest that is retained.
var Oldest = time.UnixMilli(0)

// present marks the time "now", and those counted back from it. A reader that starts then wants all that is appended later, whatever the clocks say.
var present = time.FixedZone("now", 0)

// ParseTime reads "oldest", "now", a time in RFC 3339, or a duration ago. Empty text gives the zero time.
func ParseTime(text string) (time.Time, error) { return ParseTimeAsOf(text, time.Now()) }

// ParseTimeAsOf is ParseTime for text that was given at another time than the present.
func ParseTimeAsOf(text string, now time.Time) (time.Time, error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "":
		return time.Time{}, nil
	case "oldest":
		return Oldest, nil
	case "now":
		return now.In(present), nil
	}
	at, err := input.Moment(text, now.In(present))
	if err != nil {
		return at, invalid("%v", err)
	}
	if at.IsZero() { // That would mean that no time is given.
		return Oldest, nil
	}
	return at, nil
}

// seek returns the cursor before the first event that is not before a time, in each of count shards from first.
func (c *Client) seek(ctx context.Context, filter *api.Filter, first uint32, count int, at time.Time) (Cursor, error) {
	if filter.HasState() {
		return "", invalid("only events have times, so a watch of services or values can't start at one")
	}
	if filter.Kind == api.Filter_SHARD {
		filter = &api.Filter{Kind: api.Filter_STREAMS}
	}
	notBefore := timeToKeep(at)
	type found struct{ history, next uint64 }
	ctx, cancel := c.boundUnless(ctx, count > 1 && at.After(Oldest))
	defer cancel()
	inShards, err := eachShardUnbounded(ctx, c, func(ctx context.Context, shard uint32) (found, error) {
		if shard < first || shard >= first+uint32(count) {
			return found{}, nil
		}
		// Any scan says where the log begins and ends. Beyond the end there is nothing to search.
		r := c.scanOnce(ctx, shard, &api.Scan{Filter: filter, Backward: at.After(Oldest), Limit: 1, WithoutData: true})
		ends := r.Response
		if r.Err != nil && !ends.GetLossAccepted() {
			return found{}, r.Err
		}
		if !at.After(Oldest) {
			return found{ends.History, min(ends.Horizon, ends.End)}, nil
		}
		// A backward scan gives a loss at the very end as the horizon, if nothing of the filter's comes before it.
		hasNone := len(ends.Entries) == 0 && ends.Next <= ends.Horizon && ends.Horizon < ends.End
		if r.Err == nil && (hasNone || len(ends.Entries) > 0 && ends.Entries[0].IsBefore(at.UnixMilli())) {
			return found{ends.History, ends.End}, nil
		}
		next, err := c.searchFor(ctx, shard, filter, at).below(ends.End)
		return found{ends.History, next}, err
	})
	if err != nil {
		return "", err
	}
	p := place.Place{Cluster: c.cluster.ID, Source: place.LogSource, First: first, Next: make([]uint64, count), NotBefore: notBefore}
	for i, f := range inShards[first:][:count] {
		p.Set(i, f.history, f.next)
	}
	return Cursor(p.String()), nil
}

// timeToKeep returns the time, as Unix milliseconds, that a reader which starts at it must keep, or 0. No offset
// can stand for a time: even one that has passed here may be yet to come by a writer's clock.
func timeToKeep(at time.Time) int64 {
	if !at.After(Oldest) || at.Location() == present {
		return 0
	}
	return at.UnixMilli()
}

func (c *Client) searchFor(ctx context.Context, shard uint32, filter *api.Filter, at time.Time) timeSearch {
	return timeSearch{at.UnixMilli(), func(from, to uint64, limit uint32) clientcore.Result {
		return c.scanOnce(ctx, shard, &api.Scan{Filter: filter, From: &from, To: &to, Limit: limit, WithoutData: true})
	}}
}

func (c *Client) scanOnce(ctx context.Context, shard uint32, scan *api.Scan) clientcore.Result {
	return c.callShard(ctx, shard, func(deadline time.Duration, done func(clientcore.Result)) clientcore.Op {
		return c.session.Scan(shard, scan, deadline, done)
	})
}

// beginAt leaves out the events before a cursor's time. The page's own cursor keeps that until an event has reached it.
func (p *Page) beginAt(notBefore int64) {
	if notBefore == 0 {
		return
	}
	p.Events = slices.DeleteFunc(p.Events, func(e Event) bool { return !e.Time.IsZero() && e.UnixMs() < notBefore })
	for i := range p.Events {
		if e := &p.Events[i]; e.Time.IsZero() {
			e.notBefore = notBefore
		}
	}
	if !slices.ContainsFunc(p.Events, func(e Event) bool { return !e.Time.IsZero() }) {
		p.notBefore = notBefore
	}
}

// endBefore ends the page, and the read, at its first event that is not before a time.
func (p *Page) endBefore(until time.Time) {
	for i, e := range p.Events {
		if !e.Time.IsZero() && e.UnixMs() >= until.UnixMilli() {
			p.Events, p.Next, p.More = p.Events[:i], e.Offset, false
			return
		}
	}
}
