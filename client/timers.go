package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/request"
)

// ErrNoTimer means that the timer to cancel is not pending: it has fired, was cancelled, or was never set.
var ErrNoTimer = clientcore.ErrNoTimer

// TimerOptions adjusts the setting of a timer. The zero value is fine.
type TimerOptions struct {
	// Headers are those of the event, beside api.TimerHeader.
	Headers map[string]string
	// IfLast, unless it is nil, is the condition that AppendIf describes. A timer's event moves the stream's head.
	// So a handler that gives this can't set a fired timer again when it is repeated.
	IfLast *Cursor
	// Fence, unless it is zero, is checked against the stream's as an append's is. The timer's event is not checked again.
	Fence Fence
}

// CancelOptions adjusts CancelTimer. Its fields are as in TimerOptions, and the zero value is fine.
type CancelOptions struct {
	IfLast *Cursor
	Fence  Fence
}

// SetTimer has the cluster append one event to a stream when a time has come: once, and never early. The event has
// data as its payload, and id in the header api.TimerHeader. A pending timer of that stream and id is replaced.
// It takes the write right over the stream, and is refused with ErrStateFull if the shard has no room for it.
//
// A call that fails never undoes one that is made after it has returned.
func (c *Client) SetTimer(ctx context.Context, stream, id string, at time.Time, data []byte, o TimerOptions) (Ack, error) {
	roundedUp := at.Add(time.Millisecond - 1).UnixMilli()
	return c.setTimer(ctx, stream, &api.TimerChange{Id: id, AtMs: roundedUp, Data: data}, o)
}

// SetTimerAfter is SetTimer for a time that the cluster's clocks work out, so that this machine's doesn't matter.
// The delay counts from when the shard takes the call.
func (c *Client) SetTimerAfter(ctx context.Context, stream, id string, delay time.Duration, data []byte, o TimerOptions) (Ack, error) {
	ms := uint64(max(delay, 0) / time.Millisecond)
	if delay%time.Millisecond > 0 {
		ms++
	}
	return c.setTimer(ctx, stream, &api.TimerChange{Id: id, AfterMs: &ms, Data: data}, o)
}

func (c *Client) setTimer(ctx context.Context, stream string, t *api.TimerChange, o TimerOptions) (Ack, error) {
	t.Headers = api.EncodeHeaders(c.config.Tracing.headers(ctx, o.Headers))
	if err := t.CheckSet(); err != nil {
		return Ack{}, refused(invalid("%v", err))
	}
	return c.changeTimer(ctx, api.OpSetTimer, stream, t, CancelOptions{IfLast: o.IfLast, Fence: o.Fence})
}

// CancelTimer ends a pending timer. If it succeeds, that timer never fires. If none is pending, it is refused with ErrNoTimer.
// Either way, no earlier SetTimer whose outcome was unknown takes effect afterwards.
func (c *Client) CancelTimer(ctx context.Context, stream, id string, o CancelOptions) (Ack, error) {
	if err := checkName("timer", id); err != nil {
		return Ack{}, refused(err)
	}
	return c.changeTimer(ctx, api.OpCancelTimer, stream, &api.TimerChange{Id: id}, o)
}

func (c *Client) changeTimer(ctx context.Context, operation, stream string, t *api.TimerChange, o CancelOptions) (Ack, error) {
	if err := checkName("stream", stream); err != nil {
		return Ack{}, refused(err)
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return Ack{}, refused(err)
	}
	w, err := request.TimerChange(c.cluster.fixed(), operation, stream, t, (*string)(o.IfLast), request.Fence(o.Fence))
	if err == nil && o.IfLast != nil {
		err = c.checkHistory(*o.IfLast)
	}
	if err != nil {
		return Ack{}, refused(err)
	}
	c.origin.Relay(w)
	r := c.write(ctx, w, c.now(), deadline)
	if r.Response.GetCode() == api.Code_OVERTAKEN { // Only a gateway's caller gets this, and only it can try again.
		conflict := &api.Response{Code: api.Code_CONFLICT, Next: r.Response.Next}
		return Ack{}, withSeenAdvice(clientcore.Result{Response: conflict, Err: refused(ErrConflict)})
	}
	ack, err := c.ack(r, 1)
	if err == nil && operation == api.OpSetTimer {
		ack.Revision = ack.Offset + 1
	}
	return ack, err
}

// A Timer is one that is pending.
type Timer struct {
	Stream, ID string
	At         time.Time
	Data       []byte
	Headers    map[string]string
	// Revision is that of the Ack with which it was set.
	Revision uint64
	// Unsure says that a loss may have undone its cancellation, its replacement or its event.
	Unsure bool
}

// A TimerQuery picks timers. The zero value picks the first of all.
type TimerQuery struct {
	// Prefix is that of their streams. Stream, in its place, names one.
	Prefix, Stream string
	// After is the Next of the page before.
	After string
	// Limit is the most to return, or 0 for 1,000. A page also ends at about api.TimerPageBytes.
	Limit int
	// IncludeUnsure lists what a loss has left, where the call would otherwise fail with ErrLost.
	IncludeUnsure bool
}

// A TimerPage is part of a listing.
type TimerPage struct {
	// Timers is in order of stream and id. There may be none, even if there is a Next.
	Timers []Timer
	// Next is the After of the next page, or is empty if this is the last.
	Next string
}

const defaultListedTimers = 1000

// ListTimers returns a page of the pending timers. A listing has each that is pending all the while, once,
// and none that had ended before it began. No page is staler than its call. It fails if a shard that it needs doesn't answer.
func (c *Client) ListTimers(ctx context.Context, q TimerQuery) (TimerPage, error) {
	if err := q.check(); err != nil {
		return TimerPage{}, err
	}
	limit := cmp.Or(q.Limit, defaultListedTimers)
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return TimerPage{}, err
	}
	if q.Stream != "" {
		return c.listTimersIn(ctx, cluster.ShardOf(q.Stream), q, limit)
	}
	ctx, cancel := c.bound(ctx)
	defer cancel()
	// Each shard gives its likely share, as in ListStreams. Those that may have more for this page are asked again, for more each time.
	parts, page := make([]TimerPage, cluster.Shards), TimerPage{}
	asks := func(uint32) bool { return true }
	for share := min(limit, 2*limit/cluster.Shards+4); ; share = min(4*share, api.MaxListedTimers) {
		parts, err = eachShard(ctx, c, func(ctx context.Context, shard uint32) (TimerPage, error) {
			if !asks(shard) {
				return parts[shard], nil
			}
			rest := q
			rest.After = cmp.Or(parts[shard].Next, q.After)
			more, err := c.listTimersIn(ctx, shard, rest, share)
			return TimerPage{append(parts[shard].Timers, more.Timers...), more.Next}, err
		})
		if err != nil {
			return TimerPage{}, err
		}
		page = firstTimers(parts, limit)
		mayHaveMore := func(part TimerPage) bool { return part.Next != "" && (page.Next == "" || part.Next < page.Next) }
		if !slices.ContainsFunc(parts, mayHaveMore) {
			return page, nil
		}
		asks = func(shard uint32) bool { return mayHaveMore(parts[shard]) }
	}
}

func (q TimerQuery) check() error {
	switch {
	case q.Limit < 0 || q.Limit > api.MaxListedTimers:
		return invalid("a page of %d timers: ask for 1 to %d", q.Limit, api.MaxListedTimers)
	case len(q.After) > 2*api.MaxNameBytes+1:
		return invalid("after is not the next of a page of timers")
	case q.Stream == "":
		return checkPrefix(q.Prefix)
	case q.Prefix != "":
		return invalid("timers are listed by a prefix or by a stream, and not both")
	}
	return checkName("stream", q.Stream)
}

func (c *Client) listTimersIn(ctx context.Context, shard uint32, q TimerQuery, limit int) (TimerPage, error) {
	lookup := request.TimerListing(q.Prefix, q.Stream, q.After, limit, q.IncludeUnsure)
	r := c.callShard(ctx, shard, func(deadline time.Duration, done func(clientcore.Result)) clientcore.Op {
		return c.session.Lookup(shard, lookup, deadline, done)
	})
	var found api.ListTimersResponse
	if err := cmp.Or(r.Err, found.UnmarshalVT(r.Response.GetResult())); err != nil {
		return TimerPage{}, err
	}
	page := TimerPage{Next: found.Next}
	for _, t := range found.Timers {
		page.Timers = append(page.Timers, Timer{
			Stream: t.Stream, ID: t.Id, At: time.UnixMilli(t.AtMs), Data: t.Data, Headers: t.Headers, Revision: t.Revision, Unsure: t.Unsure,
		})
	}
	return page, nil
}

func (t Timer) key() string { return api.TimerKey(t.Stream, t.ID) }

// firstTimers returns the page that the shards' parts make, as if each were all that its shard has. It has a Next only if it is full.
func firstTimers(parts []TimerPage, limit int) (page TimerPage) {
	var all []Timer
	for _, part := range parts {
		all = append(all, part.Timers...)
	}
	slices.SortFunc(all, func(a, b Timer) int { return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.ID, b.ID)) })
	bytes := 0
	for i, t := range all {
		page.Timers = append(page.Timers, t)
		bytes += len(t.Stream) + len(t.ID) + len(t.Data) + len(api.EncodeHeaders(t.Headers))
		if len(page.Timers) < limit && bytes < api.TimerPageBytes {
			continue
		}
		if i+1 < len(all) || slices.ContainsFunc(parts, func(part TimerPage) bool { return part.Next != "" }) {
			page.Next = t.key()
		}
		break
	}
	return page
}
