package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/request"
)

// A Stream is one that has a retained event.
type Stream struct {
	Name string
	// Last, Offset and Time are those of its last event.
	Last   Cursor
	Offset uint64
	Time   time.Time
	// Unsure says that this event may never have been committed. Then there is no Time,
	// and Last and Offset are those of the end of the loss, which AppendIf must name.
	Unsure bool
}

// A StreamPage is part of a listing.
type StreamPage struct {
	// Streams is in order of name. There may be none, even if there is a Next.
	Streams []Stream
	// Next is the after of the next page, or is empty if this is the last.
	Next string
}

const defaultListedStreams = 1000

// ListStreams returns the first streams with a prefix whose names come after one. limit is the most to return, or 0 for 1,000.
// A listing has each stream that has a retained event all the while, once. It asks every shard, and fails if one doesn't answer.
func (c *Client) ListStreams(ctx context.Context, prefix, after string, limit int) (StreamPage, error) {
	if err := cmp.Or(checkPrefix(prefix), checkPrefix(after)); err != nil {
		return StreamPage{}, err
	}
	if limit = cmp.Or(limit, defaultListedStreams); limit < 0 || limit > api.MaxListedStreams {
		return StreamPage{}, invalid("a page of %d streams: ask for 1 to %d", limit, api.MaxListedStreams)
	}
	pages, err := eachShard(ctx, c, func(ctx context.Context, shard uint32) (StreamPage, error) {
		// Names hash evenly, so with this margin the first shard to run out seldom ends the page early.
		return c.listShard(ctx, shard, prefix, &api.ListStreamsRequest{After: after, Limit: uint32(2*limit/c.cluster.Shards + 4)})
	})
	var all StreamPage
	for _, page := range pages {
		if all.Streams = append(all.Streams, page.Streams...); page.Next != "" {
			all.Next = min(cmp.Or(all.Next, page.Next), page.Next)
		}
	}
	all.Streams = slices.DeleteFunc(all.Streams, func(s Stream) bool { return all.Next != "" && s.Name > all.Next })
	slices.SortFunc(all.Streams, func(a, b Stream) int { return cmp.Compare(a.Name, b.Name) })
	if len(all.Streams) > limit {
		all.Streams, all.Next = all.Streams[:limit], all.Streams[limit-1].Name
	}
	return all, err
}

func (c *Client) listShard(ctx context.Context, shard uint32, prefix string, request *api.ListStreamsRequest) (StreamPage, error) {
	r := c.lookUpIn(ctx, shard, api.OpListStreams, prefix, marshal(request))
	var found api.ListStreamsResponse
	if err := cmp.Or(r.Err, found.UnmarshalVT(r.Response.GetResult())); err != nil {
		return StreamPage{}, err
	}
	page := StreamPage{Next: found.Next}
	for _, s := range found.Streams {
		stream := Stream{Name: s.Stream, Last: c.logCursor(shard, r.Response.CursorHistory(), s.Offset+1), Offset: s.Offset, Unsure: s.Unsure}
		if s.TimeMs != 0 {
			stream.Time = time.UnixMilli(s.TimeMs)
		}
		page.Streams = append(page.Streams, stream)
	}
	return page, nil
}

// TrimStream removes a stream's events before a cursor. An event's own cursor stands after it, so that event goes too.
// The stream's last cursor stays the condition for AppendIf. It takes the admin right over the stream.
//
// Reads and watches of the stream obey at once. Those of its shard or a prefix, and groups, can get the events
// until they are purged from the disks, which is after half an hour and within two by default.
func (c *Client) TrimStream(ctx context.Context, stream string, before Cursor) (Ack, error) {
	if before == "" {
		return Ack{}, refused(invalid("a trim needs a cursor: to remove all events, delete the stream"))
	}
	return c.changeStream(ctx, stream, before, func(offset uint64) *api.Write {
		return request.Trim(offset)
	})
}

// DeleteStream removes all of a stream's events, as TrimStream does, and its name then counts as new. Watchers and
// groups get a StreamDeleted event. Unless ifLast is nil, it is a condition as for AppendIf. The stream's fences stay.
// A call that fails never deletes an event that is appended after it has returned.
func (c *Client) DeleteStream(ctx context.Context, stream string, ifLast *Cursor) (Ack, error) {
	return c.changeStream(ctx, stream, *cmp.Or(ifLast, new(Cursor)), func(offset uint64) *api.Write {
		if ifLast == nil {
			return request.Deletion(nil)
		}
		return request.Deletion(&offset)
	})
}

// changeStream makes a write that depends on the offset of a cursor.
func (c *Client) changeStream(ctx context.Context, stream string, cursor Cursor, build func(offset uint64) *api.Write) (Ack, error) {
	if err := checkName("stream", stream); err != nil {
		return Ack{}, refused(err)
	}
	deadline, err := c.begin(ctx)
	if err != nil {
		return Ack{}, refused(err)
	}
	offset, err := c.cluster.fixed().OffsetIn(stream, string(cursor))
	if err == nil {
		err = c.checkHistory(historyOf(cursor))
	}
	if err != nil {
		return Ack{}, refused(err)
	}
	w := build(offset)
	w.Name = stream
	if w.GetIfNext() != 0 {
		w.IfHistory = new(historyOf(cursor))
	}
	return c.ack(c.replace(ctx, w, c.now(), deadline), 1)
}
