package client

import (
	"context"

	"github.com/harborline/tideline/internal/request"
)

// This file charges a gateway's caller for what the client itself holds. See request.Room.

const (
	// askingBytes is about what a call holds for each of the requests that it makes at once.
	askingBytes = 1 << 10
	// A call that asks the shards in turns holds askerBytes for each of its goroutines, and resultBytes for each shard.
	askerBytes, resultBytes = 8 << 10, 256
)

var errNoRoom = request.ErrNoRoom

// memory returns about what a watch holds for a delivery. It passes entries on one at a time.
func (d delivery) memory() int {
	if len(d.Response.Entries) > 0 {
		return d.Cost
	}
	return request.MemoryFor(d.Response)
}

// borrowingRoom returns the client for a step whose answers the call doesn't keep.
func (c *Client) borrowingRoom() (_ *Client, giveBack func()) {
	o, giveBack := c.origin.Borrowing()
	return OnBehalfOf(c, o), giveBack
}

// uncharged returns c without its caller's room.
func (c *Client) uncharged() *Client {
	o := c.origin
	o.Room = nil
	return OnBehalfOf(c, o)
}

// roomForEachShard charges for what eachShard holds, beside large answers.
func (c *Client) roomForEachShard(ctx context.Context) error {
	if _, err := c.begin(ctx); err != nil {
		return err
	}
	return c.origin.TakeRoom(min(shardsAtOnce, c.cluster.Shards)*askerBytes + c.cluster.Shards*resultBytes)
}

// prepaid charges for any number of calls of eachShard, one after another, whose answers are small. The client
// that it returns charges nothing more, so a change can't be refused for want of room once it has been made.
func (c *Client) prepaid(ctx context.Context) (*Client, error) {
	if c.origin.Room == nil {
		return c, nil
	}
	return c.uncharged(), c.roomForEachShard(ctx)
}
