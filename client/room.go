package client

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/clientcore"
)

// A node's gateway uses a client on behalf of its callers, and must not hold more for one
// than that caller's budget allows. Other users have no access.Room, and are charged nothing.

const (
	// An answer is held as it arrived, and twice more while it is passed on.
	answerCopies = 3
	// itemBytes is about what decoding takes for an instance or an event, however short.
	itemBytes = 512
	// headerBytes is about what a header takes in a map, beside its text.
	headerBytes = 64
	// askingBytes is about what a call holds for each of the requests that it makes at once.
	askingBytes = 1 << 10
	// A call that asks the shards in turns holds askerBytes for each of its goroutines, and resultBytes for each shard.
	askerBytes, resultBytes = 8 << 10, 256
)

var errNoRoom = errors.New("the caller has no room for the answer")

// memoryFor returns about what passing on a whole answer takes.
func memoryFor(r *api.Response) (bytes int) {
	for _, e := range r.Entries {
		bytes += answerCopies*(len(e.Data)+len(e.Headers)) + itemBytes
		if len(e.Headers) > 0 {
			bytes += itemBytes + min(len(e.Headers)/3, api.MaxHeaders)*headerBytes // None is shorter than three bytes.
		}
	}
	for _, piece := range r.Snapshot {
		bytes += answerCopies * len(piece)
	}
	for _, f := range r.Fences {
		bytes += answerCopies*f.SizeVT() + itemBytes
	}
	bytes += answerCopies * (len(r.Cursor) + len(r.Result) + r.Status.SizeVT() + r.Namespaces.SizeVT())
	return bytes + itemBytes*(countItems(r.Snapshot...)+countItems(r.Result)+len(r.Status.GetShards())+len(r.Namespaces.GetNamespaces()))
}

// countItems returns how many elements some encoded lists have.
func countItems(pieces ...[]byte) (items int) {
	for _, rest := range pieces {
		for ; len(rest) > 0; items++ {
			_, _, length := protowire.ConsumeField(rest)
			if length < 0 {
				break // Decoding will report it.
			}
			rest = rest[length:]
		}
	}
	return items
}

// memory returns about what a watch holds for a delivery. It passes entries on one at a time.
func (d delivery) memory() int {
	if len(d.Response.Entries) > 0 {
		return d.Cost
	}
	return memoryFor(d.Response)
}

// charged returns r, or an error in its place if ctx has no room for it.
func charged(ctx context.Context, r clientcore.Result) clientcore.Result {
	if r.Response == nil || access.RoomOf(ctx) == nil {
		return r
	}
	if err := takeRoom(ctx, memoryFor(r.Response)); err != nil {
		return clientcore.Result{Shard: r.Shard, Err: err}
	}
	return r
}

// takeRoom always has room for nothing, such as the answer to a write.
func takeRoom(ctx context.Context, bytes int) error {
	if room := access.RoomOf(ctx); room != nil && bytes > 0 && !room.Take(bytes) {
		return errNoRoom
	}
	return nil
}

// A loan is a room that knows how much has been taken through it.
type loan struct {
	room  access.Room
	taken atomic.Int64
}

func (l *loan) Take(bytes int) bool {
	fits := l.room.Take(bytes)
	if fits {
		l.taken.Add(int64(bytes))
	}
	return fits
}

func (l *loan) Give(bytes int) {
	l.taken.Add(-int64(bytes))
	l.room.Give(bytes)
}

// borrowRoom is for a step whose answers the call doesn't keep.
func borrowRoom(ctx context.Context) (_ context.Context, giveBack func()) {
	l := &loan{room: access.RoomOf(ctx)}
	if l.room == nil {
		return ctx, func() {}
	}
	return access.WithRoom(ctx, l), func() { l.Give(int(l.taken.Load())) }
}

// roomForEachShard charges for what eachShard holds, beside large answers.
func (c *Client) roomForEachShard(ctx context.Context) error {
	if _, err := c.begin(ctx); err != nil {
		return err
	}
	return takeRoom(ctx, min(shardsAtOnce, c.cluster.Shards)*askerBytes+c.cluster.Shards*resultBytes)
}

// prepaid charges for any number of calls of eachShard, one after another, whose answers are small. Nothing more is
// charged under the context that it returns, so a change can't be refused for want of room once it has been made.
func (c *Client) prepaid(ctx context.Context) (context.Context, error) {
	if access.RoomOf(ctx) == nil {
		return ctx, nil
	}
	return access.WithRoom(ctx, nil), c.roomForEachShard(ctx)
}
