package flat

import (
	"encoding/binary"
	"math"
)

// decodeSimple is UnmarshalVTUnsafe for the commonest request, at a third of the cost: one event and no options but To,
// with the fields in their order. It reports false for anything else. The tags are those of session.proto.
func (d *decoded) decodeSimple(encoded []byte) bool {
	in, r, w := fields{rest: encoded}, &d.request, &d.write
	r.Id = in.number(1)
	shard := in.number(2)
	r.Shard, r.Epoch = uint32(shard), in.number(3)
	write := in.bytes(5)
	if to := in.rest; len(to) > 3 && to[0] == toTag[0] && to[1] == toTag[1] && to[2] < 0x80 && int(to[2]) == len(to)-3 {
		r.To, d.toBytes, in.rest = borrowString(to[3:]), len(to), nil
	}
	if len(in.rest) > 0 || shard > math.MaxUint32 || len(write) < 9 || write[0] != 1<<3|fixedType {
		return false
	}
	w.Producer, in.rest = binary.LittleEndian.Uint64(write[1:]), write[9:]
	w.Sequence = in.number(2)
	w.Floor = in.number(3)
	w.After = in.number(4)
	w.Known = in.number(5)
	w.Name = borrowString(in.bytes(6))
	d.events[0] = in.bytes(7)
	r.Write, w.Events = w, d.events[:]
	return d.events[0] != nil && len(in.rest) == 0
}

// toTag is that of field 22, which takes two bytes.
var toTag = binary.AppendUvarint(nil, 22<<3|bytesType)

// These are protobuf's wire types.
const varintType, fixedType, bytesType = 0, 1, 2

// fields takes each field only if it is the next one, and is well formed. So any other is left in rest.
type fields struct{ rest []byte }

func (f *fields) number(field byte) uint64 {
	if len(f.rest) < 2 || f.rest[0] != field<<3|varintType {
		return 0
	}
	value, size := binary.Uvarint(f.rest[1:])
	if size > 0 {
		f.rest = f.rest[1+size:]
	}
	return value
}

func (f *fields) bytes(field byte) (value []byte) {
	if len(f.rest) < 2 || f.rest[0] != field<<3|bytesType {
		return nil
	}
	if length, size := binary.Uvarint(f.rest[1:]); size > 0 && length <= uint64(len(f.rest)-1-size) {
		value, f.rest = f.rest[1+size:][:length], f.rest[1+size:][length:]
	}
	return value
}
