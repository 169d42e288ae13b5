// Package place says what a cursor means, and encodes it. Clients make and read
// cursors, and a shard's writer compares those that are saved with it.
package place

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
)

// A Place is what a cursor means. It is encoded in URL-safe base64 as
//
//	version    1 byte
//	cluster    8 bytes
//	source     4 bytes, from version 2
//	missed     1 byte, in version 3
//	first      uvarint
//	next + 1   a uvarint for each shard from first on; 0 is NotBegun
//	CRC-32     4 bytes, of all the above
type Place struct {
	Cluster uint64
	Source  Source
	First   uint32
	Next    []uint64
	Missed  Missed
}

// The versions of the encoding. A cursor has the first that can hold it.
const (
	versionWithoutSource = 1
	versionWithSource    = 2
	versionWithMissed    = 3
)

// A Source identifies the kind of read or watch that a cursor came from. For a
// service or a prefix it is a hash, since it only has to catch mistakes.
type Source uint32

const (
	// AnySource is that of a cursor which was made from an offset.
	AnySource Source = iota
	// LogSource is any stream or whole shard.
	LogSource
)

// Missed is what a restore could not bring back for the holder of a cursor. The nodes can't
// tell, since their log begins with the restore, so the cursor itself asks for the Resync.
type Missed uint8

const (
	MissedNothing Missed = iota
	// MissedRegistry is the registrations, and the changes to them. A stream's reader goes on exactly.
	MissedRegistry
	// MissedEvents is some events as well.
	MissedEvents
)

// NotBegun stands for a shard whose snapshot has not been read yet. A watch that
// resumes there starts that shard with a snapshot, so that none of it is missed.
const NotBegun = math.MaxUint64

var encoding = base64.RawURLEncoding.Strict()

// ErrBad is wrapped by every error about a cursor.
var ErrBad = errors.New("bad cursor")

// String returns the cursor for p.
func (p Place) String() string {
	b := append(make([]byte, 0, 32), versionWithoutSource)
	b = binary.BigEndian.AppendUint64(b, p.Cluster)
	if p.Source != AnySource || p.Missed != MissedNothing {
		b[0] = versionWithSource
		b = binary.BigEndian.AppendUint32(b, uint32(p.Source))
	}
	if p.Missed != MissedNothing {
		b[0] = versionWithMissed
		b = append(b, byte(p.Missed))
	}
	b = binary.AppendUvarint(b, uint64(p.First))
	for _, next := range p.Next {
		b = binary.AppendUvarint(b, next+1) // NotBegun wraps round to 0.
	}
	b = binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
	return encoding.EncodeToString(b)
}

var errGarbled = fmt.Errorf("%w: it is garbled or cut short; pass it exactly as it was given", ErrBad)

// Parse returns what a cursor means.
func Parse(cursor string) (Place, error) {
	const head, sourceBytes, sum = 1 + 8, 4, 4
	b, err := encoding.DecodeString(cursor)
	if err != nil || len(b) < head+sum {
		return Place{}, errGarbled
	}
	body := b[:len(b)-sum]
	if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(b[len(body):]) {
		return Place{}, errGarbled
	}
	p, rest := Place{Cluster: binary.BigEndian.Uint64(body[1:])}, body[head:]
	version := body[0]
	switch {
	case version < versionWithoutSource || version > versionWithMissed:
		return Place{}, fmt.Errorf("%w: its format is version %d; upgrade this client", ErrBad, version)
	case version >= versionWithSource && len(rest) <= sourceBytes:
		return Place{}, errGarbled
	case version >= versionWithSource:
		p.Source, rest = Source(binary.BigEndian.Uint32(rest)), rest[sourceBytes:]
	}
	if version == versionWithMissed {
		p.Missed, rest = Missed(rest[0]), rest[1:]
	}
	var numbers []uint64
	for len(rest) > 0 {
		v, n := binary.Uvarint(rest)
		if n <= 0 {
			return Place{}, errGarbled
		}
		numbers, rest = append(numbers, v), rest[n:]
	}
	if len(numbers) < 2 || numbers[0] > math.MaxUint32 {
		return Place{}, errGarbled
	}
	p.First, p.Next = uint32(numbers[0]), numbers[1:]
	for i := range p.Next {
		p.Next[i]--
	}
	return p, nil
}

// Reaches reports whether p is at or beyond earlier in each of earlier's shards, so that
// a consumer which moves from there to p is given nothing a second time.
func (p Place) Reaches(earlier Place) bool {
	if p.Cluster != earlier.Cluster {
		return false
	}
	if p.First != earlier.First || len(p.Next) != len(earlier.Next) {
		// A restore leaves a prefix's watcher a cursor of one shard, and its next has them all.
		return earlier.Missed != MissedNothing && len(p.Next) > len(earlier.Next)
	}
	for i, next := range earlier.Next {
		if p.Next[i]+1 < next+1 { // NotBegun wraps round to the lowest.
			return false
		}
	}
	return true
}
