package shardlog

import (
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/fairshare"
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
	// KeyReused: a pending or committed write has the key, and other contents.
	KeyReused
	// KeyWithoutRoom: no write has the key, and the family can't have any more.
	KeyWithoutRoom
	// KeyOutdated: no write has the key, but one may have had it before it expired.
	KeyOutdated
)

// CheckKey looks a key up for a write of a token family that Admit has accepted.
// If all of the first write's events have been given up, the key is new again. A write without events is a registration.
func (s *Shard) CheckKey(key record.Key, dates KeyDates, tenant access.Tenant, events int) KeyStatus {
	w, table := s.writer, &s.state.keys
	first, found := w.pendingKeys[key.ID()]
	if !found {
		// A pending tick is applied before this write, so what it drops is already gone.
		var outcome Outcome
		first, outcome, found = table.find(key, w.tickPending, s.log.producerSeed)
		if stored := outcome.stored(events); first == key && stored.From < stored.To {
			found = s.Info().Lost.Reach(stored.From) < stored.To
		}
	}
	expiry := s.state.keyExpiry
	if w.tickPending {
		expiry = expiry.afterTick(table)
	}
	switch {
	case found && first == key:
		s.log.Count(coverage.KeyRepeated)
		return KeyRepeated
	case found:
		s.log.Count(coverage.KeyReused)
		return KeyReused
	case !expiry.provesNew(dates):
		s.log.Count(coverage.KeyOutdated)
		return KeyOutdated
	case !s.hasRoomForKey(tenant, events == 0):
		s.log.Count(coverage.KeysFull)
		return KeyWithoutRoom
	}
	return KeyNew
}

// RegistrationReserve is the part of MaxKeys that registrations may have beyond it, so that appends never stop them.
const RegistrationReserve = 16

func (s *Shard) hasRoomForKey(tenant access.Tenant, registration bool) bool {
	// Counting every pending key as this family's errs on the safe side, and briefly.
	table, wanted, limit := &s.state.keys, len(s.writer.pendingKeys)+1, s.log.MaxKeys
	if registration {
		reserve := limit / RegistrationReserve
		return table.held.Fits(tenant, wanted, limit) ||
			(table.held.Total()+wanted <= limit+reserve && s.writer.fromReserve.Take(tenant, 1, reserve/(keyTicks+1)))
	}
	held, most := table.held.Share(tenant, limit)
	if 2*(held+wanted) <= most {
		return true // It leaves all that can be set aside.
	}
	interval := host.Padded(s.log.KeyLifetime / keyTicks)
	sinceTick := min(float64(s.log.Now()-s.state.keysTickedAt)/float64(interval), 1)
	return held+wanted+table.setAside(tenant, most, sinceTick) <= most
}

// setAside returns the room that a family needs to go on at half the rate that its share can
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
func (s *Shard) FirstOutcome(key record.Key) Outcome {
	first, outcome, found := s.state.keys.find(key, false, s.log.producerSeed)
	if !found || first != key {
		return Outcome{Status: Forgotten}
	}
	return outcome
}

// applyKey remembers the key that e carries.
func (s *Shard) applyKey(e record.Entry) {
	st, key := &s.state, e.Record.Key()
	if st.keys.held.Total() == 0 {
		st.keysTickedAt = s.log.Now()
	}
	st.keys.add(key, e.Record.Origin().Tenant, pastWriteOf(e, 0).outcome(), s.log.producerSeed)
	if s.writer != nil {
		delete(s.writer.pendingKeys, key.ID())
	}
}

func (s *Shard) applyKeyTick(offset record.Offset) {
	s.state.keyExpiry = s.state.keyExpiry.afterTick(&s.state.keys)
	s.state.keyExpiry.Ticked = offset + 1
	s.state.keys.tick()
	s.state.keysTickedAt = s.log.Now()
	if s.writer != nil {
		s.writer.tickPending, s.writer.fromReserve = false, fairshare.Account{}
	}
}

// tickKeysIfDue appends a tick, if this node is the writer and one is due.
func (s *Shard) tickKeysIfDue(now time.Duration) {
	if s.state.keys.held.Total() == 0 || !s.Serving() || s.writer.tickPending {
		return
	}
	if now-s.state.keysTickedAt < host.Padded(s.log.KeyLifetime/keyTicks) {
		return
	}
	s.log.Count(coverage.KeysTicked)
	s.writer.tickPending = true
	s.Append([]record.Record{record.New(record.KeyTick, "", record.Origin{}, false, nil)}, nil)
}
