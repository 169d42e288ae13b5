package client

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/reuse"
)

// What each append and delivery needs is used again. That halves the garbage that
// the client leaves to its program's collector.
//
// An object goes back only from the one place that is known to have it last. Any other is left
// to the collector. The bytes that an answer points into are never reused: the caller owns them.
var (
	responses reuse.Pool[api.Response]
	appends   reuse.Pool[admitted]
	batches   reuse.Pool[batch]
)

const (
	// maxPooledEvents and maxPooledBatch are in bytes. They keep a small request from
	// holding a large buffer, which no limit on pending bytes would count.
	maxPooledEvents = 2 << 10
	maxPooledBatch  = 2 * writeBatchBytes
	// maxPooledEntries is the same for answers, which may wait in a watcher's queue.
	maxPooledEntries = 4
)

// A batch is frames that one write sends.
type batch []byte

func (b *batch) recycle() {
	if cap(*b) <= maxPooledBatch {
		*b = (*b)[:0]
		batches.Put(b)
	}
}

// ownsMessages is false if the client shares its requests and answers with a node in the same process.
func (c *Client) ownsMessages() bool { return c.config.local == nil }

// recycle takes an answer that nothing will read again, or nil.
func (c *Client) recycle(r *api.Response) {
	if r != nil && c.ownsMessages() && cap(r.Entries) <= maxPooledEntries {
		r.Clear()
		responses.Put(r)
	}
}

func (a *admitted) recycle() {
	if a.client.ownsMessages() && cap(a.copied) <= maxPooledEvents {
		a.appendCall, a.copied = appendCall{}, a.copied[:0]
		a.memory.Reset()
		appends.Put(a)
	}
}
