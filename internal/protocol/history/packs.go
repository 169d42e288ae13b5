package history

import (
	"math"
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
	// packsAtOnce lets the peers' disks, the links and this disk work at the same time. It also bounds the memory, at 16 MiB each.
	packsAtOnce = 4
	// maxPieceBytes bounds one answer, which a turn has to copy.
	maxPieceBytes = 1 << 20
	// maxPackBytes is far more than any disk puts in a pack.
	maxPackBytes = 256 << 20
)

// A packCopy is a pack on its way from a peer. Its shard is out of the plan meanwhile.
type packCopy struct {
	*shardRepair
	offer  peer.PackOffer
	pieces [][]byte
	got    int
	// busy is set while it waits for the peer or the disk.
	busy bool
}

// lacks returns the newest gaps, for a peer to choose a pack by, or nil after a copy of those records has failed.
func (r *shardRepair) lacks() (stretches []record.Stretch) {
	if r.byPages.Has(r.gaps[len(r.gaps)-1].To - 1) {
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

// sendPiece answers a fetch for part of a pack.
func (s *Shard) sendPiece(from peer.Sender, m peer.Fetch) {
	s.all.Disk.ReadPack(s.ID, m.Piece.Pack, m.Piece.At, min(m.Piece.Size, maxPieceBytes), func(piece []byte) {
		s.all.Answer(from.Addr, m, peer.Fetched{Piece: piece})
	})
}

// copyPack takes up a peer's offer. That may answer an earlier request, so it is checked again.
func (h *History) copyPack(r *shardRepair, offer peer.PackOffer, age time.Duration) {
	c := &packCopy{shardRepair: r, offer: offer}
	r.writtenBy = min(r.writtenBy, h.Now()-age)
	h.repair.copying, h.repair.packs = false, append(h.repair.packs, c)
	if !isWithin(offer.Stretches, r.lacks()) || offer.Size > maxPackBytes {
		h.finishPack(c, false)
		return
	}
	h.ContinueRepair(h.Now())
}

// continuePacks asks for the next piece of each pack, as far as the pace allows.
func (h *History) continuePacks(now time.Duration) {
	for now >= h.repair.readyAt {
		i := slices.IndexFunc(h.repair.packs, func(c *packCopy) bool { return !c.busy })
		if i < 0 {
			return
		}
		h.fetchPiece(h.repair.packs[i])
	}
}

func (h *History) fetchPiece(c *packCopy) {
	rate := h.repairRate(math.MaxInt)
	pageBytes := h.Bulk.PageBytes(PageBytes)
	share := int(float64(min(rate, h.Bulk.Rate())) * timing.BackgroundSpan.Seconds() / packsAtOnce)
	piece := peer.PackPiece{Pack: c.offer.ID, At: c.got, Size: min(max(share, pageBytes/packsAtOnce), maxPieceBytes, c.offer.Size-c.got)}
	c.busy = true
	h.repair.readyAt += time.Duration(piece.Size) * time.Second / time.Duration(rate)
	h.Bulk.Ask(flow.Flow{Kind: flow.Repair}, piece.Size, func(g flow.Grant) { h.askForPiece(c, piece, rate, g) })
}

func (h *History) askForPiece(c *packCopy, piece peer.PackPiece, rate int, g flow.Grant) {
	h.askNext(&peerFetch{
		request: peer.Fetch{Query: record.Query{Shard: c.shard.ID}, Piece: &piece},
		sources: []shardmap.NodeID{c.offer.Node},
		done: func(answer peer.Fetched, err error) {
			g.Done(len(answer.Piece))
			c.pieces, c.got = append(c.pieces, answer.Piece), c.got+len(answer.Piece)
			switch {
			case err != nil || !c.shard.HasRoomToRepair(h.Disk.Usage()):
				h.finishPack(c, false)
			case c.got < c.offer.Size:
				// A peer may give less than was asked and paid for.
				h.repair.readyAt -= time.Duration(piece.Size-len(answer.Piece)) * time.Second / time.Duration(rate)
				c.busy = false
				h.ContinueRepair(h.Now())
			default:
				described := disk.Pack{Size: c.got, Stretches: c.offer.Stretches, Age: h.Now() - c.writtenBy}
				h.Disk.AddPack(c.shard.ID, described, c.pieces, func(added bool) { h.finishPack(c, added) })
			}
		},
	})
}

// finishPack puts the shard back in the plan. If the copy has failed, its records go by pages: those
// can come from any peer, and make a peer that has sent a damaged file find that out.
func (h *History) finishPack(c *packCopy, added bool) {
	r := c.shardRepair
	h.repair.packs = slices.DeleteFunc(h.repair.packs, func(other *packCopy) bool { return other == c })
	if added {
		h.Count(coverage.PackCopied)
		r.source = c.offer.Node
		r.fill(c.offer.Stretches)
	} else {
		end := r.gaps[len(r.gaps)-1].To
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
