package client

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/place"
	"github.com/harborline/tideline/internal/request"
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

func sourceOf(filter *api.Filter) place.Source { return request.SourceOf(filter) }

func serviceSource(service string) place.Source {
	return sourceOf(&api.Filter{Kind: api.Filter_SERVICE, Name: service})
}

func cursorAt(cluster, history uint64, from place.Source, shard uint32, next uint64) Cursor {
	return Cursor(request.CursorAt(cluster, history, from, shard, next))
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

func (c Cluster) locate(cursor Cursor) (place.Place, error) { return c.fixed().Locate(string(cursor)) }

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

func (c Cluster) offsets(cursor Cursor, want place.Source, first uint32, count int) ([]uint64, error) {
	return c.fixed().Offsets(string(cursor), want, first, count)
}

func (c Cluster) offset(cursor Cursor, shard uint32) (uint64, error) {
	return c.fixed().Offset(string(cursor), shard)
}

func historyOf(cursor Cursor) uint64 { return request.HistoryOf(string(cursor)) }

// descends reports whether a history is the client's own, or an ancestor. Any other may have had other records at the same offsets.
func (c *Client) descends(history uint64) bool {
	if history == 0 {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session.Descends(history)
}

// checkHistory fails unless a write may go by a cursor that names a history.
func (c *Client) checkHistory(history uint64) error {
	if !c.descends(history) {
		return &clientcore.Error{Cause: ErrConflict, Detail: "the cursor is from a history that a recovery has given up"}
	}
	return nil
}
