package history

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/pages"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A checkpoint may have a hundred megabytes, which would take a link from replication for seconds. So a peer sends only the
// first piece of a large one, and keeps the rest (shardlog/sendcheckpoint.go). Each piece is asked for under a grant of the budget.

const (
	// leastFirstPiece spares most checkpoints a second round trip, however small the grants are.
	leastFirstPiece = 64 << 10
	// urgentPiece is the size of a piece that appends wait for, which needs no grant.
	urgentPiece = 4 << 20
	// piecesAtOnce may be on their way.
	piecesAtOnce = 16
	// transferBytes bounds the checkpoints that peers keep for this node, unless there is only one.
	transferBytes = 32 << 20
)

// A CheckpointFetch gets a peer's checkpoint.
type CheckpointFetch struct {
	// Past is the offset that it must be beyond. The first Skip peers are asked last.
	Past record.Offset
	Skip int
	// Kind is what the budget is charged for.
	Kind flow.Kind
	// Urgent reports whether appends wait for it, and Wanted whether anything still does.
	Urgent, Wanted func() bool
	// Done is called once. It fails with ErrNowhere or ErrUnavailable.
	Done func([]byte, error)

	shard *Shard
	// awaitsGrant is set while it is in the budget's line, and inFlight counts its requests.
	awaitsGrant, ended bool
	inFlight           int
	// size is that of the checkpoint, once a peer has begun to send it. reserved is its part of transferBytes.
	size, reserved int
	// transfer is nil until it has a first piece and room for the rest.
	transfer *transfer
}

// A transfer is the pieces of one checkpoint that a peer keeps.
type transfer struct {
	peer.KeptCheckpoint
	pieces map[int][]byte
	// unasked has the bytes that are neither here nor on their way, and missing counts those that are not here.
	unasked record.Ranges
	missing int
	// failingSince is when pieces began to fail, or 0.
	failingSince time.Duration
}

// checkpointFetches is what all of a node's share.
type checkpointFetches struct {
	reserved int
	// waiting has those for which transferBytes has no room, oldest first.
	waiting []*CheckpointFetch
	// resting has those of which a piece has just failed.
	resting []*CheckpointFetch
}

// ContinueCheckpoints asks again for the pieces that have failed. It is called at each sweep.
func (h *History) ContinueCheckpoints() {
	resting := h.checkpoints.resting
	h.checkpoints.resting = nil
	for _, f := range resting {
		f.Continue()
	}
}

// FetchCheckpoint begins f. The caller may have a grant for its first piece.
func (s *Shard) FetchCheckpoint(f *CheckpointFetch, g *flow.Grant) {
	if f.shard = s; g != nil {
		f.askWith(*g)
	} else {
		f.Continue()
	}
}

// FindCheckpoint only learns whether a peer has what f describes. It fails with ErrNowhere if none has.
func (s *Shard) FindCheckpoint(f *CheckpointFetch, done func(error)) {
	f.shard, f.Done = s, func(_ []byte, err error) { done(err) }
	f.Urgent, f.Wanted = func() bool { return true }, func() bool { return f.size == 0 }
	f.askWith(flow.Grant{})
}

// Continue asks for what it may. The caller must call it when Urgent or Wanted has changed.
func (f *CheckpointFetch) Continue() {
	if !f.ended && !f.Wanted() {
		f.end(nil, ErrUnavailable)
	}
	for f.hasMoreToAsk() && f.Urgent() {
		f.askWith(flow.Grant{Bytes: urgentPiece})
	}
	if f.hasMoreToAsk() && !f.awaitsGrant {
		f.awaitsGrant = true
		f.shard.all.Bulk.Ask(flow.Flow{Kind: f.Kind}, PageBytes, func(g flow.Grant) {
			if f.awaitsGrant = false; f.hasMoreToAsk() && f.Wanted() {
				f.askWith(g)
			} else {
				g.DoneWithoutReading(0)
			}
			f.Continue()
		})
	}
}

func (f *CheckpointFetch) hasMoreToAsk() bool {
	switch {
	case f.ended || slices.Contains(f.shard.all.checkpoints.resting, f):
		return false
	case f.transfer != nil:
		return len(f.transfer.unasked) > 0 && f.inFlight < piecesAtOnce
	}
	return f.inFlight == 0 && (f.Urgent() || !slices.Contains(f.shard.all.checkpoints.waiting, f))
}

func (f *CheckpointFetch) askWith(g flow.Grant) {
	if f.inFlight++; f.transfer != nil {
		f.askForPiece(g)
		return
	}
	s := f.shard
	sources := s.sources(0, s.segment.Epoch)
	first := f.Skip % max(len(sources), 1)
	s.all.askNext(&peerFetch{
		request: peer.Fetch{Checkpoint: true, FirstPiece: max(g.Bytes, leastFirstPiece), Query: record.Query{Shard: s.ID, Range: record.Range{From: f.Past}}},
		sources: slices.Concat(sources[first:], sources[:first]),
		done: func(answer peer.Fetched, err error) {
			g.Done(len(answer.Checkpoint))
			if f.inFlight--; answer.Kept == nil {
				f.end(answer.Checkpoint, err)
			} else {
				f.begin(*answer.Kept, answer.Checkpoint)
			}
		},
	})
}

// begin goes on from a first piece. Without room for the rest, it waits, and then asks for a newer checkpoint.
func (f *CheckpointFetch) begin(kept peer.KeptCheckpoint, first []byte) {
	all := &f.shard.all.checkpoints
	f.size = kept.Size
	switch {
	case f.ended:
		f.release(kept)
	case f.reserved > 0 || f.Urgent() || len(all.waiting) == 0 && all.fits(f):
		all.reserve(f)
		f.transfer = &transfer{
			KeptCheckpoint: kept, pieces: map[int][]byte{0: first}, missing: kept.Size - len(first),
			unasked: record.Ranges{{From: record.Offset(len(first)), To: record.Offset(kept.Size)}},
		}
	default:
		f.release(kept)
		all.waiting = append(all.waiting, f)
		all.admit()
	}
	f.Continue()
}

func (all *checkpointFetches) fits(f *CheckpointFetch) bool {
	return all.reserved == 0 || all.reserved+f.size <= transferBytes
}

func (all *checkpointFetches) reserve(f *CheckpointFetch) {
	all.waiting = slices.DeleteFunc(all.waiting, func(other *CheckpointFetch) bool { return other == f })
	all.reserved, f.reserved = all.reserved-f.reserved+f.size, f.size
}

func (all *checkpointFetches) admit() {
	for len(all.waiting) > 0 && all.fits(all.waiting[0]) {
		f := all.waiting[0]
		all.reserve(f)
		f.Continue()
	}
}

func (f *CheckpointFetch) askForPiece(g flow.Grant) {
	t := f.transfer
	span := t.unasked[0]
	span.To = min(span.To, span.From+record.Offset(g.Bytes))
	if t.unasked[0].From = span.To; t.unasked[0].From == t.unasked[0].To {
		t.unasked = t.unasked[1:]
	}
	piece := &peer.PackPiece{Pack: t.ID, At: int(span.From), Size: int(span.To - span.From)}
	f.shard.all.askNext(&peerFetch{
		request: peer.Fetch{Checkpoint: true, Piece: piece, Query: record.Query{Shard: f.shard.ID}},
		sources: []shardmap.NodeID{t.Node},
		done: func(answer peer.Fetched, err error) {
			g.Done(len(answer.Piece))
			f.inFlight--
			switch {
			case f.transfer != t:
			case len(answer.Piece) == piece.Size:
				t.pieces[piece.At], t.missing, t.failingSince = answer.Piece, t.missing-piece.Size, 0
				if t.missing == 0 {
					f.join()
				}
			case errors.Is(err, ErrNowhere) || f.hasLostPatience():
				f.release(t.KeptCheckpoint)
				f.transfer = nil
			default:
				t.unasked = t.unasked.Add(span)
				t.failingSince = cmp.Or(t.failingSince, f.shard.all.Now())
				if all := &f.shard.all.checkpoints; !slices.Contains(all.resting, f) {
					all.resting = append(all.resting, f)
				}
			}
			f.Continue()
		},
	})
}

// hasLostPatience reports whether a failed piece calls for another peer's checkpoint. A peer that
// only stalls now and then would otherwise keep a long transfer from ever ending.
func (f *CheckpointFetch) hasLostPatience() bool {
	since := f.transfer.failingSince
	return f.Urgent() || since != 0 && f.shard.all.Now()-since > timing.CheckpointPatience
}

// join puts the pieces together, outside the turns.
func (f *CheckpointFetch) join() {
	t := f.transfer
	var data []byte
	f.shard.all.Background(func() {
		for data = pages.Grow(nil, t.Size); len(data) < t.Size; {
			data = append(data, t.pieces[len(data)]...)
		}
	}, func() { f.end(data, nil) })
}

// release tells a peer that it need keep a checkpoint no longer, by asking for none of it.
func (f *CheckpointFetch) release(kept peer.KeptCheckpoint) {
	if h := f.shard.all; h.Map.Has(kept.Node) {
		e := h.ToNode(kept.Node, peer.Bulk)
		e.Fetches = append(e.Fetches, peer.Fetch{Checkpoint: true, Piece: &peer.PackPiece{Pack: kept.ID}, Query: record.Query{Shard: f.shard.ID}})
	}
}

func (f *CheckpointFetch) end(data []byte, err error) {
	if f.ended {
		return
	}
	if f.transfer != nil {
		f.release(f.transfer.KeptCheckpoint)
	}
	f.ended, f.transfer, f.size = true, nil, 0
	all := &f.shard.all.checkpoints
	all.reserve(f)
	all.admit()
	f.Done(data, err)
}
