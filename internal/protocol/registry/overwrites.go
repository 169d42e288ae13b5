package registry

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// An update or a saved cursor that was given up on its way would undo a later one. So each gives way
// to what its sender had not seen, as a registration does. The table doesn't say when these last
// changed, so the writer remembers that of the latest, and takes any other for as late as it could be.

// overwritesKept is the least number of targets that a writer remembers.
const overwritesKept = 1024

// A Target is what an update or a saved cursor overwrites. As a key, it is of no service.
type Target Key

// InstanceTarget is the target of an update.
func InstanceTarget(service, instance string) Target {
	return Target{Instance: service + "\x00" + instance}
}

// CursorTarget is the target of a saved cursor.
func CursorTarget(name string) Target { return Target{Instance: name} }

// overwrites has the last change to each target by its hash, in two generations.
type overwrites struct {
	newer, older map[uint64]overwrite
	// forgotten is above the last change of every other target.
	forgotten uint64
}

type overwrite struct{ next, producer uint64 }

// ForgetOverwrites says that any target may have been changed by a record below next.
func (l *Leases) ForgetOverwrites(next record.Offset) {
	l.overwrites = overwrites{forgotten: uint64(next)}
}

// NoteOverwrite remembers the record at offset.
func (l *Leases) NoteOverwrite(t Target, producer uint64, offset record.Offset) {
	o := &l.overwrites
	if o.newer == nil || len(o.newer) == overwritesKept {
		for _, dropped := range o.older {
			o.forgotten = max(o.forgotten, dropped.next)
		}
		o.older, o.newer = o.newer, map[uint64]overwrite{}
	}
	o.newer[xxhash.Sum64String(t.Instance)] = overwrite{uint64(offset) + 1, producer}
}

// MustWait is Claimed and Overtook for a target.
func (l *Leases) MustWait(t Target, producer, seen uint64, now time.Duration) (claimed, overtaken bool) {
	c, isClaimed := l.claims[Key(t)]
	if isClaimed && c.producer != producer {
		return true, false
	}
	o, hash := &l.overwrites, xxhash.Sum64String(t.Instance)
	last, known := o.newer[hash]
	if !known {
		last, known = o.older[hash]
	}
	if !known {
		return false, seen < o.forgotten
	}
	if last.next <= seen || last.producer == producer {
		delete(l.claims, Key(t))
		return false, false
	}
	if !isClaimed {
		l.claims[Key(t)] = claim{producer, now + timing.LongestClaim}
	}
	return false, true
}
