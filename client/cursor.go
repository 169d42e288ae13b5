package client

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/harborline/tideline/api"
)

// A Cursor is a place in a cluster's history, from which a read or a watch can go
// on. It is opaque, safe in a URL or a shell, and valid on any client of its cluster,
// through every failover. The empty cursor is no place.
//
// A watch of a service or a prefix takes only a cursor that came from the same
// service or prefix. It resumes without a Snapshot, so with any other cursor the
// caller would never learn of the instances that were live at that place.
type Cursor string

// A place is what a cursor means. It is encoded in URL-safe base64 as
//
//	version    1 byte
//	cluster    8 bytes
//	source     4 bytes, from version 2
//	missed     1 byte, in version 3
//	first      uvarint
//	next + 1   a uvarint for each shard from first on; 0 is notBegun
//	CRC-32     4 bytes, of all the above
type place struct {
	cluster uint64
	source  source
	first   uint32
	next    []uint64
	missed  missed
}

// The versions of the encoding. A cursor has the first that can hold it.
const (
	versionWithoutSource = 1
	versionWithSource    = 2
	versionWithMissed    = 3
)

// A source identifies the kind of read or watch that a cursor came from. For a
// service or a prefix it is a hash, since it only has to catch mistakes.
type source uint32

const (
	anySource source = iota // Cluster.CursorAt
	logSource               // any stream or whole shard
)

func sourceOf(filter *api.Filter) source {
	if filter.Kind != api.Filter_SERVICE && filter.Kind != api.Filter_PREFIX {
		return logSource
	}
	hash := crc32.ChecksumIEEE(append([]byte{byte(filter.Kind)}, filter.Name...))
	return max(source(hash), logSource+1)
}

func serviceSource(service string) source {
	return sourceOf(&api.Filter{Kind: api.Filter_SERVICE, Name: service})
}

// notBegun stands for a shard whose snapshot has not been read yet. A watch that
// resumes there starts that shard with a snapshot, so that none of it is missed.
const notBegun = math.MaxUint64

var cursorEncoding = base64.RawURLEncoding.Strict()

func cursorAt(cluster uint64, from source, shard uint32, next uint64) Cursor {
	return place{cluster: cluster, source: from, first: shard, next: []uint64{next}}.cursor()
}

func (p place) cursor() Cursor {
	b := append(make([]byte, 0, 32), versionWithoutSource)
	b = binary.BigEndian.AppendUint64(b, p.cluster)
	if p.source != anySource || p.missed != missedNothing {
		b[0] = versionWithSource
		b = binary.BigEndian.AppendUint32(b, uint32(p.source))
	}
	if p.missed != missedNothing {
		b[0] = versionWithMissed
		b = append(b, byte(p.missed))
	}
	b = binary.AppendUvarint(b, uint64(p.first))
	for _, next := range p.next {
		b = binary.AppendUvarint(b, next+1) // notBegun wraps round to 0.
	}
	b = binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
	return Cursor(cursorEncoding.EncodeToString(b))
}

var errGarbled = fmt.Errorf("%w: it is garbled or cut short; pass it exactly as it was given", ErrBadCursor)

func parseCursor(c Cursor) (place, error) {
	const head, sourceBytes, sum = 1 + 8, 4, 4
	b, err := cursorEncoding.DecodeString(string(c))
	if err != nil || len(b) < head+sum {
		return place{}, errGarbled
	}
	body := b[:len(b)-sum]
	if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(b[len(body):]) {
		return place{}, errGarbled
	}
	p, rest := place{cluster: binary.BigEndian.Uint64(body[1:])}, body[head:]
	version := body[0]
	switch {
	case version < versionWithoutSource || version > versionWithMissed:
		return place{}, fmt.Errorf("%w: its format is version %d; upgrade this client", ErrBadCursor, version)
	case version >= versionWithSource && len(rest) <= sourceBytes:
		return place{}, errGarbled
	case version >= versionWithSource:
		p.source, rest = source(binary.BigEndian.Uint32(rest)), rest[sourceBytes:]
	}
	if version == versionWithMissed {
		p.missed, rest = missed(rest[0]), rest[1:]
	}
	var numbers []uint64
	for len(rest) > 0 {
		v, n := binary.Uvarint(rest)
		if n <= 0 {
			return place{}, errGarbled
		}
		numbers, rest = append(numbers, v), rest[n:]
	}
	if len(numbers) < 2 || numbers[0] > math.MaxUint32 {
		return place{}, errGarbled
	}
	p.first, p.next = uint32(numbers[0]), numbers[1:]
	for i := range p.next {
		p.next[i]--
	}
	return p, nil
}

// locate parses a cursor that must be this cluster's.
func (c Cluster) locate(cursor Cursor) (place, error) {
	p, err := parseCursor(cursor)
	if err == nil && p.cluster != c.ID {
		err = fmt.Errorf("%w: it is from cluster %016x, and this is %016x; start again without it", ErrBadCursor, p.cluster, c.ID)
	}
	return p, err
}

// Locate is the inverse of CursorAt. It fails for a cursor that spans shards.
func (c Cluster) Locate(cursor Cursor) (shard uint32, next uint64, err error) {
	p, err := c.locate(cursor)
	if err != nil {
		return 0, 0, err
	}
	next, err = c.offset(cursor, p.first)
	return p.first, next, err
}

// LocateAll returns where a cursor goes on in each of its shards. It leaves out those
// for which a watch would begin with a Snapshot.
func (c Cluster) LocateAll(cursor Cursor) (shards []ShardState, err error) {
	p, err := c.locate(cursor)
	if err != nil {
		return nil, err
	}
	for i, next := range p.next {
		if next != notBegun {
			shards = append(shards, ShardState{Shard: p.first + uint32(i), Next: next})
		}
	}
	return shards, nil
}

// offsets returns where a cursor goes on in each of count shards, from first,
// for a read or a watch of the given source.
func (c Cluster) offsets(cursor Cursor, want source, first uint32, count int) ([]uint64, error) {
	p, err := c.locate(cursor)
	if err != nil {
		return nil, err
	}
	if p.first != first || len(p.next) != count {
		return nil, fmt.Errorf("%w: it is for %s, not %s; use one from the same stream, service, prefix or shard",
			ErrBadCursor, describeShards(p.first, len(p.next)), describeShards(first, count))
	}
	if want != logSource && p.source != anySource && p.source != want {
		return nil, fmt.Errorf("%w: it is not from this service or prefix; start without it, to get a snapshot", ErrBadCursor)
	}
	return p.next, nil
}

// offset returns where a cursor goes on in one shard's log.
func (c Cluster) offset(cursor Cursor, shard uint32) (uint64, error) {
	next, err := c.offsets(cursor, logSource, shard, 1)
	if err != nil {
		return 0, err
	}
	if next[0] == notBegun {
		return 0, fmt.Errorf("%w: it is from a watch that had not read its snapshot, and can only resume that", ErrBadCursor)
	}
	return next[0], nil
}

func describeShards(first uint32, count int) string {
	if count == 1 {
		return fmt.Sprintf("shard %d", first)
	}
	return fmt.Sprintf("all %d shards", count)
}
