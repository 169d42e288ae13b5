package main

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// A lie makes a good record into one that a broken cluster could have caused.
type lie struct {
	promise, story string
	// The lie is told about an op of this kind that succeeded, and suits it.
	kind  string
	suits func(o *op) bool
	// tell changes the op, and may return more to record after it.
	tell func(o *op) []op
}

func hasEntries(o *op) bool { return len(o.Entries) > 0 }
func isAppend(o *op) bool   { return o.Entries[0].Type == client.Appended }
func isExpiry(o *op) bool   { return o.Entries[0].Type == client.Expired }
func isMark(o *op) bool     { return o.Entries[0].Type == client.Updated && o.Entries[0].Unheard }
func listsUnheard(o *op) bool {
	return slices.ContainsFunc(o.Entries, func(e entry) bool { return e.Unheard })
}
func isResent(o *op) bool { return o.Resent }
func isBatch(o *op) bool  { return len(o.Entries) > 1 }

func edit(change func(o *op)) func(*op) []op {
	return func(o *op) []op {
		change(o)
		return nil
	}
}

// later is after the end of any record.
const later = 24 * time.Hour

// faultFrom returns a fault that begins so long after lateLease's registration, and ends when that is due.
func faultFrom(after time.Duration, absent bool) op {
	return op{Kind: kindFault, Absent: absent, Sent: later + after, Got: later + 10*time.Second}
}

// lateLease adds a fault, and a silent lease that stays for 3 s after its TTL. It is marked unheard so long after
// its TTL, unless that is never. A listing has it 2.5 s after its TTL, with the given warning.
func lateLease(marked time.Duration, warning api.HoldReason, fault op) func(*op) []op {
	return func(o *op) []op {
		const ttl = 10 * time.Second
		const gone, listed = later + ttl + 3*time.Second, later + ttl + 2500*time.Millisecond
		expiry := o.Entries[0]
		expiry.Instance, expiry.Offset = "late", 1<<40
		registration := expiry
		registration.Type = client.Registered
		registration.Offset -= 2
		listing := op{
			Kind: kindLookUp, Filter: filter{Service: expiry.Name}, Entries: []entry{registration}, Held: warning,
			Spans: []span{{Shard: expiry.Shard, Next: expiry.Offset - 1}}, Sent: listed, Got: listed,
		}
		ops := []op{
			fault,
			{Kind: kindWrite, Entries: []entry{registration}, TTL: ttl, Sent: later, Got: later},
			{Kind: kindEntry, Entries: []entry{expiry}, Got: gone},
			listing,
		}
		if marked == never {
			return ops
		}
		mark := registration
		mark.Type, mark.Unheard = client.Updated, true
		mark.Offset++
		return append(ops, op{Kind: kindEntry, Entries: []entry{mark}, Got: later + ttl + marked})
	}
}

var lies = []lie{
	{"P1a", "the read-back lacks an entry", kindReadBack, hasEntries, edit(func(o *op) { o.Entries = o.Entries[1:] })},
	{"P1a", "young entries are trimmed", kindReadBack, isBatch, edit(func(o *op) { o.Spans[0].Horizon = o.Spans[0].End })},
	{"P1a", "a watcher saw an entry that was then dropped", kindEntry, isAppend, edit(func(o *op) { o.Entries[0].Offset += 1 << 40 })},
	{"P1b", "a payload is damaged", kindRead, hasEntries, edit(func(o *op) { o.Entries[0].Sum++ })},
	{"P1b", "a retry is stored again", kindWrite, isAppend, edit(func(o *op) { o.Entries[0].Offset += 1 << 40 })},
	{"P1d", "a refused append is stored", kindWrite, isAppend, edit(func(o *op) { o.Error, o.Refused = "refused", true })},
	{"P1d", "an entry comes from nowhere", kindWrite, isAppend, edit(func(o *op) { o.Kind = "" })},
	{"P1e", "a later append has an earlier position", kindWrite, isAppend, edit(func(o *op) { o.Sent, o.Got = o.Got+time.Hour, o.Got+time.Hour })},
	{"P2a", "a sealed epoch goes on", kindWrite, func(o *op) bool { return o.Entries[0].Epoch > 1 }, edit(func(o *op) { o.Entries[0].Epoch, o.Entries[0].Offset = 0, 1<<40 })},
	{"P2b", "an epoch has two writers", kindWrite, isAppend, edit(func(o *op) { o.Writer = "another" })},
	{"P3a", "a watcher gets an entry twice", kindEntry, isAppend, func(o *op) []op { return []op{*o} }},
	{"P3a", "a watcher misses an entry", kindEntry, isAppend, edit(func(o *op) { o.Entries[0].Offset += 1 << 40 })},
	{"P3b", "a progress mark passes an entry", kindEntry, isAppend, edit(func(o *op) {
		o.Kind, o.Spans = kindProgress, []span{{Shard: o.Entries[0].Shard, Next: o.Entries[0].Offset + 1}}
	})},
	{"P3d", "a snapshot lacks an instance", kindSnapshot, hasEntries, edit(func(o *op) { o.Entries = o.Entries[1:] })},
	{"P3e", "a cursor stops working", kindWatch, func(o *op) bool { return o.Sent > time.Minute }, edit(func(o *op) { o.Error = "bad cursor" })},
	{"P4b", "an old listing is called fresh", kindLookUp, hasEntries, edit(func(o *op) { o.Entries, o.Spans = nil, []span{{Shard: o.Entries[0].Shard}} })},
	{"P4c", "a listing lacks an instance", kindLookUp, func(o *op) bool { return hasEntries(o) && !o.Entries[0].Unheard }, edit(func(o *op) { o.Entries = o.Entries[1:] })},
	{"P4c", "a page skips an event", kindRead, isBatch, edit(func(o *op) { o.Entries = o.Entries[1:] })},
	{"P4d", "a write succeeds with no quorum", kindWrite, isAppend, func(o *op) []op { return []op{{Kind: kindOutage, Sent: o.Sent - 1, Got: o.Got + 1}} }},
	{"P4e", "a write hangs", kindWrite, isAppend, edit(func(o *op) { o.Got += time.Minute })},
	{"P5a", "a lease expires just after a renewal", kindEntry, isExpiry, func(o *op) []op {
		return []op{{Kind: kindRenew, Entries: o.Entries, Sent: o.Got - 900*time.Millisecond, Got: o.Got}}
	}},
	{"P5a", "a live lease is called expired", kindRenew, hasEntries, func(o *op) []op {
		return []op{{Kind: kindRenew, Entries: o.Entries, Error: "gone", Cause: client.ErrNoLease.Error()}}
	}},
	{"P5b", "an expired lease is renewed", kindEntry, isExpiry, func(o *op) []op {
		return []op{{Kind: kindRenew, Entries: o.Entries, Sent: o.Got + 1, Got: o.Got + 2}}
	}},
	{"P5c", "a lease ends twice", kindEntry, isExpiry, edit(func(o *op) { o.Entries[0].Offset += 1 << 40 })},
	{"P5a", "a lease is marked just after a renewal", kindEntry, isMark, func(o *op) []op {
		return []op{{Kind: kindRenew, Entries: o.Entries, Sent: o.Got - 900*time.Millisecond, Got: o.Got - 899*time.Millisecond}}
	}},
	{"P5a", "a lease is marked within a TTL of its registration", kindEntry, isExpiry, lateLease(-time.Millisecond, api.HoldBacklog, faultFrom(time.Second, true))},
	{"P4c", "a listing has an unheard instance as heard", kindLookUp, listsUnheard, edit(func(o *op) {
		o.Entries[slices.IndexFunc(o.Entries, func(e entry) bool { return e.Unheard })].Unheard = false
	})},
	{"P4c", "an unheard lock is offered", kindLookUp, func(o *op) bool {
		return slices.ContainsFunc(o.Entries, func(e entry) bool { return e.Unheard && e.Lock })
	}, edit(func(o *op) { o.Complete = false })},
	{"L1", "a silent lease stays for 3 s too long", kindEntry, isExpiry, lateLease(never, api.HoldBacklog, op{})},
	{"L1", "a lease is held for a node, and none is absent", kindEntry, isExpiry, lateLease(0, api.HoldBacklog, faultFrom(time.Second, false))},
	{"L1", "a lease is held for a node that left long after it", kindEntry, isExpiry, lateLease(0, api.HoldBacklog, faultFrom(9*time.Second, true))},
	{"L1", "a lease is late beside an absent node, and is not marked", kindEntry, isExpiry, lateLease(never, api.HoldBacklog, faultFrom(time.Second, true))},
	{"L1", "a lease is marked late beside an absent node", kindEntry, isExpiry, lateLease(2600*time.Millisecond, api.HoldBacklog, faultFrom(time.Second, true))},
	{"L1", "a held lease is listed without a mark or a warning", kindEntry, isExpiry, lateLease(0, "", faultFrom(time.Second, true))},
	{"L3", "a current watcher is told to resync", kindEntry, isAppend, edit(func(o *op) {
		o.Kind, o.Spans, o.Entries = kindResync, []span{{Shard: o.Entries[0].Shard, Next: o.Entries[0].Offset + 1}}, nil
	})},
	{"D1", "pipelined appends are reordered", kindWrite, func(o *op) bool { return o.Pipelined }, edit(func(o *op) { o.Sent = 0 })},
	{"D2", "part of a batch is missing", kindWrite, isBatch, edit(func(o *op) { o.Entries[1].Offset, o.Entries[1].ID = 1<<40, "elsewhere" })},
	{"D3", "a condition is ignored", kindWrite, func(o *op) bool { return o.IfNext != nil }, edit(func(o *op) { o.IfNext = new(*o.IfNext + 1) })},
	{"D4", "a read is staler than it allowed", kindRead, func(o *op) bool { return o.MaxStaleness > 0 }, edit(func(o *op) { o.Spans[0].Staleness = time.Hour })},
	{"D6", "a saved cursor is lost", kindLoad, func(o *op) bool { return o.Entries[0].ID != "" }, edit(func(o *op) { o.Entries[0].ID = "" })},
	{"P1b", "a repeat with a key is stored again", kindRepeat, hasEntries, edit(func(o *op) { o.Entries[0].Offset += 1 << 40 })},
	{"P1b", "a resent append is stored again", kindWrite, isResent, edit(func(o *op) { o.Entries[0].Offset += 1 << 40 })},
	{"P1d", "a resent append is called refused, and is stored", kindWrite, isResent, edit(func(o *op) { o.Error, o.Refused = "refused", true })},
	{"D1", "a resent append loses its place", kindWrite, isResent, edit(func(o *op) { o.Sent = 0 })},
	{"D9", "a repeat with a key is refused", kindRepeat, hasEntries, edit(func(o *op) { o.Error, o.Refused = "aborted", true })},
	{"D9", "a key is taken for other events", kindWrite, func(o *op) bool { return o.Key != "" }, edit(func(o *op) { o.Reused = true })},
	{"D10", "a resent append gets no verdict", kindWrite, isResent, edit(func(o *op) { o.Error, o.Got = "unknown", o.Sent })},
}

// holderLie needs a lease whose registration was acknowledged, since nobody holds any other.
func holderLie(ops []op) lie {
	held := map[leaseID]bool{}
	for _, o := range ops {
		if o.Kind == kindWrite && o.ok() && o.Entries[0].Type == client.Registered && o.Entries[0].Instance != "contended" {
			held[leaseOf(o.Entries[0])] = true
		}
	}
	return lie{"L2", "a lease expires under its holder", kindEntry, func(o *op) bool { return isExpiry(o) && held[leaseOf(o.Entries[0])] }, func(o *op) []op {
		return []op{{Kind: kindLetGo, Entries: o.Entries, Sent: o.Got + time.Hour}}
	}}
}

func isGuestWrite(o *op) bool { return o.Token != "" }

var tokenLies = []lie{
	{"D7", "a revoked token writes", kindWrite, isGuestWrite, func(o *op) []op {
		o.Token = "old"
		return []op{{Kind: kindRevoke, Token: o.Token}}
	}},
	{"D7", "a token writes beyond its rights", kindWrite, isGuestWrite, edit(func(o *op) { o.Entries[0].Name = "private/" })},
	{"D7", "a good token is denied", kindWrite, isGuestWrite, edit(func(o *op) { o.Error, o.Cause, o.Got = "denied", client.ErrDenied.Error(), 0 })},
}

// lossLies stand in for the others in a record with a loss.
var lossLies = []lie{
	{"P1b", "a lost position is used again", kindWrite, isAppend, edit(func(o *op) { o.Entries[0].Offset = 1 })},
	{"D8", "a read passes a loss in silence", kindReadBack, func(o *op) bool { return o.Spans[0].From > 0 }, edit(func(o *op) { o.Spans[0].From = 0 })},
	{"D8", "a write after the loss is lost too", kindWrite, isAppend, edit(func(o *op) { o.Entries[0].Offset += 1 << 60 })},
	{"D8", "a watcher passes a loss in silence", kindResync, func(*op) bool { return true }, edit(func(o *op) { o.Kind = kindProgress })},
	{"D8", "a loss is given up before it is accepted", kindResync, func(*op) bool { return true }, edit(func(o *op) { o.Got = 0 })},
	{"D8", "an incarnation is used again", kindReadBack, hasEntries, func(o *op) []op {
		first := entry{Type: client.Registered, Shard: o.Spans[0].Shard, Offset: 1 << 60, Incarnation: 1}
		second := first
		second.Offset++
		return []op{{Kind: kindReadBack, Entries: []entry{first, second}, Spans: []span{{Shard: first.Shard, From: first.Offset, Next: first.Offset + 2}}}}
	}},
}

func liesFor(ops []op) []lie {
	has := func(kind string) bool { return slices.ContainsFunc(ops, func(o op) bool { return o.Kind == kind }) }
	switch {
	case has(kindLoss):
		return slices.Concat(lossLies, tokenLies)
	case has(kindGrant):
		return slices.Concat(lies, timerLies, []lie{holderLie(ops)}, tokenLies)
	}
	return slices.Concat(lies, timerLies, []lie{holderLie(ops)})
}

// tamper tells each lie by itself, and fails unless the checker finds a new breach
// of the promise that the lie breaks.
func tamper(ops []op) error {
	before, lies := check(ops).findings, liesFor(ops)
	missed := make([]error, len(lies))
	slots := make(chan struct{}, 6) // Each check has its own copy of the record.
	var checks sync.WaitGroup
	for i, l := range lies {
		slots <- struct{}{}
		checks.Go(func() {
			defer func() { <-slots }()
			if told, ok := l.into(ops); !ok {
				missed[i] = fmt.Errorf("the record has no place for: %s", l.story)
			} else if len(check(told).findings[l.promise]) <= len(before[l.promise]) {
				missed[i] = fmt.Errorf("%s misses: %s", l.promise, l.story)
			} else {
				fmt.Printf("%-3s  catches: %s\n", l.promise, l.story)
			}
		})
	}
	checks.Wait()
	return errors.Join(missed...)
}

// into returns a copy of a record with the lie in it, in the second half if it can.
// A lie about a resync takes the first, since a later one may have no gap to cross.
func (l lie) into(ops []op) ([]op, bool) {
	suits := func(o op) bool { return o.Kind == l.kind && o.ok() && l.suits(&o) }
	i := slices.IndexFunc(ops, suits)
	if i < 0 {
		return nil, false
	}
	if late := slices.IndexFunc(ops[len(ops)/2:], suits); late >= 0 && l.kind != kindResync {
		i = len(ops)/2 + late
	}
	o := ops[i]
	o.Entries, o.Spans = slices.Clone(o.Entries), slices.Clone(o.Spans)
	more := l.tell(&o)
	return slices.Concat(ops[:i], []op{o}, more, ops[i+1:]), true
}
