package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	frameHeaderBytes = 8
	// firstReadBytes is the most that a frame's claimed length can make us
	// allocate. Beyond it, the buffer only doubles as real bytes fill it.
	firstReadBytes = 256 << 10
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errBadFrame = errors.New("malformed frame")
)

// appendFrame appends to dst a frame of whatever encode appends.
func appendFrame(dst []byte, encode func([]byte) []byte) []byte {
	start := len(dst)
	dst = encode(append(dst, make([]byte, frameHeaderBytes)...))
	payload := dst[start+frameHeaderBytes:]
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(dst[start+4:], crc32.Checksum(payload, castagnoli))
	return dst
}

// readFrame returns the next frame's payload, in a buffer of its own.
func readFrame(r io.Reader, limit int) ([]byte, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	length := int64(binary.LittleEndian.Uint32(header[:]))
	if length > int64(limit) {
		return nil, fmt.Errorf("%w: %d bytes is over the limit of %d", errBadFrame, length, limit)
	}

	payload := make([]byte, min(length, firstReadBytes))
	for filled := 0; ; {
		if _, err := io.ReadFull(r, payload[filled:]); err != nil {
			return nil, err
		}
		if filled = len(payload); int64(filled) == length {
			break
		}
		grown := make([]byte, min(length, 2*int64(filled)))
		copy(grown, payload)
		payload = grown
	}

	if crc32.Checksum(payload, castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, fmt.Errorf("%w: wrong checksum", errBadFrame)
	}
	return payload, nil
}
