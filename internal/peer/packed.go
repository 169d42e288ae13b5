package peer

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/harborline/tideline/internal/record"
)

// Replicates and Acks are sent about once for each record, so they are packed
// as plain varints instead of going through the codec's reflection.
type (
	Replicates []Replicate
	Acks       []Ack
)

var errPacked = errors.New("malformed packed messages")

// MarshalBinary implements encoding.BinaryMarshaler.
func (ms Replicates) MarshalBinary() ([]byte, error) {
	size := 0
	for _, m := range ms {
		size += 24
		for _, r := range m.Run.Records {
			size += 3 + len(r)
		}
	}
	b := pack(make([]byte, 0, size), uint64(len(ms)))
	for _, m := range ms {
		b = pack(b, uint64(m.Run.Shard), uint64(m.Run.Epoch), uint64(m.Run.First), uint64(m.Commit), bit(m.Poll), uint64(len(m.Run.Records)))
		for _, r := range m.Run.Records {
			b = append(pack(b, uint64(len(r))), r...)
		}
	}
	return b, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (ms *Replicates) UnmarshalBinary(b []byte) error {
	u := unpacker{rest: bytes.Clone(b)}
	*ms = make(Replicates, u.count())
	for i := range *ms {
		m := &(*ms)[i]
		m.Run = record.Run{Shard: record.ShardID(u.number()), Epoch: record.Epoch(u.number()), First: record.Offset(u.number())}
		m.Commit, m.Poll = record.Offset(u.number()), u.number() != 0
		m.Run.Records = make([]record.Record, u.count())
		for j := range m.Run.Records {
			r := record.Record(u.bytes())
			if r.Check() != nil || (j == len(m.Run.Records)-1 && r.More()) {
				return errPacked
			}
			m.Run.Records[j] = r
		}
	}
	return u.err
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (ms Acks) MarshalBinary() ([]byte, error) {
	b := pack(make([]byte, 0, 12*len(ms)), uint64(len(ms)))
	for _, m := range ms {
		b = pack(b, uint64(m.At.Shard), uint64(m.At.Epoch), uint64(m.Synced), bit(m.Gap), uint64(m.Tail))
	}
	return b, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (ms *Acks) UnmarshalBinary(b []byte) error {
	u := unpacker{rest: b}
	*ms = make(Acks, u.count())
	for i := range *ms {
		(*ms)[i] = Ack{
			At:     At{Shard: record.ShardID(u.number()), Epoch: record.Epoch(u.number())},
			Synced: record.Offset(u.number()), Gap: u.number() != 0, Tail: record.Offset(u.number()),
		}
	}
	return u.err
}

func pack(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// An unpacker returns zeros once it has met an error.
type unpacker struct {
	rest []byte
	err  error
}

func (u *unpacker) number() uint64 {
	n, size := binary.Uvarint(u.rest)
	if size <= 0 {
		u.rest, u.err = nil, errPacked
		return 0
	}
	u.rest = u.rest[size:]
	return n
}

// count reads how many things follow, each of which takes at least a byte.
func (u *unpacker) count() int {
	n := u.number()
	if n > uint64(len(u.rest)) {
		u.rest, u.err = nil, errPacked
		return 0
	}
	return int(n)
}

func (u *unpacker) bytes() []byte {
	n := u.count()
	b := u.rest[:n:n]
	u.rest = u.rest[n:]
	return b
}
