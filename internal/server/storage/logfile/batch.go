// Package logfile is the format of one file of a node's log, and of its index.
// It opens no files and starts no goroutines.
//
// A log file is batches, end to end. A batch is what one sync made durable, and
// is kept or lost whole:
//
//	batch   salt (8) | body length (4) | body | checksum (4)
//	body    runs, to its end
//	run     shard, epoch, first offset, record count (uvarints) | records
//	record  length (uvarint) | bytes
//
// Fixed-width numbers are little-endian. The salt is random, drawn for each file
// and kept in its name. It marks where a batch may begin, so that Scan can find
// the batches after a damaged one, and no client can forge one inside a payload.
// Checksums are CRC-32C, seeded with the salt and the position, so bytes that
// belong to another file or another place never pass. So anything may follow the
// last batch, such as zeros, or the batches of a file that this one overwrites.
//
// An Index says where each record is. It is built in memory from batches, as
// they are written or scanned, and is saved beside a closed file as its
// sidecar. A sidecar holds nothing that a scan can't work out again.
package logfile

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/record"
)

// ErrDamaged means that bytes were not what was written.
var ErrDamaged = errors.New("checksum mismatch")

const (
	saltBytes   = 8
	headerBytes = saltBytes + 4
	sumBytes    = 4
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Seal appends to b the checksum of b[from:].
func Seal(b []byte, from int, seed uint32) []byte {
	return le.AppendUint32(b, crc32.Update(seed, castagnoli, b[from:]))
}

// Unseal returns b without its checksum, and whether that was right.
func Unseal(b []byte, seed uint32) ([]byte, bool) {
	n := len(b) - sumBytes
	if n < 0 || le.Uint32(b[n:]) != crc32.Update(seed, castagnoli, b[:n]) {
		return nil, false
	}
	return b[:n], true
}

// Sum returns the checksum that sealed ends with.
func Sum(sealed []byte) uint32 { return le.Uint32(sealed[len(sealed)-sumBytes:]) }

// seedAt ties a checksum to a file and a position in it.
func seedAt(salt uint64, pos int64) uint32 { return uint32(salt) ^ uint32(pos) }

// A Batch is well-formed runs at their position in a file.
type Batch struct {
	Pos   int64
	Bytes []byte
}

// End returns the position after the batch.
func (b Batch) End() int64 { return b.Pos + int64(len(b.Bytes)) }

// Encode returns runs as a batch for the given position, reusing buf.
func Encode(buf []byte, salt uint64, pos int64, runs []record.Run) Batch {
	b := le.AppendUint64(buf[:0], salt)
	b = le.AppendUint32(b, 0)
	for i, run := range runs {
		// Another core has just written the records. A busy node's runs have only one or two each.
		const lookAhead = 4
		if later := runs[min(i+lookAhead, len(runs)-1)].Records; len(later) > 0 {
			prefetch.Slice(later[0])
		}
		b = binary.AppendUvarint(b, uint64(run.Shard))
		b = binary.AppendUvarint(b, uint64(run.Epoch))
		b = binary.AppendUvarint(b, uint64(run.First))
		b = binary.AppendUvarint(b, uint64(len(run.Records)))
		for _, r := range run.Records {
			b = append(binary.AppendUvarint(b, uint64(len(r))), r...)
		}
	}
	le.PutUint32(b[saltBytes:], uint32(len(b)-headerBytes))
	return Batch{pos, Seal(b, 0, seedAt(salt, pos))}
}

// Walk calls visit with each record of the batch and its position in the file.
// It stops, and returns false, at anything malformed.
func (b Batch) Walk(visit func(shard record.ShardID, e record.Entry, pos int64)) bool {
	body, ok := b.Bytes[headerBytes:len(b.Bytes)-sumBytes], true
	next := func() uint64 {
		v, n := binary.Uvarint(body)
		body, ok = body[max(n, 0):], ok && n > 0
		return v
	}
	for len(body) > 0 {
		shard, epoch, first, count := next(), next(), next(), next()
		if !ok || shard > math.MaxUint32 || first+count < first {
			return false
		}
		for i := range count {
			size := next()
			if !ok || size > uint64(len(body)) {
				return false
			}
			e := record.Entry{Epoch: record.Epoch(epoch), Offset: record.Offset(first + i), Record: body[:size:size]}
			if e.Record.Check() != nil {
				return false
			}
			visit(record.ShardID(shard), e, b.End()-sumBytes-int64(len(body)))
			body = body[size:]
		}
	}
	return true
}
