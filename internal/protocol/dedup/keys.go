package dedup

import (
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Idempotency keys make the writes of different producers one write. The first to be
// numbered carries the key in its record, and the key table remembers its outcome.
// Each later one is numbered as a refusal. It therefore commits after the first or not
// at all, so it needs no special care while the first is pending or its epoch is ending.
//
// Keys expire by the log, not by each replica's clock. While a shard has keys, its
// writer appends a tick each time an interval has passed since it applied the previous
// one. A tick is applied only after it is committed, so ticks are at least an interval
// apart whoever writes them, and a failover can delay expiry but never hasten it.

// Repeated is the refusal of a write whose key an earlier write with the same contents
// has. Clients never see it: they get FirstOutcome instead.
const Repeated byte = 0xff

// A KeyStatus is what a writer knows of an idempotency key.
type KeyStatus uint8

const (
	// KeyNew: no write has the key, and there is room for it.
	KeyNew KeyStatus = iota
	// KeyRepeated: a pending or committed write has the key, and the same contents.
	KeyRepeated
	// KeyRefused: the same, but that write was refused.
	KeyRefused
	// KeyReused: a pending or committed write has the key, and other contents.
	KeyReused
	// KeyWithoutRoom: no write has the key, and the tenant can't have any more.
	KeyWithoutRoom
	// KeyOutdated: no write has the key, but one may have had it before it expired.
	KeyOutdated
)

// CheckKey looks a key up for a write of a tenant that Admit has accepted.
// If all of the first write's events are among those lost, the key is new again. A write without events is a registration.
func (w *Writer) CheckKey(key record.Key, dates KeyDates, tenant access.Tenant, events int, lost record.Ranges) KeyStatus {
	table := &w.keys
	pending, found := w.pendingKeys[key.ID()]
	first, refused := pending.key, pending.refused
	if !found {
		// A pending tick is applied before this write, so what it drops is already gone.
		var outcome Outcome
		first, outcome, found = table.find(key, w.tickPending, w.Seed)
		refused = outcome.Refusal != 0
		if stored := outcome.stored(events); first == key && stored.From < stored.To {
			found = lost.Reach(stored.From) < stored.To
		}
	}
	expiry := w.expiry
	if w.tickPending {
		expiry = expiry.afterTick(table)
	}
	switch {
	case found && first == key:
		w.Count(coverage.KeyRepeated)
		if refused {
			return KeyRefused
		}
		return KeyRepeated
	case found:
		w.Count(coverage.KeyReused)
		return KeyReused
	case !expiry.provesNew(dates):
		w.Count(coverage.KeyOutdated)
		return KeyOutdated
	case !w.hasRoomForKey(tenant, events == 0):
		w.Count(coverage.KeysFull)
		return KeyWithoutRoom
	}
	return KeyNew
}

// RegistrationReserve is the part of MaxKeys that registrations may have beyond it, so that appends never stop them.
const RegistrationReserve = 16

func (w *Writer) hasRoomForKey(tenant access.Tenant, registration bool) bool {
	// Counting every pending key as this tenant's errs on the safe side, and briefly.
	table, wanted, limit := &w.keys, len(w.pendingKeys)+1, w.MaxKeys
	held, most := table.held.Share(tenant, limit)
	if 2*(held+wanted) <= most {
		return true // It leaves all that can be set aside.
	}
	if registration { // The rest of the share is for appends, or a flood of these would take each key that came free.
		reserve := limit / RegistrationReserve
		return table.held.Total()+wanted <= limit+reserve && w.fromReserve.Take(tenant, 1, reserve/(keyTicks+1))
	}
	interval := host.Padded(w.KeyLifetime / keyTicks)
	sinceTick := min(float64(w.Now()-w.tickedAt)/float64(interval), 1)
	return held+wanted+table.setAside(tenant, most, sinceTick) <= most
}

// setAside returns the room that a tenant needs to go on at half the rate that its share can
// sustain, until its present keys have expired. Keys expire a whole lifetime after they came, so
// one that used up its share early would otherwise get no key for the rest of that time.
// sinceTick is in intervals.
func (t *keyTable) setAside(tenant access.Tenant, share int, sinceTick float64) (room int) {
	perInterval := float64(share) / (keyTicks + 1) / 2
	freed := 0
	for i, g := range t.generations {
		intervalsLeft := float64(keyTicks+2-len(t.generations)+i) - sinceTick
		room = max(room, int(perInterval*intervalsLeft)-freed)
		freed += g.byTenant[tenant]
	}
	return room
}

// FirstOutcome returns the outcome of the committed write that has this key and these
// contents. It is Forgotten if the key has expired.
func (t *Table) FirstOutcome(key record.Key) Outcome {
	first, outcome, found := t.keys.find(key, false, t.Seed)
	if !found || first != key {
		return Outcome{Status: Forgotten}
	}
	return outcome
}

// applyKey remembers the key that e carries.
func (t *Table) applyKey(e record.Entry) {
	if t.keys.held.Total() == 0 {
		t.tickedAt = t.Now()
	}
	t.keys.add(e.Record.Key(), e.Record.Origin().Tenant, pastWriteOf(e, 0).outcome(), t.Seed)
}

func (t *Table) applyKeyTick(offset record.Offset) {
	t.expiry = t.expiry.afterTick(&t.keys)
	t.expiry.Ticked = offset + 1
	t.keys.tick()
	t.tickedAt = t.Now()
}

// DueTick returns a tick of the keys, which the caller must append, or nil if none is due.
func (w *Writer) DueTick(now time.Duration) record.Record {
	if w.keys.held.Total() == 0 || w.tickPending || now-w.tickedAt < host.Padded(w.KeyLifetime/keyTicks) {
		return nil
	}
	w.Count(coverage.KeysTicked)
	w.tickPending = true
	return record.New(record.KeyTick, "", record.Origin{}, false, nil)
}
