// Package dedup makes a shard's writes take effect once, however often they are sent.
//
// A client's own retries have the same producer and sequence, and a caller's repeats have
// the same idempotency key. Every replica folds the log into a Table of the outcomes of
// both, which checkpoints keep. The shard's writer also has a Writer for its epoch, which
// knows the writes in flight and judges each attempt.
//
//	admit.go      tell a new write from a retry, which producers.go remembers
//	keys.go       the same for an idempotency key, which keytable.go remembers
//	keyexpiry.go  tell a new key from one that has expired
//	active.go     hold back a pipeline that would outrun the table
//	writer.go     answer the writes in flight, and the retries that wait for them
package dedup

import (
	"encoding/binary"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Config is shared by a node's tables, and never changes.
type Config struct {
	// Entries bounds each shard's table of past writes.
	Entries int
	// MaxKeys bounds each shard's idempotency keys, which are kept for at least KeyLifetime.
	MaxKeys     int
	KeyLifetime time.Duration
	// Seed keys the hashes of idempotency keys. It must be random, since clients choose what is hashed.
	Seed  uint64
	Now   func() time.Duration
	Count func(coverage.Branch)
}

// A Table is one shard's memory of recent writes. It is built from the committed
// records alone, so it is the same on every replica.
type Table struct {
	*Config
	contents
	// tickedAt is a time, on this node's clock, by which the last tick of the keys was committed.
	tickedAt time.Duration
}

type contents struct {
	producers producers
	keys      keyTable
	expiry    keyExpiry
}

// NewTable returns the table of a shard without records.
func NewTable(c *Config) *Table { return &Table{Config: c} }

// Reset empties the table.
func (t *Table) Reset() { t.contents, t.tickedAt = contents{}, 0 }

// ForgetProducers is for a shard that goes on at an offset, without some records before
// it. Idempotency keys from before the loss stay true, so they are kept.
func (t *Table) ForgetProducers(next record.Offset) { t.producers = producers{forgotten: next} }

// Apply takes each committed record, in order.
func (t *Table) Apply(e record.Entry) {
	t.producers.apply(e, t.Entries)
	if e.Record.HasKey() {
		t.applyKey(e)
	} else if e.Record.Kind() == record.KeyTick {
		t.applyKeyTick(e.Offset)
	}
}

// Saved is a Table in a checkpoint. It is embedded there, so its keys must differ from the checkpoint's own.
type Saved struct {
	Producers []byte      `cbor:"4,keyasint"`
	Keys      []savedKeys `cbor:"70,keyasint,omitempty"`
	KeyExpiry keyExpiry   `cbor:"72,keyasint"`
}

// Capture copies the table, which is quick. save sorts and encodes the copy, and may be called outside a turn.
func (t *Table) Capture() (save func() Saved) {
	producers := t.producers.clone()
	saved := Saved{Producers: nil, Keys: t.keys.save(), KeyExpiry: t.expiry}
	return func() Saved {
		saved.Producers = producers.encode()
		return saved
	}
}

// RoughBytes returns about how long the encoding of s is.
func (s *Saved) RoughBytes() int {
	size := len(s.Producers)
	for _, g := range s.Keys {
		size += g.Entries.bytes() + len(g.Tenants)*binary.MaxVarintLen64
	}
	return size
}

// Decode may be called outside a turn, and changes nothing. restore then replaces the table's contents.
func (t *Table) Decode(s Saved) (restore func(), err error) {
	decoded := contents{expiry: s.KeyExpiry}
	if decoded.producers, err = decodeProducers(s.Producers); err != nil {
		return nil, err
	}
	if decoded.keys, err = restoreKeys(s.Keys, t.Seed); err != nil {
		return nil, err
	}
	return func() { t.contents, t.tickedAt = decoded, t.Now() }, nil
}
