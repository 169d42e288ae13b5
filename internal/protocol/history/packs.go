package history

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Most of a long history is in packs, which repair copies as they are. No turn then looks at a record.
//
// Each disk cuts its packs where it likes. So a request for a page also says what else the shard lacks, and a peer whose
// pack has nothing but such records offers that instead. The edges of a gap go page by page. So does a pack with records that
// were never committed: a gap has none of those, and on one more disk they could be taken for acknowledged.

const (
	// maxPieceBytes bounds the answer to a peer, and leastPieceBytes what is asked for under a low --repair-rate.
	maxPieceBytes, leastPieceBytes = 1 << 20, 4 << 10
	// maxPackBytes is far more than any disk puts in a pack.
	maxPackBytes = 256 << 20
	// mostLostPieces is how many of a pack's pieces are asked for again. A connection that breaks loses all that it had in flight.
	mostLostPieces = 2 * widestWindow
)

// A packCopy is a pack on its way from a peer, in pieces that may arrive in any order. Its shard is out of the plan meanwhile.
type packCopy struct {
	*shardRepair
	offer peer.PackOffer
	// unasked has the parts of the file that are neither here nor on their way, and pieces has those that are here, by position.
	unasked []peer.PackPiece
	pieces  map[int][]byte
	// got is in bytes, and lost in pieces.
	got, lost int
	failed    bool
}

// lacks returns the newest gaps, for a peer to choose a pack by, or nil after a copy of those records has failed.
func (r *shardRepair) lacks() (stretches []record.Stretch) {
	if r.byPages.Has(r.lastGap().To - 1) {
		return nil
	}
	for _, g := range r.gaps[max(len(r.gaps)-epochsPerLook, 0):] {
		stretches = append(stretches, record.Stretch{Epoch: g.epoch, Range: g.Range})
	}
	return stretches
}

// isWithin reports whether each of a pack's stretches lies in one that is lacking.
func isWithin(stretches, lacking []record.Stretch) bool {
	for _, s := range stretches {
		if !slices.ContainsFunc(lacking, func(l record.Stretch) bool { return l.Epoch == s.Epoch && s.Range.Within(l.Range) == s.Range }) {
			return false
		}
	}
	return len(stretches) > 0
}

// offerFor returns the pack that can be copied in place of the page that a fetch asks for, or nil.
func (s *Shard) offerFor(m peer.Fetch) (offer *peer.PackOffer, age time.Duration) {
	if len(m.Lacks) == 0 {
		return nil, 0
	}
	p, ok := s.all.Disk.PackWith(s.ID, m.Query.Epoch, m.Query.First())
	if !ok || !isWithin(p.Stretches, m.Lacks) {
		return nil, 0
	}
	return &peer.PackOffer{Node: s.all.ID(), ID: p.ID, Size: p.Size, Stretches: p.Stretches}, p.Age
}

// endAbovePacks takes from a page for repair the records of any pack that can be offered next. If
// the peer had one of them, that pack would have to go by pages, and its last page would spoil the next.
func (s *Shard) endAbovePacks(m peer.Fetch, page record.Page) record.Page {
	q := m.Query
	for len(m.Lacks) > 0 && q.Backward && page.Next != q.Start() {
		p, ok := s.all.Disk.PackWith(s.ID, q.Epoch, page.Next)
		if !ok || !isWithin(p.Stretches, m.Lacks) {
			break
		}
		end := p.Stretches[len(p.Stretches)-1].Range.To
		if end <= page.Next || end >= q.Start() {
			break
		}
		page.Next = end
		for n := len(page.Entries); n > 0 && page.Entries[n-1].Offset < end; n-- {
			page.Bytes -= len(page.Entries[n-1].Record)
			page.Entries = page.Entries[:n-1]
		}
	}
	return page
}

// sendPiece answers a fetch for part of a pack.
func (s *Shard) sendPiece(from peer.Sender, m peer.Fetch) {
	s.all.Disk.ReadPack(s.ID, m.Piece.Pack, m.Piece.At, min(m.Piece.Size, maxPieceBytes), func(piece []byte) {
		s.all.Answer(from.Addr, m, peer.Fetched{Piece: piece})
	})
}

// copyPack takes up a peer's offer. That may answer an earlier request, so it is checked again.
func (h *History) copyPack(r *shardRepair, offer peer.PackOffer, age time.Duration) {
	c := &packCopy{shardRepair: r, offer: offer, unasked: []peer.PackPiece{{Pack: offer.ID, Size: offer.Size}}, pieces: map[int][]byte{}}
	r.writtenBy = min(r.writtenBy, h.Now()-age)
	h.repair.pages--
	h.repair.packs = append(h.repair.packs, c)
	if !isWithin(offer.Stretches, r.lacks()) || offer.Size <= 0 || offer.Size > maxPackBytes {
		h.finishPack(c, false)
		return
	}
	h.ContinueRepair(h.Now())
}

// packsInMemory returns the packs whose pieces may be fetched, and whether they leave no room for another.
func (h *History) packsInMemory() (packs []*packCopy, full bool) {
	bytes := 0
	for i, c := range h.repair.packs {
		bytes += c.offer.Size
		if bytes >= mostPackBytes {
			return h.repair.packs[:i+1], true
		}
	}
	return h.repair.packs, false
}

// nextPack returns the first pack of which a piece may be asked for, or nil.
func (h *History) nextPack() *packCopy {
	packs, _ := h.packsInMemory()
	for _, c := range packs {
		if len(c.unasked) > 0 && h.windowTo(c.offer.Node).hasRoom() {
			return c
		}
	}
	return nil
}

// takePiece takes up to so many bytes from what has yet to be asked for.
func (c *packCopy) takePiece(bytes int) peer.PackPiece {
	piece := c.unasked[0]
	c.unasked = c.unasked[1:]
	c.putBack(piece, bytes)
	piece.Size = min(piece.Size, bytes)
	return piece
}

// putBack has all but the first bytes of a piece asked for next.
func (c *packCopy) putBack(piece peer.PackPiece, bytes int) {
	if bytes < piece.Size {
		c.unasked = slices.Insert(c.unasked, 0, peer.PackPiece{Pack: piece.Pack, At: piece.At + bytes, Size: piece.Size - bytes})
	}
}

func (h *History) fetchPiece(c *packCopy, grant flow.Grant) {
	rate := h.packRate()
	piece := c.takePiece(min(grant.Bytes, max(int(float64(rate)*timing.RepairBurst.Seconds()), leastPieceBytes)))
	h.pay(piece.Size, rate)
	answered := h.windowTo(c.offer.Node).send(h.Now)
	h.askNext(&peerFetch{
		request: peer.Fetch{Query: record.Query{Shard: c.shard.ID}, Piece: &piece},
		sources: []shardmap.NodeID{c.offer.Node},
		done: func(answer peer.Fetched, err error) {
			answered()
			grant.DoneWithoutReading(len(answer.Piece))
			h.pay(len(answer.Piece)-piece.Size, rate) // A peer may give less than was asked and paid for.
			if !c.failed {
				h.onPiece(c, piece, answer.Piece, err)
			}
			h.ContinueRepair(h.Now())
		},
	})
}

func (h *History) onPiece(c *packCopy, asked peer.PackPiece, piece []byte, err error) {
	switch {
	case errors.Is(err, ErrUnavailable) && c.lost < mostLostPieces && h.detector.View().Reachable(c.offer.Node):
		c.lost++
		c.putBack(asked, 0)
		return
	case len(piece) == 0 || len(piece) > asked.Size || !c.shard.HasRoomToRepair(h.Disk.Usage()):
		h.finishPack(c, false)
		return
	}
	c.pieces[asked.At] = piece
	c.got += len(piece)
	c.putBack(asked, len(piece))
	if c.got == c.offer.Size {
		h.addPack(c)
	}
}

func (h *History) addPack(c *packCopy) {
	inOrder := make([][]byte, 0, len(c.pieces))
	for at := 0; at < c.got; at += len(c.pieces[at]) {
		inOrder = append(inOrder, c.pieces[at])
	}
	described := disk.Pack{Size: c.got, Stretches: c.offer.Stretches, Age: h.Now() - c.writtenBy}
	h.repair.writing++
	h.Disk.AddPack(c.shard.ID, described, inOrder, func(added bool) {
		h.repair.writing--
		h.finishPack(c, added)
	})
}

// finishPack puts the shard back in the plan. If the copy has failed, its records go by pages: those
// can come from any peer, and make a peer that has sent a damaged file find that out.
func (h *History) finishPack(c *packCopy, added bool) {
	r := c.shardRepair
	h.repair.packs = slices.DeleteFunc(h.repair.packs, func(other *packCopy) bool { return other == c })
	c.failed = !added
	if added {
		h.Count(coverage.PackCopied)
		r.source = c.offer.Node
		r.fill(c.offer.Stretches)
		var records uint64
		for _, s := range c.offer.Stretches {
			records += uint64(s.Range.To - s.Range.From)
		}
		h.repair.meter.add(c.got, records)
	} else {
		end := r.lastGap().To
		r.byPages = record.Ranges{{From: end - 1, To: end}}
		for _, s := range c.offer.Stretches {
			r.byPages = r.byPages.Add(s.Range)
		}
	}
	h.replan(r)
}

// fill takes some stretches out of the gaps.
func (r *shardRepair) fill(stretches []record.Stretch) {
	var left []gap
	for _, g := range r.gaps {
		var filled record.Ranges
		for _, s := range stretches {
			if s.Epoch == g.epoch {
				filled = filled.Add(s.Range)
			}
		}
		for _, rest := range filled.Gaps(g.Range) {
			left = append(left, gap{g.epoch, rest})
		}
	}
	r.gaps = left
}
