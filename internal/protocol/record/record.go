// Package record defines what a shard's log is made of, and how it is numbered.
//
// A record is encoded once, by its writer, and the same bytes are replicated,
// stored and read back:
//
//	kind | flags   1 byte
//	name           1 byte of length, then the bytes
//	key            if flagged, and only before an origin: a Key (20 bytes)
//	origin         if flagged: producer (8 bytes), sequence and sequence-floor (uvarints)
//	token          if flagged, and only after an origin: a serial (uvarint)
//	data           the rest
package record

import (
	"encoding/binary"
	"errors"
)

// ShardID names one of the cluster's ordered logs.
type ShardID uint32

// Epoch numbers a shard's spells with one writer and one set of replicas, from 1.
type Epoch uint64

// Offset numbers a shard's records. Offsets start at 0 and run on across epochs.
type Offset uint64

// Kind says what a record means. The first five match api.Entry_Kind.
type Kind uint8

const (
	Event Kind = iota
	Registered
	Updated
	Deregistered
	Expired
	// CursorSaved sets a named cursor, or deletes it if the data is empty.
	CursorSaved
	// Refused stands in for a write whose condition failed, so that every other
	// attempt at that write fails too. Its data is one byte, the reason.
	Refused
	// KeyTick marks the passing of time, by which idempotency keys expire.
	KeyTick
	kinds
)

// IsChange reports whether k is a change to the registry.
func (k Kind) IsChange() bool { return k >= Registered && k <= Expired }

const (
	kindMask   = 0x0f
	flagOrigin = 0x10
	flagMore   = 0x20
	flagKey    = 0x40
	flagToken  = 0x80
)

// Origin identifies the write that made a record. Only a write's first record
// has one, and records that the writer makes by itself have none.
type Origin struct {
	Producer uint64
	Sequence uint64
	// Floor is the lowest sequence that the producer may still ask about.
	Floor uint64
	// Token is the serial of the token that the write is charged to. It is 0 for
	// events without a key, and in a cluster without tokens.
	Token uint64
}

// KeyBytes is the size of a Key.
const KeyBytes = 20

// A Key is an idempotency key as the log keeps it: a KeyID, and then a hash of the
// write's contents.
type Key [KeyBytes]byte

// A KeyID is a hash of an idempotency key and of whom it belongs to.
type KeyID [KeyBytes - 8]byte

// NewKey joins the two parts of a Key.
func NewKey(id KeyID, contents uint64) Key {
	return Key(binary.LittleEndian.AppendUint64(id[:], contents))
}

// ID returns the part that writes with the same key share, whatever their contents.
func (k Key) ID() KeyID { return KeyID(k[:]) }

// A Record is immutable. Its methods assume that it came from New or passed Check.
type Record []byte

// New encodes a record. more says that the next record is part of the same write.
func New(kind Kind, name string, origin Origin, more bool, data []byte) Record {
	return NewKeyed(kind, name, origin, nil, more, data)
}

// NewKeyed is New for the first record of a write that may have an idempotency key.
func NewKeyed(kind Kind, name string, origin Origin, key *Key, more bool, data []byte) Record {
	var scratch [KeyBytes + 8 + 3*binary.MaxVarintLen64]byte
	head, from := byte(kind), scratch[:0]
	if more {
		head |= flagMore
	}
	if origin.Producer != 0 {
		head |= flagOrigin
		if key != nil {
			head |= flagKey
			from = append(from, key[:]...)
		}
		from = binary.LittleEndian.AppendUint64(from, origin.Producer)
		from = binary.AppendUvarint(from, origin.Sequence)
		from = binary.AppendUvarint(from, origin.Sequence-origin.Floor)
		if origin.Token != 0 {
			head |= flagToken
			from = binary.AppendUvarint(from, origin.Token)
		}
	}
	r := make(Record, 0, 2+len(name)+len(from)+len(data))
	r = append(r, head, byte(len(name)))
	return append(append(append(r, name...), from...), data...)
}

var errMalformed = errors.New("malformed record")

// Check validates bytes that came from the network or the disk.
func (r Record) Check() error {
	if len(r) < 2 || r.Kind() >= kinds || len(r) < 2+int(r[1]) {
		return errMalformed
	}
	if _, data, ok := r.split(); !ok || (r.Kind() == Refused && len(data) != 1) {
		return errMalformed
	}
	return nil
}

// Kind returns what the record means.
func (r Record) Kind() Kind { return Kind(r[0] & kindMask) }

// More reports whether the next record belongs to the same write. Nothing that
// is stored, copied or committed ever ends at such a record.
func (r Record) More() bool { return r[0]&flagMore != 0 }

// beginsWrite reports whether r is the first record of its write. Only a client's
// events share a write, and the first of those has an origin.
func (r Record) beginsWrite() bool { return r.Kind() != Event || r[0]&flagOrigin != 0 }

// Name returns the record's stream, service or cursor name.
func (r Record) Name() []byte { return r[2 : 2+int(r[1])] }

// Origin returns the record's origin, or zero if it has none.
func (r Record) Origin() Origin {
	origin, _, _ := r.split()
	return origin
}

// HasKey reports whether the record has an idempotency key.
func (r Record) HasKey() bool { return r[0]&flagKey != 0 }

// Key returns the idempotency key of a record that has one.
func (r Record) Key() Key { return Key(r[2+int(r[1]):]) }

// Data returns the record's payload.
func (r Record) Data() []byte {
	_, data, _ := r.split()
	return data
}

func (r Record) split() (origin Origin, data []byte, ok bool) {
	rest := r[2+int(r[1]):]
	if r[0]&flagOrigin == 0 {
		return origin, rest, !r.HasKey()
	}
	if r.HasKey() {
		rest = rest[min(KeyBytes, len(rest)):]
	}
	if len(rest) < 8 {
		return origin, nil, false
	}
	producer := binary.LittleEndian.Uint64(rest)
	sequence, n := binary.Uvarint(rest[8:])
	if n <= 0 {
		return origin, nil, false
	}
	ahead, m := binary.Uvarint(rest[8+n:])
	if m <= 0 || ahead > sequence {
		return origin, nil, false
	}
	origin, rest = Origin{Producer: producer, Sequence: sequence, Floor: sequence - ahead}, rest[8+n+m:]
	if r[0]&flagToken == 0 {
		return origin, rest, true
	}
	origin.Token, n = binary.Uvarint(rest)
	if n <= 0 {
		return Origin{}, nil, false
	}
	return origin, rest[n:], true
}

// An Entry is a record at its place in a shard.
type Entry struct {
	Epoch  Epoch
	Offset Offset
	Record Record
}

// A Run is consecutive records of one epoch. It holds whole writes.
type Run struct {
	Shard   ShardID
	Epoch   Epoch
	First   Offset
	Records []Record
}

// End returns the offset after the run's last record.
func (r Run) End() Offset { return r.First + Offset(len(r.Records)) }
