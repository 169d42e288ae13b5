package history

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"time"
)

// A record is encoded as a bit mask of the numbers that are not zero, those
// numbers, the members and the text:
//
//	mask (4 bytes) | 8 bytes for each set bit | 8 bytes for each member | text
//
// Varints would save a third of the bytes, but cost more time than the rest of
// the recording together.

const numberCount = 20

var errGarbled = errors.New("history is cut short or garbled")

func (r *Record) encode(b []byte) []byte {
	numbers := [numberCount]uint64{
		uint64(r.Op) | uint64(r.Kind)<<8 | uint64(r.Outcome)<<16 | uint64(r.Role)<<24 | uint64(r.Shard)<<32,
		uint64(r.Topic), r.Reader, uint64(r.Due), uint64(r.Sent), uint64(r.Got),
		r.Epoch, r.Offset, r.Hash, r.Incarnation, r.Node, r.Boot, r.Bytes,
		uint64(r.TTL), uint64(r.Staleness), uint64(r.Held), uint64(r.Timeout), uint64(len(r.Members)), uint64(len(r.Text)),
		uint64(r.Unheard),
	}
	start, mask := len(b), uint32(0)
	b = append(b, 0, 0, 0, 0)
	for i, n := range &numbers {
		if n != 0 {
			mask |= 1 << i
			b = binary.LittleEndian.AppendUint64(b, n)
		}
	}
	binary.LittleEndian.PutUint32(b[start:], mask)
	for _, member := range r.Members {
		b = binary.LittleEndian.AppendUint64(b, member)
	}
	return append(b, r.Text...)
}

// A Head is what can be told of a record without decoding it.
type Head struct {
	Op     Op
	Shard  uint32
	Reader uint64
}

// peek returns the head and the size of the record at the start of b.
func peek(b []byte) (h Head, size int, err error) {
	if len(b) < 4 {
		return h, 0, errGarbled
	}
	mask := binary.LittleEndian.Uint32(b)
	if size = 4 + 8*bits.OnesCount32(mask); mask>>numberCount != 0 || len(b) < size {
		return h, 0, errGarbled
	}
	first, members, text, rest := numberAt(b, mask, 0), numberAt(b, mask, 17), numberAt(b, mask, 18), uint64(len(b)-size)
	if members > rest/8 || text > rest-8*members {
		return h, 0, errGarbled
	}
	return Head{Op(first), uint32(first >> 32), numberAt(b, mask, 2)}, size + int(8*members+text), nil
}

func numberAt(b []byte, mask uint32, i int) uint64 {
	if mask&(1<<i) == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(b[4+8*bits.OnesCount32(mask&(1<<i-1)):])
}

// decode fills r from b, which peek has measured.
func (r *Record) decode(b []byte) error {
	mask, b := binary.LittleEndian.Uint32(b), b[4:]
	var n [numberCount]uint64
	for ; mask != 0; mask &= mask - 1 {
		n[bits.TrailingZeros32(mask)], b = binary.LittleEndian.Uint64(b), b[8:]
	}
	*r = Record{
		Op: Op(n[0]), Kind: Kind(n[0] >> 8), Outcome: Outcome(n[0] >> 16), Role: Role(n[0] >> 24), Shard: uint32(n[0] >> 32),
		Topic: Topic(n[1]), Reader: n[2], Due: time.Duration(n[3]), Sent: time.Duration(n[4]), Got: time.Duration(n[5]),
		Epoch: n[6], Offset: n[7], Hash: n[8], Incarnation: n[9], Node: n[10], Boot: n[11], Bytes: n[12],
		TTL: time.Duration(n[13]), Staleness: time.Duration(n[14]), Held: time.Duration(n[15]), Timeout: time.Duration(n[16]),
		Unheard: int(n[19]),
	}
	members := n[17]
	if r.Kind > Expired || n[19] > members {
		return errGarbled
	}
	if members > 0 {
		r.Members = make([]uint64, members)
		for i := range r.Members {
			r.Members[i], b = binary.LittleEndian.Uint64(b), b[8:]
		}
	}
	r.Text = string(b)
	return nil
}
