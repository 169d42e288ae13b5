package history

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// The map doesn't say who holds what: a disk can lose records without telling
// anyone. So a fetch asks the likeliest nodes first, and then all the others.

// PageBytes is about the most that is read or copied at a time.
const PageBytes = 256 << 10

// A peerFetch is a fetch that goes from peer to peer until one has the answer.
type peerFetch struct {
	request peer.Fetch
	// sources has the peer that is being asked, then those still to ask.
	sources []shardmap.NodeID
	askedAt time.Duration
	// movedAt is when the queue of that peer's answers last moved, or 0, and pieces is
	// how many pieces of them had come. overtaken is set once the answer can't be in that queue.
	movedAt   time.Duration
	pieces    uint64
	overtaken bool
	// unsure is set once a peer was silent, or knew of a newer map.
	unsure bool
	// held is what those who said no have instead.
	held record.Ranges
	// stretches has each peer's answer, if the request is for those.
	stretches [][]record.Stretch
	done      func(peer.Fetched, error)
}

// FetchMissing gets records that this node is known to lack from a peer. Unless it fails, the page covers at least one offset.
// They may be applied, so it fails if any has been purged.
func (s *Shard) FetchMissing(q record.Query, done func(record.Page, error)) {
	s.fetchFromPeers(peer.Fetch{Query: q}, func(answer peer.Fetched, err error) {
		if slices.ContainsFunc(answer.Page.Entries, IsRemoved) {
			err = ErrUnavailable
		}
		done(answer.Page, err)
	})
}

// search answers q from memory, the disk or a peer. Unless it fails, the page covers at least one offset. If nothing in q's
// range matches, it may also cover some of the stretches beyond it. No record may lie between that range and them, or between two of them.
func (s *Shard) search(q record.Query, beyond []record.Stretch, done func(record.Page, error)) {
	if q.Epoch == anyEpoch {
		s.readEvicted(q, done)
		return
	}
	finish := func(page record.Page, passed int, err error) {
		if passed > 0 {
			page.Next = q.In(beyond[passed-1]).End()
		}
		done(page, err)
	}
	s.searchHere(q, beyond, func(page record.Page, passed int) {
		if page.Next != q.Start() {
			finish(page, passed, nil)
			return
		}
		s.fetchFromPeers(peer.Fetch{Query: q, Beyond: beyond}, func(answer peer.Fetched, err error) {
			finish(answer.Page, answer.Passed, err)
		})
	})
}

func (s *Shard) searchHere(q record.Query, beyond []record.Stretch, done func(page record.Page, passed int)) {
	s.readHere(q, func(page record.Page) {
		if len(beyond) == 0 || !page.RulesOut(q) {
			done(page, 0)
			return
		}
		s.all.Disk.Skim(q, beyond, func(passed int) { done(page, passed) })
	})
}

// fetchFromPeers gets an answer from the first peer that has the record at the query's start.
func (s *Shard) fetchFromPeers(request peer.Fetch, done func(peer.Fetched, error)) {
	s.fetchPreferring(0, request, done)
}

// fetchPreferring is fetchFromPeers, but begins with one node, if that is a member and is well.
func (s *Shard) fetchPreferring(first shardmap.NodeID, request peer.Fetch, done func(peer.Fetched, error)) {
	q := request.Query
	c := &peerFetch{request: request, sources: s.sources(first, q.Epoch), held: s.all.Disk.Held(s.ID, q.Epoch)}
	c.done = func(answer peer.Fetched, err error) {
		if err != nil && s.fetchArchived(q, done) {
			return
		}
		if errors.Is(err, ErrNowhere) {
			err = lossAtStart(q, c.held.Add(s.Info().Archived()))
		}
		done(answer, err)
	}
	s.all.askNext(c)
}

func lossAtStart(q record.Query, held record.Ranges) error {
	for _, gap := range held.Gaps(q.Range) {
		if q.Backward && gap.To == q.Range.To || !q.Backward && gap.From == q.Range.From {
			return &LostError{Range: gap}
		}
	}
	return ErrUnavailable // Someone holds it and can't read it now, or got it while we were asking.
}

func (s *Shard) readHere(q record.Query, done func(record.Page)) {
	if page := s.replica.Recent(q); page.Next != q.Start() {
		done(page)
	} else {
		s.all.Disk.Read(q, done)
	}
}

// sources lists the other members, those likeliest to hold an epoch first.
func (s *Shard) sources(first shardmap.NodeID, epoch record.Epoch) (nodes []shardmap.NodeID) {
	add := func(node shardmap.NodeID) {
		if node != s.all.ID() && s.all.Map.Has(node) && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	add(first)
	for _, r := range s.Segment(epoch).Replicas {
		add(r.Node)
	}
	for _, home := range s.Info().Homes {
		add(home)
	}
	for _, member := range s.all.Map.Members {
		add(member.ID)
	}
	// A node with a fault may take long to answer, so it is asked last.
	limping := func(node shardmap.NodeID) bool { return s.all.detector.View().Member(node).Fault != health.None }
	well := slices.DeleteFunc(slices.Clone(nodes), limping)
	return append(well, slices.DeleteFunc(nodes, func(node shardmap.NodeID) bool { return !limping(node) })...)
}

func (h *History) askNext(c *peerFetch) {
	for len(c.sources) > 0 && !h.detector.View().Reachable(c.sources[0]) {
		c.sources, c.unsure = c.sources[1:], true
	}
	switch {
	case len(c.sources) > 0:
		h.lastFetch++
		c.request.ID, c.askedAt = h.lastFetch, h.Now()
		c.movedAt, c.pieces, c.overtaken = 0, h.detector.BulkPieces(c.sources[0]), false
		h.fetches = append(h.fetches, c)
		e := h.ToNode(c.sources[0], peer.Bulk)
		e.Fetches = append(e.Fetches, c.request)
	case c.unsure:
		c.done(peer.Fetched{}, ErrUnavailable)
	default:
		c.done(peer.Fetched{}, ErrNowhere)
	}
}

// ExpireFetches asks another peer wherever an answer is overdue. It is called at each tick.
func (h *History) ExpireFetches(now time.Duration) {
	h.giveWayToFailovers()
	var late []*peerFetch
	h.fetches = slices.DeleteFunc(h.fetches, func(c *peerFetch) bool {
		if pieces := h.detector.BulkPieces(c.sources[0]); pieces != c.pieces {
			c.movedAt, c.pieces = now, pieces
		}
		expired := c.expired(now, h.detector.View().Reachable(c.sources[0]))
		if expired {
			late = append(late, c)
		}
		return expired
	})
	for _, c := range late {
		c.sources, c.unsure = c.sources[1:], true
		h.askNext(c)
	}
}

// expired reports whether the answer is no longer on its way. Answers queue on a slow link, and
// asking again for one that is in the queue would only make all of them later still.
func (c *peerFetch) expired(now time.Duration, reachable bool) bool {
	if !reachable {
		return now-c.movedAt > timing.SuspectFetchTimeout // A full link delays heartbeats too.
	}
	return c.overtaken || now-max(c.askedAt, c.movedAt) > timing.FetchTimeout
}

// canUse reports whether m has what the fetch wants, though it answers an earlier request.
// A peer may be late every time, and the fetch would then never end.
func (c *peerFetch) canUse(m peer.Fetched) bool {
	if c.request.Checkpoint {
		return m.Checkpoint != nil && m.Query.Shard == c.request.Query.Shard
	}
	if c.request.Sizes != nil {
		return m.Sizes != nil && m.Query == c.request.Query
	}
	if c.request.Streams != nil {
		return false // The query doesn't say which page of the listing it was.
	}
	return m.Query == c.request.Query && (m.Page.Next != m.Query.Start() || m.Offer != nil && c.request.Lacks != nil)
}

// noteAnswer tells the fetches that wait for a peer that it has answered one, which was asked at some time or at 0.
func (h *History) noteAnswer(from shardmap.NodeID, askedAt time.Duration) {
	for _, c := range h.fetches {
		if c.sources[0] == from {
			c.movedAt, c.overtaken = h.Now(), c.overtaken || askedAt > c.askedAt+timing.FetchTimeout
		}
	}
}

func (h *History) onFetched(from peer.Sender, m peer.Fetched) {
	if m.Thinned && m.MapVersion > h.Map.Version {
		// It may lack events by floors that this node has yet to hear of, and readers would not be told.
		m.Page, m.Offer, m.Passed = record.Page{Next: m.Query.Start()}, nil, 0
	}
	i := slices.IndexFunc(h.fetches, func(c *peerFetch) bool { return c.request.ID == m.ID && c.sources[0] == from.Node })
	if i >= 0 {
		h.noteAnswer(from.Node, h.fetches[i].askedAt)
	} else {
		h.noteAnswer(from.Node, 0)
		m.Passed = 0 // The earlier request may have named other stretches.
		i = slices.IndexFunc(h.fetches, func(c *peerFetch) bool { return c.canUse(m) })
	}
	if i < 0 {
		return
	}
	c := h.fetches[i]
	h.fetches = slices.Delete(h.fetches, i, i+1)
	if m.Checkpoint != nil || m.Streams != nil || m.Sizes != nil || m.Offer != nil || len(m.Piece) > 0 || !c.request.Checkpoint && m.Page.Next != c.request.Query.Start() {
		h.Count(coverage.FetchedFromPeer)
		c.done(m, nil)
		return
	}
	if c.request.Stretches {
		c.stretches = append(c.stretches, m.Stretches)
	}
	for _, r := range m.Held {
		c.held = c.held.Add(r)
	}
	c.sources, c.unsure = c.sources[1:], c.unsure || m.MapVersion > h.Map.Version
	h.askNext(c)
}

func (s *Shard) onFetch(from peer.Sender, m peer.Fetch) {
	if m.Checkpoint {
		s.replica.SendCheckpoint(from, m)
		return
	}
	if m.Sizes != nil {
		s.measureFor(from, m)
		return
	}
	if m.Stretches && m.Streams == nil {
		s.all.Answer(from.Addr, m, peer.Fetched{Stretches: s.stretches()})
		return
	}
	if m.Streams != nil {
		q := disk.StreamQuery{Prefix: m.Query.Filter.Name, After: *m.Streams, Range: m.Query.Range, Limit: m.Query.MaxRecords}
		answer := func(found *peer.StreamNames, held []record.Stretch) {
			s.all.Answer(from.Addr, m, peer.Fetched{Streams: found, Stretches: held})
		}
		if floors := (record.Floors{{Offset: q.Range.From}}); m.Stretches {
			s.findHeldStreams(q, floors, answer)
		} else {
			s.findStreamsHere(q, floors, func(found *peer.StreamNames) { answer(found, nil) })
		}
		return
	}
	if m.Piece != nil {
		s.sendPiece(from, m)
		return
	}
	q := m.Query
	strays := s.warnsOfStrays() // It must be from before the read.
	answer := func(f peer.Fetched) {
		f.MayHaveStrays = strays
		s.all.Answer(from.Addr, m, f)
	}
	if offer, age := s.offerFor(m); offer != nil {
		answer(peer.Fetched{Page: record.Page{Next: q.Start()}, Offer: offer, Age: age})
		return
	}
	q.MaxRecords, q.MaxBytes = min(max(q.MaxRecords, 1), s.all.PageRecords), min(max(q.MaxBytes, 1), PageBytes)
	s.searchHere(q, m.Beyond, func(page record.Page, passed int) {
		page = s.endAbovePacks(m, page)
		page, age := s.endAtOneAge(q, page)
		fetched := peer.Fetched{Page: page, Passed: passed, Held: s.all.Disk.Held(s.ID, q.Epoch), Age: age}
		if len(page.Entries) > 0 && q.WholeWrites {
			p, packed := s.all.Disk.PackWith(s.ID, q.Epoch, page.Next)
			fetched.InPack = packed && p.Stretches[0].Range.From < page.Next
		}
		answer(fetched)
	})
}

// Answer sends the answer to a peer's fetch.
func (h *History) Answer(addr string, request peer.Fetch, answer peer.Fetched) {
	answer.ID, answer.Query, answer.MapVersion = request.ID, request.Query, h.Map.Version
	_, highest := h.Map.Floors(request.Query.Shard).Under("")
	answer.Thinned = request.Query.Range.From < highest || answer.Offer != nil && answer.Offer.Stretches[0].Range.From < highest
	e := h.To(addr, peer.Bulk)
	e.Fetched = append(e.Fetched, answer)
}
