package client

import (
	"context"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/input"
	"github.com/harborline/tideline/internal/place"
)

// Oldest is a time before every event. A watch since then begins with the oldest that is retained.
var Oldest = time.UnixMilli(0)

// ParseTime reads "oldest", "now", a time in RFC 3339, or a duration ago. Empty text gives the zero time.
func ParseTime(text string) (time.Time, error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "":
		return time.Time{}, nil
	case "oldest":
		return Oldest, nil
	case "now":
		return time.Now(), nil
	}
	at, err := input.Moment(text, time.Now())
	if err != nil {
		return at, invalid("%v", err)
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
	type found struct{ history, next uint64 }
	inShards, err := eachShard(ctx, c, func(ctx context.Context, shard uint32) (found, error) {
		if shard < first || shard >= first+uint32(count) {
			return found{}, nil
		}
		// Any scan says where the log begins and ends. Beyond the end there is nothing to search.
		r := c.scanOnce(ctx, shard, &api.Scan{Filter: filter, Backward: true, Limit: 1})
		ends := r.Response
		if r.Err != nil && !ends.GetLossAccepted() {
			return found{}, r.Err
		}
		if !at.After(Oldest) {
			return found{ends.History, min(ends.Horizon, ends.End)}, nil
		}
		if r.Err == nil && (len(ends.Entries) > 0 && ends.Entries[0].TimeMs < at.UnixMilli() || len(ends.Entries) == 0 && ends.Next <= ends.Horizon) {
			return found{ends.History, ends.End}, nil
		}
		next, err := bisect(ends.End, at.UnixMilli(), c.firstEvent(ctx, shard, filter))
		return found{ends.History, next}, err
	})
	if err != nil {
		return "", err
	}
	p := place.Place{Cluster: c.cluster.ID, Source: place.LogSource, First: first, Next: make([]uint64, count)}
	for i, f := range inShards[first:][:count] {
		p.Set(i, f.history, f.next)
	}
	return Cursor(p.String()), nil
}

// firstEvent returns what bisect reads with.
func (c *Client) firstEvent(ctx context.Context, shard uint32, filter *api.Filter) func(from, to uint64) clientcore.Result {
	return func(from, to uint64) clientcore.Result {
		return c.scanOnce(ctx, shard, &api.Scan{Filter: filter, From: &from, To: &to, Limit: 1})
	}
}

func (c *Client) scanOnce(ctx context.Context, shard uint32, scan *api.Scan) clientcore.Result {
	return c.callShard(ctx, shard, func(deadline time.Duration, done func(clientcore.Result)) clientcore.Op {
		return c.session.Scan(shard, scan, deadline, done)
	})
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
