package client

import (
	"context"
	"slices"
	"sync"

	"github.com/harborline/tideline/api"
)

// Pending lists a group's streams with unacknowledged events: the api.MaxPending oldest, in that order. It is no
// staler than the call, and needs cluster version 4.
//
// A stream counts as running from when it is sent, unless its member says that it waits, until its acknowledgement arrives.
// So the states are right for tasks that take over about 100 ms. A member built with 0.4.0 never says that one waits.
func (c *Client) Pending(ctx context.Context, group string) (oldest []*api.PendingStream, _ error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	g, err := c.findGroup(ctx, group)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	_, err = eachShard(ctx, c, func(ctx context.Context, shard uint32) (struct{}, error) {
		var list api.PendingStreams
		encoded, err := c.queryShard(ctx, shard, api.OpListPending, group, marshal(refTo(g)))
		if err == nil {
			err = list.UnmarshalVT(encoded)
		}
		mu.Lock()
		defer mu.Unlock()
		oldest = append(oldest, list.Streams...)
		slices.SortFunc(oldest, api.ComparePending)
		oldest = oldest[:min(len(oldest), api.MaxPending)]
		return struct{}{}, err
	})
	if err != nil {
		return nil, err
	}
	return oldest, nil
}
