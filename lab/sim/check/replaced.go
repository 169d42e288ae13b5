package check

import (
	"bytes"
	"maps"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/protocol/record"
)

// replaced checks that a registration, an update or a saved cursor replaces only what it says, so that
// one which was given up undoes no later one. It also checks that each conflict has a cause.
type replaced struct {
	*ledger
	// last has the change that each name's next one replaces. For a cursor that may be its deletion.
	last map[target]*change
}

// A target is a saved cursor, whose instance is empty, or an instance of a service.
type target = instanceName

// A change is a client's last record about a name, and the registration that it belongs to.
type change struct {
	*entry
	registered *entry
}

func targetOf(w *api.Write) (_ target, ok bool) {
	switch {
	case w.GetRegister() != nil:
		return target{w.Name, w.Register.Instance}, true
	case w.GetUpdate() != nil:
		return target{w.Name, w.Update.Instance}, true
	}
	return target{service: w.GetName()}, w.GetCursor() != nil
}

func (c *change) revision() uint64 {
	if c == nil || (c.registered == nil && len(c.Record.Data()) == 0) {
		return 0
	}
	return uint64(c.Offset) + 1
}

// committed takes every record, with the last attempt at its write if it has one.
func (c *replaced) committed(e *entry, a attempt) {
	if name, ok := targetOf(a.write); ok {
		c.judge(e, a, c.last[name])
	}
	switch kind := e.Record.Kind(); {
	case kind == record.CursorSaved:
		c.last[target{service: string(e.Record.Name())}] = &change{entry: e}
	case kind == record.Registered:
		c.last[e.instanceName()] = &change{e, e}
	case kind == record.Updated && !e.isFlip() && c.last[e.instanceName()] != nil:
		c.last[e.instanceName()].entry = e
	case kind == record.Deregistered || kind == record.Expired:
		delete(c.last, e.instanceName())
	}
}

func (c *replaced) judge(e *entry, a attempt, old *change) {
	w := a.write
	code, _ := decisionCode(e)
	switch holds := conditionHolds(w, old); {
	case code == api.Code_OK && !holds:
		c.failf("P1", "%v replaced revision %d, which its write does not name", e, old.revision())
	case code == api.Code_CONFLICT && holds && !w.IfAbsent:
		c.failf("P1", "%v is a conflict, though its write may replace revision %d", e, old.revision())
	}
	if code != api.Code_OK || old == nil || (w.MaxRevision == nil && w.Seen == nil) || w.IfAbsent {
		return
	}
	c.overwrote(e, a, old.entry, old.registered)
}

// overwrote checks what e has replaced. A client sends attempts only while the call
// is under way, so what came later may be its caller's next call.
func (c *replaced) overwrote(e *entry, a attempt, replaced ...*entry) {
	for _, overwritten := range replaced {
		if overwritten != nil && overwritten.proposed > a.sent && overwritten.Record.Origin().Producer != a.write.Producer {
			c.failf("P1", "%v was last sent at %v, and replaced %v, which was made at %v", e, a.sent, overwritten, overwritten.proposed)
		}
	}
}

// conditionHolds reports whether what a write names, or leaves out, lets it replace old, which may be nil.
func conditionHolds(w *api.Write, old *change) bool {
	switch {
	case w.Register != nil:
		return old == nil || w.Replaces == nil || *w.Replaces == uint64(old.registered.Offset)+1
	case w.Revision != nil:
		return *w.Revision == old.revision()
	case w.MaxRevision != nil || w.Seen != nil || old.revision() == 0:
		return true
	case w.Update != nil:
		return old.entry == old.registered
	}
	from, badFrom := place.Parse(string(old.Record.Data()))
	to, badTo := place.Parse(string(w.Cursor))
	// The simulator's cursors are each of one shard.
	return bytes.Equal(old.Record.Data(), w.Cursor) || (badFrom == nil && badTo == nil && from.First == to.First && from.Next[0] <= to.Next[0])
}

// answered checks that a conflict, or a look-up of a cursor, has the present revision.
func (c *replaced) answered(shard record.ShardID, name target, r *api.Response) {
	c.commit(shard, record.Offset(r.Next))
	if want := c.last[name].revision(); record.Offset(r.Next) == c.next(shard) && r.Revision != want {
		c.failf("P4", "%v is said to be at revision %d as of offset %d, where it is at %d", name, r.Revision, r.Next, want)
	}
}

func (c *replaced) forget(cutoff time.Duration) {
	maps.DeleteFunc(c.last, func(_ target, last *change) bool { return last.revision() == 0 && last.known < cutoff })
}
