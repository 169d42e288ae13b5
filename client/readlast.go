package client

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// ReadLast returns a stream's last n retained events, the oldest first.
// maxStaleness is as in ReadOptions. If some of them may be lost, the error is a *GapError,
// from which Read gets those after the loss. But a stream with no head or trim before an accepted loss
// is taken to begin after it, as after the horizon: see Page.StartMayBeTrimmed.
func (c *Client) ReadLast(ctx context.Context, stream string, n int, maxStaleness time.Duration) (Page, error) {
	if err := checkName("stream", stream); err != nil {
		return Page{}, err
	}
	if n <= 0 {
		return Page{}, invalid("the last %d events: ask for at least 1", n)
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return Page{}, err
	}
	r := lastReading{c, c.cluster.ShardOf(stream), stream, n, maxStaleness, deadline}
	for {
		last, err := r.events(ctx)
		if err != nil {
			return Page{}, err
		}
		if len(last.Events) > 0 && last.Events[0].Type == Appended {
			last.Last = last.Events[0].Cursor()
		} else if len(last.Events) == 0 && last.Horizon > 0 {
			head, err := r.head(ctx, last.End)
			switch {
			case err != nil:
				return Page{}, err
			case max(head.Revision, head.End) > last.End: // The stream has been written since.
				r.maxStaleness = 0
				continue
			case head.Revision > 0:
				last.Last = c.logCursor(r.shard, head.CursorHistory(), head.Revision)
			}
		}
		slices.Reverse(last.Events)
		last.Next, last.StartMayBeTrimmed = last.End, len(last.Events) < n && last.Horizon > 0
		return last, nil
	}
}

// A lastReading is one call of ReadLast. It may take many requests, and must give the stream as it was at one position.
type lastReading struct {
	client                 *Client
	shard                  uint32
	stream                 string
	count                  int
	maxStaleness, deadline time.Duration
}

// events returns the last ones, the newest first. If a trim takes the oldest before they are read, it adds those that
// came before that trim. To begin again instead might never end, with a long stream that is trimmed all the time.
func (r *lastReading) events(ctx context.Context) (Page, error) {
	last, trimmedBy, err := r.stretch(ctx, nil, nil)
	for err == nil && last.End < trimmedBy {
		older, needed := last, trimmedBy
		if last, trimmedBy, err = r.stretch(ctx, &older.End, &older.history); err != nil {
			break
		}
		if last.End < needed {
			r.maxStaleness, trimmedBy = 0, max(trimmedBy, needed) // That replica is behind.
		}
		if last.Horizon <= older.End {
			err = r.extend(&last, older)
		}
	}
	return last, err
}

// stretch reads back from the shard's end, and no further than from, if that is given.
// If a later page's horizon cuts it short, it also returns the position of that horizon.
func (r *lastReading) stretch(ctx context.Context, from, history *uint64) (last Page, trimmedBy uint64, _ error) {
	filter := &api.Filter{Kind: api.Filter_STREAM, Name: r.stream}
	for to := (*uint64)(nil); ; {
		page, err := r.client.scan(ctx, r.deadline, r.shard, &api.Scan{
			Filter: filter, From: from, History: history, To: to, Backward: true, Limit: limit(r.count - len(last.Events)), MaxStalenessUs: micros(r.maxStaleness),
		})
		if err != nil {
			return Page{}, 0, err
		}
		if to == nil {
			last = page
			last.Events = page.Events[:0]
		} else if page.Horizon > last.Horizon {
			trimmedBy = max(trimmedBy, page.applied)
		}
		switch err := r.extend(&last, page); {
		case err != nil || len(last.Events) == r.count:
			return last, 0, err
		case page.Next <= last.Horizon || from != nil && page.Next <= *from:
			return last, trimmedBy, nil
		}
		to = &page.Next
	}
}

// extend adds older events to a page, as far as they are wanted and both horizons allow.
func (r *lastReading) extend(last *Page, older Page) error {
	last.Horizon = max(last.Horizon, older.Horizon)
	for _, e := range older.Events {
		if len(last.Events) == r.count || e.Offset < last.Horizon {
			break
		}
		last.bytes += len(e.Data)
		for name, value := range e.Headers {
			last.bytes += len(name) + len(value)
		}
		if most := r.client.config.MaxReadLastBytes; most > 0 && last.bytes > most {
			return invalid("the last %d events have more than %d bytes: ask for %d, or read them in pages", r.count, most, len(last.Events))
		}
		last.Events = append(last.Events, e)
	}
	return nil
}

// head asks a replica that has got as far as an offset for the stream's head.
func (r *lastReading) head(ctx context.Context, since uint64) (*api.Response, error) {
	lookup := &api.Lookup{Filter: &api.Filter{Name: r.stream}, Command: &api.Command{Operation: api.OpStreamHead}, MaxStalenessUs: micros(r.maxStaleness)}
	result := r.client.await(ctx, func(done func(clientcore.Result)) clientcore.Op {
		return r.client.session.Lookup(r.shard, lookup, r.deadline, done)
	})
	if result.Err == nil && result.Response.Next < since && r.maxStaleness > 0 {
		r.maxStaleness = 0
		return r.head(ctx, since)
	}
	return result.Response, result.Err
}
