package check

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// fenced checks that no write takes effect once its stream or cursor has taken a later token
// of its lock, and that no other is called fenced. It goes by the writes, not by the records' fields.
type fenced struct {
	*ledger
	taken map[fenceName]uint64
}

type fenceName struct {
	name, lock string
	ofCursor   bool
}

// repeated is the refusal that stands for a write whose idempotency key an earlier one has.
const repeated = 0xff

// committed takes the first record of a write, which may be nil. stored says that a write with its key has taken effect.
func (c *fenced) committed(e *entry, w *api.Write, stored bool) {
	if w.GetFence() == nil {
		return
	}
	name := fenceName{w.Name, w.Fence.Lock, w.Cursor != nil || w.FenceChange.GetOfCursor()}
	taken, token := c.taken[name], w.Fence.Token
	switch code, _ := decisionCode(e); {
	case code == api.Code_OK && token < taken:
		c.failf("P1", "%v has token %d of lock %s, after %d was taken", e, token, name.lock, taken)
	case code == api.Code_FENCED && token >= taken:
		c.failf("P1", "%v is fenced with token %d of lock %s, though only %d was taken", e, token, name.lock, taken)
	case code == api.Code_OK && w.FenceChange.GetRemove():
		delete(c.taken, name)
	case code == api.Code_OK || code == repeated && stored:
		c.taken[name] = max(taken, token)
	default:
		if _, moves := e.Record.Fields().Get(record.TagFence); moves {
			c.failf("P1", "%v is refused, and yet moves the fence of lock %s", e, name.lock)
		}
	}
}

// listed checks a look-up of all of a shard's fences.
func (c *fenced) listed(shard record.ShardID, r *api.Response) {
	if c.commit(shard, record.Offset(r.Next)); record.Offset(r.Next) != c.next(shard) {
		return // The checker knows only the latest.
	}
	want := 0
	for name := range c.taken {
		if record.ShardID(api.ShardOf(name.name, c.Shards)) == shard {
			want++
		}
	}
	for _, f := range r.Fences {
		if taken := c.taken[fenceName{f.Name, f.Fence.Lock, f.OfCursor}]; taken != f.Fence.Token {
			c.failf("P4", "shard %d lists the fence %v, whose token is %d", shard, f, taken)
		}
	}
	if len(r.Fences) != want {
		c.failf("P4", "shard %d lists %d of its %d fences", shard, len(r.Fences), want)
	}
}
