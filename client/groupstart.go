package client

import (
	"context"
	"strings"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/input"
)

// A Start is where a group begins. The zero Start is the oldest retained event.
type Start struct {
	now  bool
	time time.Time
}

// StartNow is after every append that has been acknowledged when the group is created or reset.
// The group gets every append that is made after CreateGroup or ResetGroup has returned. A member can't create one so.
func StartNow() Start { return Start{now: true} }

// StartAt is the first event whose Time is not before t. That may be yet to come.
func StartAt(t time.Time) Start { return Start{time: t} }

func (s Start) searches() bool { return !s.time.IsZero() }

// ParseStart reads "oldest", "now", a time in RFC 3339, or a duration ago.
func ParseStart(text string) (Start, error) { return ParseStartAsOf(text, time.Now()) }

// ParseStartAsOf is ParseStart with the time from which a duration counts back.
func ParseStartAsOf(text string, now time.Time) (Start, error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "oldest":
		return Start{}, nil
	case "now":
		return StartNow(), nil
	}
	at, err := input.Moment(text, now.In(present))
	if err != nil {
		return Start{}, invalid("a group starts at oldest, now or a time: %v", err)
	}
	return StartAt(at), nil
}

// offsetsOf returns a start as api.GroupDefinition has it.
func (c *Client) offsetsOf(ctx context.Context, streams string, start Start) ([]uint64, error) {
	if !start.now && start.time.IsZero() {
		return nil, nil
	}
	ctx, cancel := c.boundUnless(ctx, start.searches())
	defer cancel()
	return eachShardUnbounded(ctx, c, func(ctx context.Context, shard uint32) (uint64, error) {
		end, err := c.end(ctx, shard, streams)
		if err != nil || start.now {
			return end, err
		}
		return c.searchFor(ctx, shard, &api.Filter{Kind: api.Filter_STREAMS, Name: streams}, start.time).below(end)
	})
}

// end returns the offset after all that a shard has acknowledged. Any linearizable look-up says
// that, and this one is cheap and needs only the right to read the streams.
func (c *Client) end(ctx context.Context, shard uint32, streams string) (uint64, error) {
	// No group has so long a name. One that was listed might consume streams that the token may not read.
	r := c.lookUpIn(ctx, shard, api.OpListGroups, streams+strings.Repeat("x", max(api.MaxNameBytes-len(streams), 0)), nil)
	return r.Response.GetNext(), r.Err
}
