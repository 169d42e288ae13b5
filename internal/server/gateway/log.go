package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/feed"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/internal/server/guard"
)

// maxReadLast bounds an answer that, unlike a page, must be held whole.
const maxReadLast = 1000

// watchBufferBytes is how far a watch reads ahead of its caller, and so what a caller that
// stops reading makes the node hold. The writers are near, so it need not cover a long trip.
// But it allows only about 20 MB a second, so a watch whose caller proves to want more gets wideWatchBufferBytes.
const watchBufferBytes, wideWatchBufferBytes = 64 << 10, 1 << 20

// errWiden ends a watch that is to go on from its cursor with the wide buffer.
var errWiden = errors.New("the watch needs a wider buffer")

// Append implements api.TidelineServer.
func (g *Gateway) Append(ctx context.Context, r *api.AppendRequest) (*api.WriteResponse, error) {
	if err := cmp.Or(checkUnnumbered(r), g.thaw.admit(r.IdempotencyKey)); err != nil {
		return nil, err
	}
	return g.write(ctx, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		options, err := appendOptions(ctx, c, r)
		if err != nil {
			return client.Ack{}, err
		}
		return c.AppendWith(ctx, r.Stream, options, r.Events...)
	})
}

func appendOptions(ctx context.Context, c *client.Client, r *api.AppendRequest) (o client.AppendOptions, err error) {
	o = client.AppendOptions{IfLast: (*client.Cursor)(r.IfLast), IdempotencyKey: r.IdempotencyKey, Headers: r.Headers}
	if o.Fence, err = toFence(r.Fence); err == nil {
		o.Mark, err = toMark(ctx, c, r.Mark)
	}
	return o, err
}

// Mark implements api.TidelineServer.
func (g *Gateway) Mark(ctx context.Context, r *api.MarkRequest) (*api.MarkResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.MarkResponse, error) {
		mark, err := c.KeyMark(ctx, r.Name)
		return &api.MarkResponse{Mark: mark.Bytes()}, err
	})
}

// toMark returns nil for an empty mark.
func toMark(ctx context.Context, c *client.Client, encoded []byte) (*client.Mark, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	mark, err := cluster.ParseMark(encoded)
	return &mark, err
}

// askedAt returns when a caller first asked, by this node's clock, since the caller's own may be wrong.
func askedAt(called time.Time, waitedMs uint64) time.Time {
	const longest = uint64(math.MaxInt64 / time.Millisecond)
	return called.Add(-time.Duration(min(waitedMs, longest)) * time.Millisecond)
}

// noLaterThan returns the earlier of a time and a caller's estimate of it, which is 0 if it has none.
func noLaterThan(asked time.Time, unixMs int64) time.Time {
	if unixMs <= 0 || unixMs > asked.UnixMilli() {
		return asked
	}
	return time.UnixMilli(unixMs)
}

// countFrom returns the time from which a start counts back. A call that was held up on its way must leave out no event.
// This estimate is a little early, so "now" does without it: that would give an append that had just returned.
func countFrom(start string, asked time.Time, askedUnixMs int64) time.Time {
	if strings.EqualFold(strings.TrimSpace(start), "now") {
		return asked
	}
	return noLaterThan(asked, askedUnixMs)
}

// Read implements api.TidelineServer.
func (g *Gateway) Read(ctx context.Context, r *api.ReadRequest) (*api.ReadResponse, error) {
	options := client.ReadOptions{After: client.Cursor(r.After), Limit: int(r.Limit), MaxStaleness: duration(r.MaxStalenessMs), IncludeUnsure: r.IncludeUnsure}
	asked := noLaterThan(askedAt(time.Now(), r.WaitedMs), r.AskedByUnixMs)
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.ReadResponse, error) {
		var badSince, badUntil error
		options.Since, badSince = client.ParseTimeAsOf(r.Since, countFrom(r.Since, asked, r.AskedUnixMs))
		options.Until, badUntil = client.ParseTimeAsOf(r.Until, asked)
		if err := cmp.Or(badSince, badUntil); err != nil {
			return nil, err
		}
		switch source := r.Source.(type) {
		case *api.ReadRequest_Stream:
			return fromPage(c.Read(ctx, source.Stream, options))
		case *api.ReadRequest_Shard:
			return fromPage(c.ReadShard(ctx, source.Shard, options))
		}
		return nil, badRequest("say what to read: a stream or a shard")
	})
}

// ReadLast implements api.TidelineServer.
func (g *Gateway) ReadLast(ctx context.Context, r *api.ReadLastRequest) (*api.ReadResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.ReadResponse, error) {
		if r.Count < 1 || r.Count > maxReadLast {
			return nil, badRequest("count must be 1 to 1000: use Read for more")
		}
		return fromPage(c.ReadLast(ctx, r.Stream, int(r.Count), duration(r.MaxStalenessMs)))
	})
}

// Watch implements api.TidelineServer.
func (g *Gateway) Watch(r *api.WatchRequest, stream api.Tideline_WatchServer) error {
	return g.serveWatch(r, stream, func() bool { return false })
}

// serveWatch asks isEager after each appended event, until it says that the caller would take them faster.
func (g *Gateway) serveWatch(r *api.WatchRequest, stream api.Tideline_WatchServer, isEager func() bool) error {
	called, buffer := time.Now(), watchBufferBytes
	send := func(e *api.Event) error {
		err := stream.Send(e)
		if err == nil && e.Type == api.Event_APPENDED && buffer < wideWatchBufferBytes && isEager() {
			return errWiden
		}
		return err
	}
	return g.follow(stream.Context(), func(ctx context.Context, t *tenant) error {
		var pulse waitingPulse
		defer pulse.stop()
		return guard.Gather(ctx, func(room request.Room) error {
			c := client.OnBehalfOf(t.client, request.Origin{Room: room})
			err := g.watch(ctx, c, r, called, buffer, &pulse, send)
			if err == errWiden {
				buffer = wideWatchBufferBytes
				err = g.watch(ctx, c, r, called, buffer, &pulse, send)
			}
			return err
		})
	})
}

// watch ends only with an error. While send blocks, the client stops giving the
// cluster credit, so a slow caller holds a bounded buffer and a cursor.
// It leaves that cursor in r, so that another call goes on from there.
func (g *Gateway) watch(ctx context.Context, c *client.Client, r *api.WatchRequest, called time.Time, buffer int, pulse *waitingPulse, send func(*api.Event) error) error {
	cluster, err := c.Cluster(ctx)
	if err != nil {
		return err
	}
	wait := func() {
		if r.Waiting {
			pulse.start(func() bool { return isBeyond(r, cluster.Shards, g.reach()) }, send)
		}
	}
	wait()
	defer wait() // It may next wait for room.
	asked := noLaterThan(askedAt(called, r.WaitedMs), r.AskedByUnixMs)
	since, err := client.ParseTimeAsOf(r.Since, countFrom(r.Since, asked, r.AskedUnixMs))
	if err != nil {
		return err
	}
	f, err := feed.Open(ctx, c, toSource(r), client.WatchOptions{After: client.Cursor(r.After), Since: since, BufferBytes: buffer, Subset: toSubset(r.Subset)})
	if err != nil {
		return err
	}
	defer f.Close()
	defer func() { r.After = string(f.Cursor()) }()
	cursor := f.Cursor
	if r.ShortCursors {
		cursor = f.ShortCursor
	}
	for {
		e, err := f.Next(ctx)
		if err != nil {
			return err
		}
		if misleads(e, r, cluster.Shards, g.reach()) {
			continue
		}
		pulse.stop()
		event := fromEvent(e, cursor())
		if !e.AsOf.IsZero() {
			event.AsOfMs = asOfMillis(e.AsOf, called)
		}
		if r.Pages {
			if err := sendPages(event, e.AsOf, send); err != nil {
				return err
			}
		}
		if err := send(event); err != nil {
			return err
		}
	}
}

// SaveCursor implements api.TidelineServer. The gateway can't tell whether its caller is still
// there, so it never names a revision for it, as the Go client does for its own.
func (g *Gateway) SaveCursor(ctx context.Context, r *api.SaveCursorRequest) (*api.WriteResponse, error) {
	return g.replace(ctx, replacement{seen: r.Seen, stated: r.Force || r.Revision != nil || r.OnlyForwards}, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		fence, err := toFence(r.Fence)
		if err != nil {
			return client.Ack{}, err
		}
		if r.OnlyForwards && (r.Force || r.Revision != nil || r.Seen != nil) {
			return client.Ack{}, badRequest("only_forwards takes no revision, seen or force")
		}
		return c.SaveCursorWith(ctx, r.Name, client.Cursor(r.Cursor), client.SaveOptions{IfRevision: r.Revision, OnlyForwards: r.OnlyForwards, Fence: fence})
	})
}

// LoadCursor implements api.TidelineServer.
func (g *Gateway) LoadCursor(ctx context.Context, r *api.LoadCursorRequest) (*api.LoadCursorResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.LoadCursorResponse, error) {
		v, err := c.LoadCursorValue(ctx, r.Name)
		if !utf8.Valid(v.Data) { // The answer could not be encoded.
			return nil, badRequest("the value under that name is not a cursor: use Get")
		}
		return &api.LoadCursorResponse{Cursor: string(v.Data), Revision: v.Revision, Unsure: v.Unsure}, err
	})
}
