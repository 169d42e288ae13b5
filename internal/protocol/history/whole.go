package history

import (
	"errors"
	"maps"
	"slices"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A history that was given up may have purged records from the archive, or from a disk that an upload reads (refill.go).
// So where a page from before a loss has a stub or a hole that nothing explains, every member is asked for the record.
// An upload takes what they have. What is archived already is checked in wholecheck.go.

// strayRange returns the retained offsets that another history may have purged. It is empty unless there has been a loss.
func (s *Shard) strayRange() record.Range {
	_, end := s.lastSetback()
	return record.Range{From: s.Horizon(), To: end}
}

// mayHaveStrays reports whether a range reaches into the strayRange.
func (s *Shard) mayHaveStrays(span record.Range) bool {
	span = span.Within(s.strayRange())
	return span.From < span.To
}

// A straySearch asks this node's disk, and then each member, for the records that one page lacks.
type straySearch struct {
	*Shard
	removal *record.Removal
	// query ends where the shortest answer does, which bounds what is found.
	query  record.Query
	wanted []record.Offset
	found  map[record.Offset]record.Entry
	// absent is set if a member that might have more is out of reach.
	absent bool
	done   func(*straySearch, error)
}

// searchStrays takes the page that has answered a forward query for all of one epoch's records. It may call done at once.
func (s *Shard) searchStrays(q record.Query, page record.Page, done func(*straySearch, error)) {
	q.Range.To = page.Next
	c, strays := &straySearch{Shard: s, query: q, done: done}, s.strayRange()
	if !s.mayHaveStrays(q.Range) {
		done(c, nil)
		return
	}
	c.removal, c.found = s.Removal(), map[record.Offset]record.Entry{}
	for _, e := range page.Entries {
		if strays.From <= e.Offset && e.Offset < strays.To && IsRemoved(e) && !c.explains(e) {
			c.wanted = append(c.wanted, e.Offset)
		}
	}
	c.askAll()
}

func (c *straySearch) askAll() {
	c.ask(append([]shardmap.NodeID{c.all.ID()}, c.sources(0, c.query.Epoch)...))
}

// searchWhole is search for an upload. That doesn't wait for a member which is out of reach, since the check will.
func (s *Shard) searchWhole(q record.Query, done func(record.Page, error)) {
	s.search(q, nil, func(page record.Page, err error) {
		if err != nil {
			done(page, err)
			return
		}
		s.searchStrays(q, page, func(c *straySearch, err error) { done(c.filled(page), err) })
	})
}

// explains reports whether a stub's record has been removed in this history too. A hole has no name to go by.
func (c *straySearch) explains(e record.Entry) bool {
	if e.Record.EndsStream() {
		return e.Offset < c.removal.Floors.Of(e.Record.Name())
	}
	return e.Record.IsStub() && e.Offset < c.removal.StartOf(e.Record.Name())
}

func (c *straySearch) ask(members []shardmap.NodeID) {
	c.wanted = slices.DeleteFunc(c.wanted, func(at record.Offset) bool { return at >= c.query.Range.To || c.found[at].Record != nil })
	if len(c.wanted) == 0 || len(members) == 0 {
		c.done(c, nil)
		return
	}
	q := c.query.Rest(c.wanted[0])
	answered := func(page record.Page, held record.Ranges) {
		if page.Next != q.Start() {
			c.take(page)
		} else if !held.Has(q.Start()) {
			c.query.Range.To = held.Gaps(q.Range)[0].To
		} else {
			c.done(c, ErrUnavailable)
			return
		}
		c.ask(members[1:])
	}
	switch {
	case members[0] == c.all.ID():
		c.readHere(q, func(page record.Page) { answered(page, c.all.Disk.Held(c.ID, q.Epoch)) })
	case !c.all.detector.View().Reachable(members[0]):
		c.absent = true
		c.ask(members[1:])
	default:
		fetch := &peerFetch{request: peer.Fetch{Query: q}, sources: members[:1:1]}
		fetch.done = func(answer peer.Fetched, err error) {
			if err == nil {
				answered(answer.Page, nil)
			} else if errors.Is(err, ErrNowhere) {
				answered(record.Page{Next: q.Start()}, fetch.held)
			} else {
				c.done(c, err)
			}
		}
		c.all.askNext(fetch)
	}
}

func (c *straySearch) take(page record.Page) {
	c.query.Range.To = page.Next
	for _, e := range page.Entries {
		if _, wanted := slices.BinarySearch(c.wanted, e.Offset); wanted && !c.removal.Removes(e) {
			c.found[e.Offset] = e
		}
	}
}

// records returns what has been found in the part of the page that every member has answered for, in order.
func (c *straySearch) records() (entries []record.Entry) {
	for _, at := range slices.Sorted(maps.Keys(c.found)) {
		if at < c.query.Range.To {
			entries = append(entries, c.found[at])
		}
	}
	return entries
}

// filled returns that part of the page, with the records in place of their stubs and holes.
func (c *straySearch) filled(page record.Page) record.Page {
	if len(c.found) == 0 && page.Next == c.query.Range.To {
		return page
	}
	filled := record.Page{Next: c.query.Range.To}
	for _, e := range page.Entries {
		if whole, found := c.found[e.Offset]; found {
			e = whole
		}
		if e.Offset < filled.Next {
			filled.Entries, filled.Bytes = append(filled.Entries, e), filled.Bytes+len(e.Record)
		}
	}
	return filled
}
