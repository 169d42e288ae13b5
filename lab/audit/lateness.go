package main

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/client"
)

// How late a silent lease may go, from docs/guarantees.md.
const (
	quietAfterTrouble = 3 * time.Second
	expirySlack       = 2 * time.Second
	// A node is missed within noticeTakes of a fault's start, and is heard within comeBackTakes of its end.
	noticeTakes, comeBackTakes = time.Second, time.Second
)

// A probe that waits for as long as the pause between probes has met a stall.
const probePause = 100 * time.Millisecond

// probe appends to the stream that is named like a service, and so shares its shard.
// The record then shows when that shard stood still, and who wrote it.
func (l *load) probe(ctx context.Context, service string) {
	for c := l.anyClient(); sleep(ctx, probePause); {
		o, payloads := l.newEvents(service, 1)
		ack, err := c.Append(context.Background(), service, payloads...)
		l.finishWrite(o, ack, err)
	}
}

// listenForWarnings looks up one service, so that no other shard's stall can hide its warnings.
func (l *load) listenForWarnings(ctx context.Context, service string) {
	for c := l.anyClient(); sleep(ctx, 2*probePause); {
		l.discover(context.Background(), c, filter{Service: service}, client.DiscoverOptions{})
	}
}

// A trouble is a time that may delay the expiries of one service.
type trouble struct {
	from, to time.Duration
	stall    bool // Lease time may have stopped.
	absence  bool // A node was out of reach.
	takeover bool // The shard got a new writer, and not by a planned handover.
}

// troubles lists each service's, in order. A new writer with no fault and no stall
// is a planned change, which excuses nothing. A fault that spares the writer
// excuses only the leases that fell silent with an absent node, and were marked unheard on time.
func (c *checker) troubles() map[string][]trouble {
	faults := slices.Collect(c.each(kindFault))
	troubles, last := map[string][]trouble{}, map[string]*op{}
	for o := range c.each(kindWrite) {
		e := o.Entries[0]
		if e.Type != client.Appended || !strings.HasPrefix(e.Name, "service/") {
			continue
		}
		t := trouble{from: o.Sent, to: o.Got, stall: !o.ok() || o.Got-o.Sent >= probePause}
		if before := last[e.Name]; o.ok() && before != nil && mayHaveChangedWriter(before, o) {
			t.takeover = t.stall
			for _, f := range faults {
				if !f.Planned && f.Sent < o.Got && before.Sent < f.Got+quietAfterTrouble {
					t.takeover = true
					// The writer that was replaced may be heard again then.
					troubles[e.Name] = append(troubles[e.Name], trouble{from: f.Got, to: f.Got})
				}
			}
		}
		if o.ok() {
			last[e.Name] = o
		}
		if t.stall || t.takeover {
			troubles[e.Name] = append(troubles[e.Name], t)
		}
	}
	for service := range last {
		for _, f := range faults {
			if f.Absent {
				troubles[service] = append(troubles[service], trouble{from: f.Sent, to: f.Got, absence: true})
			}
			if f.Split {
				troubles[service] = append(troubles[service], trouble{from: f.Sent, to: f.Got, stall: true})
			}
		}
		slices.SortFunc(troubles[service], func(a, b trouble) int { return cmp.Compare(a.from, b.from) })
	}
	return troubles
}

// mayHaveChangedWriter compares two acknowledged probes. An epoch between theirs may
// have had another writer, as when a shard is handed to a node that was just cut off.
func mayHaveChangedWriter(before, after *op) bool {
	return before.Writer != after.Writer || after.Entries[0].Epoch > before.Entries[0].Epoch+1
}

// checkLateness wants a lease to have been marked or expired by its TTL and the documented delays. Only one that
// was marked may expire later. It allows no hold for a mass silence, which takes more clients than the load has.
func (c *checker) checkLateness(l *lease, troubles []trouble) {
	if mark := l.mark(); mark == nil {
		c.checkDue(l, l.ending, 0, false, troubles)
	} else {
		c.checkDue(l, mark, 0, false, troubles)
		c.checkDue(l, l.ending, l.linger(), l.registration.write.Linger == nil, troubles)
	}
}

// checkDue wants a mark or an expiry by a lease's TTL and linger. mayBeHeld lets an absent node put it off.
func (c *checker) checkDue(l *lease, f *fact, linger time.Duration, mayBeHeld bool, troubles []trouble) {
	ttl := l.registration.write.TTL
	calm := l.heard + ttl + linger
	due, at := calm, f.known
	for _, t := range troubles {
		if t.from > min(at, due+expirySlack) {
			break
		}
		if t.absence {
			if mayBeHeld && l.fellSilentWith(t, due, troubles) {
				due = max(due, t.to+comeBackTakes+max(ttl, quietAfterTrouble))
			}
			continue
		}
		if t.to > l.heard && t.stall {
			due += t.to - max(t.from, l.heard)
		}
		if t.to > l.heard && t.takeover {
			due += ttl + linger
		}
		due = max(due, t.to+quietAfterTrouble)
	}
	if due == calm {
		c.undisturbed++
		c.noteWorst("the latest mark or expiry, after it was due, with no trouble", at-due)
	} else {
		c.noteWorst("the latest mark or expiry, after it was due, with trouble", at-due)
	}
	if at > due+expirySlack {
		c.breach("L1", "%+v, with a TTL of %v, was silent from %v and due at %v, but not known until %v", f.entry, ttl, l.heard, due, at)
	}
}

// fellSilentWith reports whether a lease had time left when a node went out of reach, as far as its
// writer knows, and missed a renewal before that node was back. It was otherwise due at due.
func (l *lease) fellSilentWith(absence trouble, due time.Duration, troubles []trouble) bool {
	ttl := l.registration.write.TTL
	if absence.to+comeBackTakes < l.renewed+ttl/2 {
		return false
	}
	hadTimeLeft := absence.from-noticeTakes <= due-ttl/3
	for _, t := range troubles {
		if t.to > l.renewed && t.from < absence.to {
			// A stall moves the lease's deadline, and a writer that takes over knows of no earlier renewal.
			hadTimeLeft = hadTimeLeft || t.stall || t.takeover
		}
	}
	return hadTimeLeft
}

// checkWarnings wants a warning on each listing that has a lease late and unmarked, whatever the cause.
func (c *checker) checkWarnings(leases map[leaseID]*lease, troubles map[string][]trouble) {
	for o := range c.each(kindLookUp) {
		for _, e := range o.Entries {
			l, i := leases[leaseOf(e)], slices.IndexFunc(o.Spans, func(s span) bool { return s.Shard == e.Shard })
			if l == nil || i < 0 || e.Unheard {
				continue
			}
			ttl, asOf := l.registration.write.TTL, o.Sent-o.Spans[i].Staleness
			if o.Held == "" && asOf > l.heard+ttl+expirySlack && asOf > l.readBy(troubles[e.Name])+ttl+expirySlack {
				c.breach("L1", "%+v, with a TTL of %v, was silent from %v, and is listed as of %v without a warning", e, ttl, l.heard, asOf)
			}
		}
	}
}

// readBy returns when the writer had read a lease's last renewal, which may have waited
// out a stall, or in a node that was frozen.
func (l *lease) readBy(troubles []trouble) time.Duration {
	at := l.heard
	for _, t := range troubles {
		switch {
		case t.stall && t.from <= at+2*probePause: // One probe may time out, and the next go on waiting.
			at = max(at, t.to)
		case t.absence && t.from <= l.heard && l.heard <= t.to+comeBackTakes:
			at = max(at, t.to+comeBackTakes)
		}
	}
	return at
}
