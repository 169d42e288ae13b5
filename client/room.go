package client

import (
	"context"
	"errors"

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
	// lookupBytes is about what a look-up by prefix holds for each shard that it asks.
	lookupBytes = 512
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
	return bytes + itemBytes*countItems(r.Snapshot)
}

// countItems returns how many instances or values a snapshot has.
func countItems(pieces [][]byte) (items int) {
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
	if len(r.Response.GetEntries())+len(r.Response.GetSnapshot()) == 0 {
		return r
	}
	if room := access.RoomOf(ctx); room != nil && !room.Take(memoryFor(r.Response)) {
		return clientcore.Result{Shard: r.Shard, Err: errNoRoom}
	}
	return r
}
