// Package record defines what a shard's log is made of, and how it is numbered.
//
// A record is encoded once, by its writer, and the same bytes are replicated,
// stored and read back:
//
//	kind | flags   1 byte
//	name           1 byte of length, then the bytes
//	extension      if the kind is 15: the real kind (1 byte), a length (uvarint), and Fields
//	key            if flagged, and only before an origin: a Key (20 bytes)
//	origin         if flagged: producer (8 bytes), sequence and sequence-floor (uvarints)
//	tenant         if flagged, and only after an origin: its number (uvarint)
//	data           the rest
//
// Only a record that has fields, or whose kind is 15 or more, has an extension.
package record

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/reuse"
)

// ShardID names one of the cluster's ordered logs.
type ShardID uint32

// Epoch numbers a shard's spells with one writer and one set of replicas, from 1.
type Epoch uint64

// Offset numbers a shard's records. Offsets start at 0 and run on across epochs.
type Offset uint64

// Kind says what a record means. The first five match api.Entry_Kind. A node takes a kind
// that it doesn't know for damage, so a new one must wait for a new cluster version.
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
	// FenceChanged is a write that has nothing but its TagFence.
	FenceChanged
	// Command belongs to the state machine that its TagMachine names, which alone knows what its data means.
	Command
	// Deleted ends a stream. Its earlier events are removed, and its name counts as new.
	Deleted
	// Removed stands in for a record that a disk has purged. No writer appends one: see removal.go.
	Removed
	kinds
)

// IsChange reports whether k is a change to the registry.
func (k Kind) IsChange() bool { return k >= Registered && k <= Expired }

const (
	kindMask   = 0x0f
	flagOrigin = 0x10
	flagMore   = 0x20
	flagKey    = 0x40
	flagTenant = 0x80

	// extended stands in for the kind of a record that has an extension.
	extended Kind = kindMask
)

// Origin identifies the write that made a record. Only a write's first record
// has one, and records that the writer makes by itself have none.
type Origin struct {
	Producer uint64
	Sequence uint64
	// Floor is the lowest sequence that the producer may still ask about.
	Floor uint64
	// Tenant is whom the write is charged to. It is 0 for
	// events without a key, and in a cluster without tokens.
	Tenant access.Tenant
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

// A Record is immutable. Its methods assume that it came from Parts.Encode or passed Check.
type Record []byte

// Parts is what a record is made of.
type Parts struct {
	Kind Kind
	// Name is at most 255 bytes.
	Name   string
	Origin Origin
	// Key is the write's idempotency key, if any. It is kept only with an Origin.
	Key *Key
	// More says that the next record is part of the same write.
	More   bool
	Fields Fields
	Data   []byte
}

// New encodes a record that has no key and no fields.
func New(kind Kind, name string, origin Origin, more bool, data []byte) Record {
	return Parts{Kind: kind, Name: name, Origin: origin, More: more, Data: data}.Encode()
}

// Encode returns the record, in one allocation.
func (p Parts) Encode() Record { return p.EncodeIn(nil) }

// EncodeIn returns the record, in memory from a slab.
func (p *Parts) EncodeIn(slab *reuse.Slab[byte]) Record {
	return append(p.appendHead(slab.Take(p.headBytes() + len(p.Data))[:0]), p.Data...)
}

func (p *Parts) isExtended() bool { return len(p.Fields) > 0 || p.Kind >= extended }

func uvarintBytes(n uint64) int { return (bits.Len64(n|1) + 6) / 7 }

// headBytes returns how much appendHead appends.
func (p *Parts) headBytes() int {
	size := 2 + len(p.Name)
	if p.isExtended() {
		size += 1 + uvarintBytes(uint64(len(p.Fields))) + len(p.Fields)
	}
	if origin := &p.Origin; origin.Producer != 0 {
		size += 8 + uvarintBytes(origin.Sequence) + uvarintBytes(origin.Sequence-origin.Floor)
		if p.Key != nil {
			size += KeyBytes
		}
		if origin.Tenant != access.NoTenant {
			size += uvarintBytes(uint64(origin.Tenant))
		}
	}
	return size
}

// appendHead appends all of the record but its data.
func (p *Parts) appendHead(b []byte) []byte {
	flags := byte(p.Kind)
	if p.isExtended() {
		flags = byte(extended)
	}
	if p.More {
		flags |= flagMore
	}
	first := len(b)
	if b = append(append(b, 0, byte(len(p.Name))), p.Name...); p.isExtended() {
		b = append(binary.AppendUvarint(append(b, byte(p.Kind)), uint64(len(p.Fields))), p.Fields...)
	}
	if origin := &p.Origin; origin.Producer != 0 {
		flags |= flagOrigin
		if p.Key != nil {
			flags |= flagKey
			b = append(b, p.Key[:]...)
		}
		b = binary.LittleEndian.AppendUint64(b, origin.Producer)
		b = binary.AppendUvarint(b, origin.Sequence)
		b = binary.AppendUvarint(b, origin.Sequence-origin.Floor)
		if origin.Tenant != access.NoTenant {
			flags |= flagTenant
			b = binary.AppendUvarint(b, uint64(origin.Tenant))
		}
	}
	b[first] = flags
	return b
}

var errMalformed = errors.New("malformed record")

// Check validates bytes that came from the network or the disk.
func (r Record) Check() error {
	if len(r) < 2 || len(r) < 2+int(r[1]) {
		return errMalformed
	}
	if r.isExtended() {
		if fields, _, ok := r.extension(); !ok || !fields.wellFormed() {
			return errMalformed
		}
	}
	if _, data, ok := r.split(); !ok || r.Kind() >= kinds || (r.Kind() == Refused && len(data) != 1) {
		return errMalformed
	}
	return nil
}

// Kind returns what the record means.
func (r Record) Kind() Kind {
	if r.isExtended() {
		return Kind(r.afterName()[0])
	}
	return Kind(r[0] & kindMask)
}

// Fields returns the record's extension fields. Most records have none.
func (r Record) Fields() Fields {
	if !r.isExtended() {
		return nil
	}
	from, to := r.fieldsAt()
	return Fields(r[from:to:to])
}

// fieldsAt is extension for a record that has been checked. Applying a record calls it several times.
func (r Record) fieldsAt() (from, to int) {
	at := 3 + int(r[1])
	if length := int(r[at]); length < 0x80 {
		return at + 1, at + 1 + length
	}
	length, size := binary.Uvarint(r[at:])
	return at + size, at + size + int(length)
}

func (r Record) isExtended() bool { return Kind(r[0]&kindMask) == extended }

func (r Record) afterName() []byte { return r[2+int(r[1]):] }

// extension returns the fields of an extended record, and what follows them.
func (r Record) extension() (fields Fields, rest []byte, ok bool) {
	_, fields, rest, ok = cutTagged(r.afterName())
	return fields, rest, ok
}

// body returns what follows the name and any extension.
func (r Record) body() []byte {
	if !r.isExtended() {
		return r.afterName()
	}
	_, end := r.fieldsAt()
	return r[end:]
}

// More reports whether the next record belongs to the same write. Nothing that
// is stored, copied or committed ever ends at such a record.
func (r Record) More() bool { return r[0]&flagMore != 0 }

// BeginsWrite reports whether r is the first record of its write. Only a client's
// events share a write, and the first of those has an origin.
func (r Record) BeginsWrite() bool {
	_, fired := r.Timer()
	return r.Kind() != Event || r[0]&flagOrigin != 0 || fired
}

// Timer returns the id of the timer that an event ends, if any. The first byte rules out the first event of every append.
func (r Record) Timer() (id []byte, ok bool) {
	if r[0] != byte(extended) {
		return nil, false
	}
	return r.Fields().Get(TagTimer)
}

// Name returns the record's stream, service or cursor name.
func (r Record) Name() []byte { return r[2 : 2+int(r[1])] }

// Origin returns the record's origin, or zero if it has none.
func (r Record) Origin() Origin {
	origin, _, _ := r.split()
	return origin
}

// Producer is Origin().Producer, and quicker.
func (r Record) Producer() uint64 {
	if r[0]&flagOrigin == 0 {
		return 0
	}
	if r.HasKey() {
		return binary.LittleEndian.Uint64(r.body()[KeyBytes:])
	}
	return binary.LittleEndian.Uint64(r.body())
}

// HasKey reports whether the record has an idempotency key.
func (r Record) HasKey() bool { return r[0]&flagKey != 0 }

// Key returns the idempotency key of a record that has one.
func (r Record) Key() Key { return Key(r.body()) }

// Data returns the record's payload.
func (r Record) Data() []byte {
	_, data, _ := r.split()
	return data
}

func (r Record) split() (origin Origin, data []byte, ok bool) {
	rest := r.body()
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
	if r[0]&flagTenant == 0 {
		return origin, rest, true
	}
	tenant, n := binary.Uvarint(rest)
	if n <= 0 {
		return Origin{}, nil, false
	}
	origin.Tenant = access.Tenant(tenant)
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
