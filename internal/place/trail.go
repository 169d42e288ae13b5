package place

import (
	"encoding/binary"
	"hash/crc32"
)

const (
	// stepMark begins a step. It is no part of base64.
	stepMark = "."
	// stepsPerWhole is how many times as long as a whole cursor the steps after it may get. Whole
	// ones then add a quarter to what is sent.
	stepsPerWhole = 4
	stepSumBytes  = 2
)

// A Trail encodes the places of a watch of many shards, each as a step from the last if it can. A
// step is added to the end of the cursor before it. After stepMark it has, in URL-safe base64,
//
//	index      uvarint: which of the place's shards has moved
//	next       uvarint
//	CRC-32     its low 2 bytes, of the above
//
// The zero Trail begins with a whole cursor.
type Trail struct {
	// room is how many bytes of steps may follow before the next whole cursor.
	room int
	// moves counts those since the last call of Next, and index is the last one's.
	moves, index int
}

// Moved notes that the place has changed in its i-th shard. onlyNext says that nothing but the offset has.
func (t *Trail) Moved(i int, onlyNext bool) {
	if !onlyNext || t.moves > 0 && i != t.index {
		t.room = 0
	}
	t.moves, t.index = t.moves+1, i
}

// Next returns the step to p, or a whole cursor.
func (t *Trail) Next(p Place) string {
	moved := t.moves > 0
	if t.moves = 0; moved && len(p.Next) > 1 {
		b := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(t.index)), p.Next[t.index])
		step := stepMark + encoding.EncodeToString(binary.BigEndian.AppendUint16(b, uint16(crc32.ChecksumIEEE(b))))
		if t.room -= len(step); t.room >= 0 {
			return step
		}
	}
	whole := p.String()
	t.room = stepsPerWhole * len(whole)
	return whole
}

// takeStep moves p, and reports whether the step was well formed.
func (p *Place) takeStep(step string) bool {
	b, err := encoding.DecodeString(step)
	if err != nil || len(b) <= stepSumBytes {
		return false
	}
	body := b[:len(b)-stepSumBytes]
	index, n := binary.Uvarint(body)
	if n <= 0 || index >= uint64(len(p.Next)) || uint16(crc32.ChecksumIEEE(body)) != binary.BigEndian.Uint16(b[len(body):]) {
		return false
	}
	next, m := binary.Uvarint(body[n:])
	p.Next[index] = next
	return m > 0 && n+m == len(body)
}
