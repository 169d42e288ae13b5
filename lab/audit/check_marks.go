package main

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/client"
)

// findFlips finds the updates that the cluster made itself, to mark a lease unheard or revive it.
// They change nothing else. After a loss, a flip may follow any earlier state, since the later ones may be lost.
func (c *checker) findFlips() {
	for _, facts := range c.shards {
		before := map[leaseID][]*fact{}
		for _, f := range facts {
			if f.Type != client.Registered && f.Type != client.Updated {
				continue
			}
			states := append(before[leaseOf(f.entry)], f)
			before[leaseOf(f.entry)] = states
			if len(c.losses) == 0 {
				states = states[max(len(states)-2, 0):]
			}
			f.flip = f.Type == client.Updated && slices.ContainsFunc(states, func(earlier *fact) bool {
				return earlier.ID == f.ID && earlier.Sum == f.Sum && earlier.Unheard != f.Unheard
			})
		}
	}
}

// mark returns what has marked the lease, if it is unheard after all that has been replayed.
func (l *lease) mark() *fact {
	if last := len(l.flips) - 1; last >= 0 && l.flips[last].Unheard {
		return l.flips[last]
	}
	return nil
}

// checkMarks wants no mark made, or left in force, between the answer to a renewal and a TTL after its sending.
func (c *checker) checkMarks(l *lease) {
	write := l.registration.write
	for i, mark := range l.flips {
		if !mark.Unheard {
			continue
		}
		revived := never
		if i+1 < len(l.flips) {
			revived = l.flips[i+1].after
		}
		if mark.known < write.Sent+write.TTL {
			c.breach("P5a", "%+v was known at %v, within a TTL of its registration at %v", mark.entry, mark.known, write.Sent)
		}
		for _, o := range l.renewals {
			safeUntil := o.Sent + write.TTL
			if o.Got <= mark.after && mark.known < safeUntil || max(o.Got, mark.known) < min(safeUntil, revived) {
				c.breach("P5a", "%+v was known at %v, and a renewal from %v to %v made the lease safe until %v", mark.entry, mark.known, o.Sent, o.Got, safeUntil)
			}
		}
	}
}

// dateBeginnings finds for each fact a time before which it was not made: when the last write below it was sent.
func (c *checker) dateBeginnings() {
	for _, facts := range c.shards {
		var latest time.Duration
		for _, f := range facts {
			latest = max(latest, f.sent())
			f.after = latest
		}
	}
}

// offeredOf returns what a look-up that listed these entries should have listed of the live ones.
// The documents leave open which of a service's unheard instances refill it, but not how many may.
func offeredOf(live, listed []entry) (want []entry) {
	services := map[string][]entry{}
	for _, e := range live {
		services[e.Name] = append(services[e.Name], e)
	}
	for _, name := range slices.Sorted(maps.Keys(services)) {
		var heard int
		var spares, refill []entry
		for _, e := range services[name] {
			switch {
			case !e.Unheard:
				if want = append(want, e); !e.Draining {
					heard++
				}
			case !e.Draining && !e.Lock:
				spares = append(spares, e)
			}
		}
		for _, spare := range spares {
			if len(refill) < len(spares)-heard && slices.ContainsFunc(listed, func(e entry) bool { return leaseOf(e) == leaseOf(spare) }) {
				refill = append(refill, spare)
			}
		}
		if heard+len(refill) == 0 {
			refill = spares // Marks never empty a service.
		}
		want = append(want, refill...)
	}
	return want
}
