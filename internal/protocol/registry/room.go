package registry

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/record"
)

// This file keeps a shard's state within api.MaxShardStateBytes. Each registration
// and saved cursor is charged to the token that created it or last made it larger, and
// package fairshare decides how much one token may have.

// smallCursorBytes is the least that a cursor's data counts for. A cursor gets longer
// as its offset grows, and a consumer in a full shard must still be able to save it.
const smallCursorBytes = 64

// A charge is what one entry takes of its shard's room. The zero charge is for no entry.
type charge struct {
	token access.Tenant
	bytes int
}

func (r *Registration) charge() charge {
	if r == nil {
		return charge{}
	}
	return charge{r.token, api.StateEntryBytes + r.size}
}

func (c cursor) charge(name string) charge {
	if len(c.data) == 0 {
		return charge{}
	}
	return charge{c.token, api.StateEntryBytes + len(name) + max(len(c.data), smallCursorBytes)}
}

// payer returns the token that is charged when one entry replaces another. A replacement
// that is no larger is never refused, so it must not move the charge: two tokens could
// otherwise fill the shard, one adding entries and the other taking them over.
func payer(from, to charge) access.Tenant {
	if to.bytes <= from.bytes {
		return from.token
	}
	return to.token
}

func exchange(used *fairshare.Account, from, to charge) {
	used.Add(from.token, -from.bytes)
	used.Add(to.token, to.bytes)
}

// A projection is the room that the table will use once the writer's uncommitted
// records are applied. Judging by the table alone would admit any number of writes
// that arrive together.
type projection struct {
	// used is nil until the writer's first change.
	used    *fairshare.Account
	cursors map[string]proposedCursor
}

// A proposedCursor is a cursor as its last uncommitted record leaves it.
type proposedCursor struct {
	offset record.Offset
	charge charge
}

// reserve makes room for an entry to be replaced, and reports whether there was any.
// A change that doesn't make the entry larger always has room.
func (l *Leases) reserve(from, to charge) bool {
	if l.projected.used == nil {
		l.projected = projection{l.table.used.Clone(), map[string]proposedCursor{}}
	}
	used := l.projected.used
	if to.bytes <= from.bytes {
		exchange(used, from, to)
		return true
	}
	used.Add(from.token, -from.bytes)
	fits := used.Take(to.token, to.bytes, api.MaxShardStateBytes)
	if !fits {
		used.Add(from.token, from.bytes)
	}
	return fits
}

func (l *Leases) currentCursor(name string) charge {
	if p, ok := l.projected.cursors[name]; ok {
		return p.charge
	}
	return l.table.cursors[name].charge(name)
}

// CursorApplied follows a record of a saved cursor that the table has just applied.
func (l *Leases) CursorApplied(e record.Entry) {
	if name := string(e.Record.Name()); l.projected.cursors[name].offset == e.Offset {
		delete(l.projected.cursors, name)
	}
}

// Frees reports whether a write removes a registration or a cursor that exists.
func (l *Leases) Frees(w *api.Write) bool {
	if in := w.Deregister; in != nil {
		return Check(l.current(Key{in.Service, in.Instance}), in.Incarnation) == api.Code_OK
	}
	return w.Cursor != nil && len(w.Cursor) == 0 && l.currentCursor(w.Name).bytes > 0
}
