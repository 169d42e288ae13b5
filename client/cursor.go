package client

import (
	"fmt"
	"hash/crc32"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/place"
)

// A Cursor is a place in a cluster's history, from which a read or a watch can go
// on. It is opaque, safe in a URL or a shell, and valid on any client of its cluster,
// through every failover. The empty cursor is no place.
//
// A cursor from a history that `tideline recover` has given up gets one Resync in a watch, and
// a GapError in a read.
//
// A watch of a service or a prefix takes only a cursor that came from the same
// service or prefix. It resumes without a Snapshot, so with any other cursor the
// caller would never learn of the instances that were live at that place.
type Cursor string

func sourceOf(filter *api.Filter) place.Source {
	if !filter.HasState() {
		return place.LogSource
	}
	hash := crc32.ChecksumIEEE(append([]byte{byte(filter.Kind)}, filter.Machine+filter.Name...))
	return max(place.Source(hash), place.LogSource+1)
}

func serviceSource(service string) place.Source {
	return sourceOf(&api.Filter{Kind: api.Filter_SERVICE, Name: service})
}

func cursorAt(cluster, history uint64, from place.Source, shard uint32, next uint64) Cursor {
	p := place.Place{Cluster: cluster, Source: from, First: shard, Next: make([]uint64, 1)}
	p.Set(0, history, next)
	return Cursor(p.String())
}

// notBefore sets place.Place.NotBefore in a cursor that this package has made.
func (c Cursor) notBefore(unixMs int64) Cursor {
	if unixMs == 0 {
		return c
	}
	p, _ := place.Parse(string(c))
	p.NotBefore = unixMs
	return Cursor(p.String())
}

// locate parses a cursor that must be this cluster's.
func (c Cluster) locate(cursor Cursor) (place.Place, error) {
	if err := place.CheckLength(string(cursor), c.Shards); err != nil {
		return place.Place{}, err
	}
	p, err := place.Parse(string(cursor))
	if err == nil && p.Cluster != c.ID {
		err = fmt.Errorf("%w: it is from cluster %016x, and this is %016x; start again without it", ErrBadCursor, p.Cluster, c.ID)
	}
	return p, err
}

// Locate is the inverse of CursorAt. It fails for a cursor that spans shards.
func (c Cluster) Locate(cursor Cursor) (shard uint32, next uint64, err error) {
	p, err := c.locate(cursor)
	if err != nil {
		return 0, 0, err
	}
	next, err = c.offset(cursor, p.First)
	return p.First, next, err
}

// LocateAll returns where a cursor goes on in each of its shards. It leaves out those
// for which a watch would begin with a Snapshot.
func (c Cluster) LocateAll(cursor Cursor) (shards []ShardState, err error) {
	p, err := c.locate(cursor)
	if err != nil {
		return nil, err
	}
	for i, next := range p.Next {
		if next != place.NotBegun {
			shards = append(shards, ShardState{Shard: p.First + uint32(i), Next: next})
		}
	}
	return shards, nil
}

// offsets returns where a cursor goes on in each of count shards, from first,
// for a read or a watch of the given source.
func (c Cluster) offsets(cursor Cursor, want place.Source, first uint32, count int) ([]uint64, error) {
	p, err := c.locate(cursor)
	if err != nil {
		return nil, err
	}
	if p.Missed != place.MissedNothing && count == 1 && len(p.Next) == c.Shards && int(first) < c.Shards {
		p.First, p.Next = first, p.Next[first:][:1] // A restore into more shards can't tell which one has the cursor's stream.
	}
	if p.First != first || len(p.Next) != count {
		return nil, fmt.Errorf("%w: it is for %s, not %s; use one from the same stream, service, prefix or shard",
			ErrBadCursor, describeShards(p.First, len(p.Next)), describeShards(first, count))
	}
	if want != place.LogSource && p.Source != place.AnySource && p.Source != want {
		return nil, fmt.Errorf("%w: it is not from this service or prefix; start without it, to get a snapshot", ErrBadCursor)
	}
	return p.Next, nil
}

var errNotBegun = fmt.Errorf("%w: it is from a watch that had not read its snapshot, and can only resume that", ErrBadCursor)

// offset returns where a cursor goes on in one shard's log.
func (c Cluster) offset(cursor Cursor, shard uint32) (uint64, error) {
	next, err := c.offsets(cursor, place.LogSource, shard, 1)
	if err != nil {
		return 0, err
	}
	if next[0] == place.NotBegun {
		return 0, errNotBegun
	}
	return next[0], nil
}

// historyOf returns the history of a cursor of one shard, which offset has taken.
func historyOf(cursor Cursor) uint64 {
	p, _ := place.Parse(string(cursor))
	return p.History(0)
}

func describeShards(first uint32, count int) string {
	if count == 1 {
		return fmt.Sprintf("shard %d", first)
	}
	return fmt.Sprintf("all %d shards", count)
}

// descends reports whether a history is the client's own, or an ancestor. Any other may have had other records at the same offsets.
func (c *Client) descends(history uint64) bool {
	if history == 0 {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session.Descends(history)
}
