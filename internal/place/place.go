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
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
)

// A Place is what a cursor means. It is encoded in URL-safe base64 as
//
//	version    1 byte
//	cluster    8 bytes
//	source     4 bytes, from version 2
//	missed     1 byte, from version 3
//	histories  from version 4: a uvarint, and that many ids of 8 bytes, in rising order. NotBefore and 0
//	           may follow as two more, which no shard refers to, so that older releases pass over them
//	first      uvarint
//	next + 1   a uvarint for each shard from first on; 0 is NotBegun. If there
//	           are several histories, each is followed by the index of its own, as a uvarint.
//	           In version 5 it is a varint, of the difference from the shard before
//	CRC-32     4 bytes, of all the above
//
// Steps may follow it: see Trail.
type Place struct {
	Cluster uint64
	Source  Source
	First   uint32
	Next    []uint64
	Missed  Missed
	// Histories has the history that each of Next is an offset of, or is nil if all are of
	// the cluster's first. They differ while a watch of many shards is crossing a recovery.
	Histories []uint64
	// NotBefore is the Unix time, in milliseconds, at which the reader began. It gets no earlier event.
	NotBefore int64
}

// History returns the history that Next[i] is an offset of.
func (p Place) History(i int) uint64 {
	if p.Histories == nil {
		return 0
	}
	return p.Histories[i]
}

// Set moves the place in its i-th shard.
func (p *Place) Set(i int, history, next uint64) {
	if p.Next[i] = next; history == p.History(i) {
		return
	}
	if p.Histories == nil {
		p.Histories = make([]uint64, len(p.Next))
	}
	p.Histories[i] = history
}

// The versions of the encoding. A cursor has the first that can hold it.
const (
	versionWithoutSource = 1
	versionWithSource    = 2
	versionWithMissed    = 3
	versionWithHistories = 4
	// versionWithDifferences is for one that would be too long to save, as that of thousands of shards after a leap.
	versionWithDifferences = 5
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
	histories := slices.Compact(slices.Sorted(slices.Values(p.Histories)))
	version := byte(versionWithoutSource)
	if len(histories) == 0 {
		histories = []uint64{0}
	}
	switch {
	case p.NotBefore != 0:
		version, histories = versionWithHistories, append(histories, uint64(p.NotBefore), 0)
	case histories[len(histories)-1] != 0:
		version = versionWithHistories
	case p.Missed != MissedNothing:
		version = versionWithMissed
	case p.Source != AnySource:
		version = versionWithSource
	}
	cursor := p.encode(version, histories)
	if len(cursor) > api.MaxInstanceBytes {
		if shorter := p.encode(versionWithDifferences, histories); len(shorter) < len(cursor) {
			return shorter
		}
	}
	return cursor
}

func (p Place) encode(version byte, histories []uint64) string {
	b := binary.BigEndian.AppendUint64(append(make([]byte, 0, 48), version), p.Cluster)
	if version >= versionWithSource {
		b = binary.BigEndian.AppendUint32(b, uint32(p.Source))
	}
	if version >= versionWithMissed {
		b = append(b, byte(p.Missed))
	}
	if version >= versionWithHistories {
		b = binary.AppendUvarint(b, uint64(len(histories)))
		for _, id := range histories {
			b = binary.BigEndian.AppendUint64(b, id)
		}
	}
	b = binary.AppendUvarint(b, uint64(p.First))
	before := uint64(NotBegun)
	for i, next := range p.Next {
		if version == versionWithDifferences {
			b, before = binary.AppendVarint(b, int64(next-before)), next
		} else {
			b = binary.AppendUvarint(b, next+1) // NotBegun wraps round to 0.
		}
		if len(histories) > 1 {
			b = binary.AppendUvarint(b, uint64(slices.Index(histories, p.History(i))))
		}
	}
	b = binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
	return encoding.EncodeToString(b)
}

var errGarbled = fmt.Errorf("%w: it is garbled or cut short; pass it exactly as it was given", ErrBad)

// CheckLength fails if a cursor is far longer than any of so many shards. Parsing it would take many times its length.
func CheckLength(cursor string, shards int) error {
	// The slack lets most cursors of larger clusters be parsed, so that the error can name their cluster.
	const mostBytesPerShard, slack = 8 + binary.MaxVarintLen64 + binary.MaxVarintLen16, 4 << 10
	if whole, _, _ := strings.Cut(cursor, stepMark); encoding.DecodedLen(len(whole)) > shards*mostBytesPerShard+slack {
		return fmt.Errorf("%w: it is too long for a cluster of %d shards; start again without it", ErrBad, shards)
	}
	return nil
}

// Parse returns what a cursor means.
func Parse(cursor string) (Place, error) {
	whole, steps, stepped := strings.Cut(cursor, stepMark)
	if stepped && whole == "" {
		return Place{}, fmt.Errorf("%w: one that begins with a dot must be added to the end of the cursor before it", ErrBad)
	}
	p, err := parseWhole(whole)
	if err != nil || !stepped {
		return p, err
	}
	for step := range strings.SplitSeq(steps, stepMark) {
		if !p.takeStep(step) {
			return Place{}, errGarbled
		}
	}
	return p, nil
}

func parseWhole(cursor string) (Place, error) {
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
	case version < versionWithoutSource || version > versionWithDifferences:
		return Place{}, fmt.Errorf("%w: its format is version %d; upgrade this client", ErrBad, version)
	case version >= versionWithSource && len(rest) <= sourceBytes:
		return Place{}, errGarbled
	case version >= versionWithSource:
		p.Source, rest = Source(binary.BigEndian.Uint32(rest)), rest[sourceBytes:]
	}
	if version >= versionWithMissed {
		p.Missed, rest = Missed(rest[0]), rest[1:]
	}
	histories := []uint64{0}
	if version >= versionWithHistories {
		if histories, rest = cutHistories(rest); histories == nil {
			return Place{}, errGarbled
		}
	}
	var numbers []uint64
	for len(rest) > 0 {
		v, n := binary.Uvarint(rest)
		if n <= 0 {
			return Place{}, errGarbled
		}
		numbers, rest = append(numbers, v), rest[n:]
	}
	if n := len(histories); n > 2 && histories[n-1] == 0 {
		p.NotBefore = int64(histories[n-2])
	}
	perShard := min(len(histories), 2)
	if len(numbers) < 2 || (len(numbers)-1)%perShard != 0 || numbers[0] > math.MaxUint32 {
		return Place{}, errGarbled
	}
	p.First, p.Next = uint32(numbers[0]), make([]uint64, (len(numbers)-1)/perShard)
	before := uint64(NotBegun)
	for i := range p.Next {
		var index uint64
		if perShard > 1 {
			index = numbers[2+i*perShard]
		}
		if index >= uint64(len(histories)) {
			return Place{}, errGarbled
		}
		number := numbers[1+i*perShard]
		next := number - 1
		if version == versionWithDifferences {
			next = before + (number>>1 ^ -(number & 1)) // A varint has its sign in the lowest bit.
		}
		p.Set(i, histories[index], next)
		before = next
	}
	return p, nil
}

// cutHistories returns the ids at the front of b, or nil if they are garbled, and what follows them.
func cutHistories(b []byte) (ids []uint64, rest []byte) {
	count, n := binary.Uvarint(b)
	if n <= 0 || count > uint64(len(b)-n)/8 {
		return nil, nil
	}
	for rest = b[n:]; count > 0; count, rest = count-1, rest[8:] {
		ids = append(ids, binary.BigEndian.Uint64(rest))
	}
	return ids, rest
}

// Reaches reports whether p is at or beyond earlier in each of earlier's shards, so that
// a consumer which moves from there to p is given nothing a second time. A history's
// own offsets are beyond any of its parent's, so they are compared whatever their histories.
func (p Place) Reaches(earlier Place) bool {
	if p.Cluster != earlier.Cluster {
		return false
	}
	if earlier.Missed != MissedNothing && len(p.Next) == 1 && len(earlier.Next) > max(int(p.First), 1) {
		// A restore into other shards leaves a stream's watcher a cursor of them all.
		earlier.First, earlier.Next = p.First, earlier.Next[p.First:][:1]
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
