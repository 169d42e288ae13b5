package flat

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// These append one protobuf field each, unless it has its zero value.

func appendTag(b []byte, field protowire.Number, kind protowire.Type) []byte {
	return binary.AppendUvarint(b, protowire.EncodeTag(field, kind))
}

func appendVarint(b []byte, field protowire.Number, value uint64) []byte {
	if value == 0 {
		return b
	}
	return binary.AppendUvarint(appendTag(b, field, protowire.VarintType), value)
}

func appendFixed(b []byte, field protowire.Number, value uint64) []byte {
	if value == 0 {
		return b
	}
	return binary.LittleEndian.AppendUint64(appendTag(b, field, protowire.Fixed64Type), value)
}

func appendBytes(b []byte, field protowire.Number, value string) []byte {
	if value == "" {
		return b
	}
	return protowire.AppendString(appendTag(b, field, protowire.BytesType), value)
}

// grow lengthens b by n bytes of any value.
func grow(b []byte, n int) []byte { return slices.Grow(b, n)[:len(b)+n] }

// borrowString returns bytes that never change as a string, without a copy.
func borrowString(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
