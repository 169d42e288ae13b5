// Package giveway decides when the writes to a busy name wait for one that they keep overtaking.
// A shard's writer holds back other producers by it, and a gateway its other callers. Safety doesn't depend on it.
package giveway

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A Key is what a write changes: a name, or one instance of a service.
type Key struct{ name, instance string }

// KeyOf returns w's.
func KeyOf(w *api.Write) Key { return Key{w.Name, cmp.Or(w.Register, w.Update).GetInstance()} }

// Compare orders keys.
func (k Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(k.name, other.name), cmp.Compare(k.instance, other.instance))
}

// Waits reports whether w is of a kind that a pause of its key holds back.
func Waits(w *api.Write) bool {
	removesFence := w.FenceChange != nil && w.MaxRevision != nil
	return len(w.Events) > 0 || w.Update != nil || w.Fence != nil && !removesFence || w.Command.GetOperation() == api.OpSetTimer
}

// A Pause follows the attempts to replace or destroy one key. The zero value has seen none.
type Pause struct {
	// Another attempt before repeatBy begins a pause, unless it comes before restsUntil.
	repeatBy, until, restsUntil time.Duration
}

// Attempt notes one. A repeat begins a pause that is long enough for the next, if that takes as long to come.
// Whatever callers send, the key is paused for half of the time at most.
func (p *Pause) Attempt(now time.Duration) {
	if now < p.repeatBy && now >= p.restsUntil {
		roundTrip := now - (p.repeatBy - timing.SlowestRepeat)
		length := roundTrip + timing.LongestYield
		p.until, p.restsUntil = now+length, now+2*length
	}
	p.repeatBy = now + timing.SlowestRepeat
}

// Left is how much longer writes wait, if it is positive.
func (p *Pause) Left(now time.Duration) time.Duration { return p.until - now }
