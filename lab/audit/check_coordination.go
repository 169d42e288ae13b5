package main

import (
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"

	"github.com/harborline/tideline/client"
)

// checkGroup wants every event of the group's streams to be handled, and none to be delivered before
// the one ahead of it has been. An event may be repeated, with those after it, in order.
func (c *checker) checkGroup() {
	firstHandled, last := map[position]*op{}, map[[2]string]*op{}
	for o := range c.each(kindDelivery) {
		e := o.Entries[0]
		events := c.history(e.Shard, filter{Stream: e.Name}).facts
		i := below(events, e.Offset)
		if i == len(events) || events[i].entry != e {
			c.breach("G1", "a member in %s got %+v, which is not in the log", o.Client, e)
			continue
		}
		if i > 0 {
			if ahead := firstHandled[position{e.Shard, events[i-1].Offset}]; ahead == nil || ahead.Got > o.Sent {
				c.breach("G2", "a member in %s got %+v at %v, before %+v was handled", o.Client, e, o.Sent, events[i-1].entry)
			}
		}
		if before := last[[2]string{o.Client, e.Name}]; before != nil && before.Got > o.Sent {
			c.breach("G2", "the member in %s had %+v and %+v in hand at once", o.Client, before.Entries[0], e)
		}
		last[[2]string{o.Client, e.Name}] = o
		if at := (position{e.Shard, e.Offset}); o.ok() && firstHandled[at] == nil {
			firstHandled[at] = o
		}
	}
	for at, f := range c.facts {
		if f.Type == client.Appended && strings.HasPrefix(f.Name, sharedStreams) && firstHandled[at] == nil {
			c.breach("G1", "the group never handled %+v", f.entry)
		}
	}
}

// checkAttempts wants an attempt to count no failure that didn't happen, and one that counts a failure to come after
// the delay that it asked for. A fault may leave a failure uncounted, with its delay, but not nearly all of them.
func (c *checker) checkAttempts() {
	const enoughToJudge = 10
	failures, last := map[position]uint64{}, map[position]*op{}
	retries, counted := 0, 0
	for o := range c.each(kindDelivery) {
		if o.TellsNoAttempt {
			continue
		}
		e := o.Entries[0]
		at := position{e.Shard, e.Offset}
		if o.Attempt < 1 || o.Attempt > 1+failures[at] {
			c.breach("G6", "a member in %s got %+v as attempt %d, after %d failures", o.Client, e, o.Attempt, failures[at])
		}
		if before := last[at]; before != nil && !before.ok() {
			retries++
			if o.Attempt > before.Attempt {
				counted++
			}
			if waited := o.Sent - before.Got; o.Attempt > before.Attempt && waited < before.RetryAfter {
				c.breach("G6", "%+v came again after %v, and the member in %s had asked for %v", e, waited, before.Client, before.RetryAfter)
			}
		}
		if last[at] = o; !o.ok() {
			failures[at]++
		}
	}
	if retries >= enoughToJudge && counted < retries/4 {
		c.breach("G6", "only %d of %d failures were counted", counted, retries)
	}
}

// checkLock wants no client to hold the lock once one with a higher token has, and fenced appends to be in the order of their tokens.
func (c *checker) checkLock() {
	claims := slices.Collect(c.each(kindHeld))
	for _, o := range claims {
		if i := slices.IndexFunc(claims, func(next *op) bool { return next.Fence > o.Fence && next.Got < o.Sent }); i >= 0 {
			c.breach("K1", "token %d in %s held the lock by %v, and token %d in %s still did at %v",
				claims[i].Fence, claims[i].Client, claims[i].Got, o.Fence, o.Client, o.Sent)
		}
	}
	for _, facts := range c.shards {
		latest := uint64(0)
		for _, f := range facts {
			if f.write == nil || f.write.Fence == 0 {
				continue
			}
			if f.write.Fence < latest {
				c.breach("K2", "%+v has token %d, and follows token %d", f.entry, f.write.Fence, latest)
			}
			latest = max(latest, f.write.Fence)
		}
	}
}

// valueModel is one key. Every value is unique, and "" is none.
var valueModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		o := input.(*op)
		holds := o.IfValue == nil || *o.IfValue == state
		switch {
		case o.Kind == kindGet:
			return o.Entries[0].ID == state, state
		case o.failedWith(client.ErrConflict):
			return !holds, state
		case holds:
			return true, o.Entries[0].ID
		}
		return !o.ok(), state
	},
}

// checkValues wants each key to be linearizable. A write of unknown outcome may take effect once, at any later time.
func (c *checker) checkValues() {
	byKey := map[string][]porcupine.Operation{}
	for o := range c.each(kindGet, kindPut) {
		call := porcupine.Operation{Input: o, Call: int64(o.Sent), Return: int64(o.Got)}
		switch {
		case o.ok() || o.failedWith(client.ErrConflict):
		case o.Kind == kindGet || o.Refused:
			continue
		default:
			call.Return = int64(never)
		}
		byKey[o.Entries[0].Name] = append(byKey[o.Entries[0].Name], call)
	}
	for key, calls := range byKey {
		if !porcupine.CheckOperations(valueModel, calls) {
			c.breach("V1", "the %d calls on the key %s have no legal order", len(calls), key)
		}
	}
}
