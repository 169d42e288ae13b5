package request

import (
	"fmt"
	"hash/crc32"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/place"
)

// SourceOf returns what the cursors of a watch or a look-up say that they came from.
func SourceOf(filter *api.Filter) place.Source {
	if !filter.HasState() {
		return place.LogSource
	}
	hash := crc32.ChecksumIEEE(append([]byte{byte(filter.Kind)}, filter.Machine+filter.Name...))
	return max(place.Source(hash), place.LogSource+1)
}

// CursorAt returns the cursor that goes on at an offset of one shard.
func CursorAt(cluster, history uint64, from place.Source, shard uint32, next uint64) string {
	p := place.Place{Cluster: cluster, Source: from, First: shard, Next: make([]uint64, 1)}
	p.Set(0, history, next)
	return p.String()
}

// Locate parses a cursor that must be this cluster's.
func (c Cluster) Locate(cursor string) (place.Place, error) {
	if err := place.CheckLength(cursor, c.Shards); err != nil {
		return place.Place{}, err
	}
	p, err := place.Parse(cursor)
	if err == nil && p.Cluster != c.ID {
		err = fmt.Errorf("%w: it is from cluster %016x, and this is %016x; start again without it", place.ErrBad, p.Cluster, c.ID)
	}
	return p, err
}

// Offsets returns where a cursor goes on in each of count shards, from first,
// for a read or a watch of the given source.
func (c Cluster) Offsets(cursor string, want place.Source, first uint32, count int) ([]uint64, error) {
	p, err := c.Locate(cursor)
	if err != nil {
		return nil, err
	}
	if p.Missed != place.MissedNothing && count == 1 && len(p.Next) == c.Shards && int(first) < c.Shards {
		p.First, p.Next = first, p.Next[first:][:1] // A restore into more shards can't tell which one has the cursor's stream.
	}
	if p.First != first || len(p.Next) != count {
		return nil, fmt.Errorf("%w: it is for %s, not %s; use one from the same stream, service, prefix or shard",
			place.ErrBad, describeShards(p.First, len(p.Next)), describeShards(first, count))
	}
	if want != place.LogSource && p.Source != place.AnySource && p.Source != want {
		return nil, fmt.Errorf("%w: it is not from this service or prefix; start without it, to get a snapshot", place.ErrBad)
	}
	return p.Next, nil
}

// ErrNotBegun is the error of a cursor that is before its snapshot.
var ErrNotBegun = fmt.Errorf("%w: it is from a watch that had not read its snapshot, and can only resume that", place.ErrBad)

// Offset returns where a cursor goes on in one shard's log.
func (c Cluster) Offset(cursor string, shard uint32) (uint64, error) {
	next, err := c.Offsets(cursor, place.LogSource, shard, 1)
	if err != nil {
		return 0, err
	}
	if next[0] == place.NotBegun {
		return 0, ErrNotBegun
	}
	return next[0], nil
}

// HistoryOf returns the history of a cursor of one shard, which Offset has taken.
func HistoryOf(cursor string) uint64 {
	p, _ := place.Parse(cursor)
	return p.History(0)
}

func describeShards(first uint32, count int) string {
	if count == 1 {
		return fmt.Sprintf("shard %d", first)
	}
	return fmt.Sprintf("all %d shards", count)
}

// OffsetIn returns the offset of a stream's cursor for a write to go by, or 0 for the empty cursor.
// Only a session knows whether the cursor's history is its own.
func (c Cluster) OffsetIn(stream, cursor string) (uint64, error) {
	if cursor == "" {
		return 0, nil
	}
	return c.Offset(cursor, c.ShardOf(stream))
}
