// Package frame cuts a connection's bytes into messages, between nodes and
// between a client and a node alike:
//
//	+-------------+--------------+--------------------+
//	| length: u32 | CRC-32C: u32 | length bytes ...   |   little-endian
//	+-------------+--------------+--------------------+
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/harborline/tideline/internal/pages"
)

const (
	headerBytes = 8
	// firstReadBytes is the most that a frame's claimed length can make us
	// allocate. Beyond it, the buffer only doubles as real bytes fill it.
	firstReadBytes = 256 << 10
)

// ErrMalformed means that the connection can't be used any further.
var ErrMalformed = errors.New("malformed frame")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Message is a generated protobuf message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Append appends to dst a frame of whatever encode appends.
func Append(dst []byte, encode func([]byte) []byte) []byte {
	start := len(dst)
	dst = encode(append(dst, make([]byte, headerBytes)...))
	payload := dst[start+headerBytes:]
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(dst[start+4:], crc32.Checksum(payload, castagnoli))
	return dst
}

// AppendMessage appends to dst a frame of m.
func AppendMessage(dst []byte, m Message) []byte {
	return Append(dst, func(b []byte) []byte { return Marshal(b, m) })
}

// Marshal appends m to dst, without a frame.
func Marshal(dst []byte, m Message) []byte {
	start, size := len(dst), m.SizeVT()
	dst = slices.Grow(dst, size)[:start+size]
	_, _ = m.MarshalToSizedBufferVT(dst[start:]) // It fails only for want of room.
	return dst
}

// Read returns the next frame's payload, in a buffer of its own.
func Read(r io.Reader, limit int) ([]byte, error) { return ReadExpecting(r, limit, 0) }

// ReadExpecting is Read for a sender that has sent as large a frame as expected before. So much is
// allocated at once, since to grow the payload as it arrives takes twice the memory and a copy.
func ReadExpecting(r io.Reader, limit, expected int) ([]byte, error) {
	header := make([]byte, headerBytes)
	if _, err := io.ReadFull(r, header); err != nil {
		return nil, err
	}
	length, err := lengthOf(header, limit)
	if err != nil {
		return nil, err
	}
	payload := make([]byte, min(length, max(expected, firstReadBytes)))
	for filled := 0; ; {
		if _, err := io.ReadFull(r, payload[filled:]); err != nil {
			return nil, err
		}
		if filled = len(payload); filled == length {
			return payload, verify(header, payload)
		}
		size := min(length, 2*filled)
		payload = pages.Grow(payload, size-filled)[:size]
	}
}

// Cut returns the payload of the frame that b begins with, and what follows it.
// If b doesn't hold all of the frame, the payload is nil and rest is b.
func Cut(b []byte, limit int) (payload, rest []byte, err error) {
	if len(b) < headerBytes {
		return nil, b, nil
	}
	length, err := lengthOf(b, limit)
	if err != nil || len(b) < headerBytes+length {
		return nil, b, err
	}
	payload = b[headerBytes : headerBytes+length]
	return payload, b[headerBytes+length:], verify(b, payload)
}

func lengthOf(header []byte, limit int) (int, error) {
	length := binary.LittleEndian.Uint32(header)
	if int64(length) > int64(limit) {
		return 0, fmt.Errorf("%w: %d bytes is over the limit of %d", ErrMalformed, length, limit)
	}
	return int(length), nil
}

func verify(header, payload []byte) error {
	if crc32.Checksum(payload, castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return fmt.Errorf("%w: wrong checksum", ErrMalformed)
	}
	return nil
}
