package check

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// keys checks P1 for writes with an idempotency key. Within its lifetime a key is
// decided once: one record stores the write, or refuses it for its condition. Every
// other write with that key gets that answer, or is told that its contents differ.
// A repeat of a stored registration is also a renewal, which leases.go checks.
type keys struct {
	*ledger
	decisions map[keyName][]decision // Oldest first.
	// arrivals has the registrations that have reached a node since their key was last decided.
	arrivals map[keyName][]arrival
}

type keyName struct {
	registration bool
	name, key    string
}

type arrival struct {
	write *api.Write
	at    time.Duration
}

type decision struct {
	*entry
	write *api.Write
	code  api.Code
}

func keyNameOf(w *api.Write) keyName {
	return keyName{w.Register != nil, w.Name, string(w.IdempotencyKey)}
}

func hasKey(w *api.Write) bool { return len(w.GetIdempotencyKey()) > 0 }

func sameRequest(a, b *api.Write) bool {
	return slices.Equal(contentsOf(a), contentsOf(b)) && a.IfAbsent == b.IfAbsent &&
		(a.Replaces == nil) == (b.Replaces == nil) && a.GetReplaces() == b.GetReplaces() &&
		(a.IfNext == nil) == (b.IfNext == nil) && a.GetIfNext() == b.GetIfNext()
}

// decisionCode returns the answer that e stands for, unless e leaves its key as it was.
func decisionCode(e *entry) (code api.Code, decides bool) {
	if e.Record.Kind() != record.Refused {
		return api.Code_OK, true
	}
	code = api.Code(e.Record.Data()[0])
	return code, code == api.Code_CONFLICT || code == api.Code_TRIMMED
}

func (c *keys) committed(w *api.Write, e *entry) {
	code, decides := decisionCode(e)
	if !decides {
		return
	}
	earlier := c.decisions[keyNameOf(w)]
	if len(earlier) > 0 {
		last := earlier[len(earlier)-1]
		if age := e.proposed - last.safe; age < c.KeyLifetime {
			c.failf("P1", "key %q was decided by %v, and again by %v only %v later", w.IdempotencyKey, last.entry, e, age)
		}
		if c.wasSentInTime(w, last) {
			c.failf("P1", "key %q was decided by %v, and again by %v, whose attempt was only late", w.IdempotencyKey, last.entry, e)
		}
	}
	c.decisions[keyNameOf(w)] = append(earlier, decision{e, w, code})
	// Only now is it known which lease the repeats that came meanwhile are for.
	for _, a := range c.arrivals[keyNameOf(w)] {
		if c.incarnationOf(a.write) != 0 {
			e.repeated = a.at
		}
	}
	delete(c.arrivals, keyNameOf(w))
}

// isStored reports whether the last decision on w's key was to store the write.
func (c *keys) isStored(w *api.Write) bool {
	all := c.decisions[keyNameOf(w)]
	return len(all) > 0 && all[len(all)-1].code == api.Code_OK
}

// wasSentInTime reports whether w's dates bind it to an earlier decision, however late it has arrived. A caller's
// mark does for ever. The client's own date does if the decision was then younger than 7/8 of the lifetime.
func (c *keys) wasSentInTime(w *api.Write, earlier decision) bool {
	if w.KeyMark != nil && *w.KeyMark > uint64(earlier.Offset) {
		return false
	}
	if w.KeyKnown == nil {
		return w.KeyMark != nil
	}
	known := record.Offset(*w.KeyKnown)
	if known <= earlier.Offset {
		return true
	}
	last := c.before(earlier.shard, known)
	return last != nil && last.known-earlier.safe < c.KeyLifetime*7/8
}

func (c *keys) arrived(w *api.Write) {
	if w.Register != nil && !c.waived {
		c.arrivals[keyNameOf(w)] = append(c.arrivals[keyNameOf(w)], arrival{w, c.Now()})
	}
}

func (c *keys) answered(shard record.ShardID, w *api.Write, r *api.Response) {
	var explains func(decision) bool
	code := r.Code
	if w.Register != nil && saysEnded(code) {
		code = api.Code_OK // Only a registration that was stored can have ended.
	}
	switch code {
	case api.Code_OK, api.Code_CONFLICT, api.Code_TRIMMED:
		explains = func(d decision) bool {
			return sameRequest(d.write, w) && d.code == code && uint64(d.Offset) == r.Offset && uint64(d.Epoch) == r.Epoch
		}
	case api.Code_KEY_REUSED:
		explains = func(d decision) bool { return !sameRequest(d.write, w) }
	default:
		return
	}
	c.commit(shard, record.Offset(r.Next))
	if !slices.ContainsFunc(c.decisions[keyNameOf(w)], explains) {
		c.failf("P1", "key %q was answered %v at offset %d, and no committed write with that key explains it", w.IdempotencyKey, r.Code, r.Offset)
	}
}

func saysEnded(code api.Code) bool { return code == api.Code_NO_LEASE || code == api.Code_REPLACED }

// incarnationOf returns the incarnation that w renews, or 0. A retry of the very write
// that began it renews nothing.
func (c *keys) incarnationOf(w *api.Write) uint64 {
	all := c.decisions[keyNameOf(w)]
	if len(all) == 0 {
		return 0
	}
	last := all[len(all)-1]
	isRetry := last.write.Producer == w.Producer && last.write.Sequence == w.Sequence
	if isRetry || last.Record.Kind() != record.Registered || !sameRequest(last.write, w) {
		return 0
	}
	return uint64(last.Offset) + 1
}

// refused checks that a caller is told "refused" only if the log keeps every other call
// with that key and those contents from taking effect.
func (c *keys) refused(w *api.Write) {
	binds := func(d decision) bool { return d.code != api.Code_OK || !sameRequest(d.write, w) }
	if !slices.ContainsFunc(c.decisions[keyNameOf(w)], binds) {
		c.failf("P1", "a write with key %q was called refused, though another call with that key can take effect", w.IdempotencyKey)
	}
}

func (c *keys) forget(cutoff time.Duration) {
	maps.DeleteFunc(c.decisions, func(_ keyName, all []decision) bool { return all[len(all)-1].known+c.KeyLifetime < cutoff })
	maps.DeleteFunc(c.arrivals, func(_ keyName, all []arrival) bool { return all[len(all)-1].at < cutoff })
}
