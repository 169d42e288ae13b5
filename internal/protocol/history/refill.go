package history

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Any disk that outlives a loss may have obeyed a trim or a floor that was then given up. It holds those offsets,
// so repair finds no gap, but it has only stubs and holes there. So every node reads all that it has from before the loss,
// asks every member for the removed records that nothing explains, and has the disk put them back. Until then it is
// catching up. So is a node that has copied from it meanwhile. Records that no member has stay removed, and are no loss.

// refillBytes is about the most that is gathered before the disk takes it, since that writes whole packs again.
const refillBytes = 4 << 20

// A refill is one pass through a shard.
type refill struct {
	// after is what calls for the pass, and asides counts the logs that the disk had taken back when it began.
	after  setback
	asides int
	// suspect is set if the disk was put back, repair may have brought such stubs from a peer, or a pass has found some.
	suspect bool
	// Below reconciled, all of the disk's copies of a record agree. A read sees only one, and a crash may have left two.
	reconciled record.Offset
	// next is how far the pass has got, and restUntil is when it may go on.
	next      record.Offset
	restUntil time.Duration
	// changed asks for another pass. A disk may have a record twice, and only a pass that finds nothing proves it whole.
	changed bool
	// unasked has the members that were out of reach. The return of any begins another pass.
	unasked []shardmap.NodeID
}

// lastSetback returns that, and where the records from before it end. A move of the cluster gives nothing up.
func (s *Shard) lastSetback() (last setback, end record.Offset) {
	info := s.Info()
	last.ForkedIn, end = info.Fork.Epoch, info.Fork.At
	for i, h := range s.all.Map.Histories {
		if h.LastTerm != 0 {
			continue
		}
		if last.History = h.ID; i < len(info.Branches) {
			end = max(end, info.Branches[i].To)
		}
	}
	return last, end
}

// unrefilled returns the offsets that the pass has yet to go through.
func (s *Shard) unrefilled() record.Range {
	left := s.refillable()
	left.From = max(left.From, s.refill.next)
	return left
}

// refillable returns the offsets of a whole pass. After a setback it begins another.
func (s *Shard) refillable() (left record.Range) {
	last, end := s.lastSetback()
	if end == 0 {
		return left
	}
	if asides := s.all.Disk.SetsAside(); last != s.refill.after || asides != s.refill.asides {
		s.refill = refill{after: last, asides: asides, suspect: asides > 0 || s.refill.suspect}
		// Each start may take back more of a log that was set aside.
		if ended := s.all.passes.ended[s.ID]; ended.After == last && asides == 0 {
			s.refill.next = ended.To
		}
	}
	info := s.Info()
	return record.Range{From: max(s.Horizon(), info.OnDisksFrom()), To: min(end, info.Open().Start)}
}

// awaitsRefill reports whether the disk may have stubs or holes in place of records that a member in reach has.
func (s *Shard) awaitsRefill() bool {
	all := s.refillable()
	return all.From < all.To && min(s.refill.next, s.refill.reconciled) < all.To || s.owesAnotherPass()
}

// likelyGaps is gaps, but counts a pass only if there is a sign of strays. Otherwise a recovery
// would leave no node that is ready, or that lists streams, until one had read all its history.
func (s *Shard) likelyGaps() (gaps []gap, more bool) {
	gaps, more = s.unheld()
	return gaps, more || s.IsHome() && s.awaitsRefill() && s.refill.suspect
}

func (s *Shard) owesAnotherPass() bool {
	return s.refill.changed || slices.ContainsFunc(s.refill.unasked, s.all.detector.View().Reachable)
}

// warnsOfStrays reports whether a peer that copies the shard's records from here must refill them in its turn.
func (s *Shard) warnsOfStrays() bool {
	return s.awaitsRefill() || len(s.refill.unasked) > 0
}

// continueRefill takes the next step of some shard's pass. It waits for repair, whose copies the pass must see.
func (h *History) continueRefill(now time.Duration) {
	if now-h.noRefillAt < timing.Sweep {
		return
	}
	if !slices.ContainsFunc(h.shards, (*Shard).awaitsRefill) {
		h.noRefillAt = now
		return
	}
	for _, s := range h.shards {
		if h.refilling || h.Repairing() || now < h.repair.readyAt {
			return
		}
		if !s.awaitsRefill() || !s.IsHome() || !s.KnowsEpochs() || now < s.refill.restUntil {
			continue
		}
		if h.Disk.Checks().Doubted > 0 { // The disk may yet take up files that a crash has left.
			return
		}
		if h.refilling = true; s.refill.reconciled < s.refillable().To {
			s.reconcile()
			return
		}
		if left := s.unrefilled(); left.From >= left.To {
			s.refill.next, s.refill.changed, s.refill.unasked = 0, false, nil
		}
		step := &refillStep{Shard: s, after: s.refill.after, asides: s.refill.asides, left: s.unrefilled(), found: map[record.Offset]record.Entry{}}
		step.read()
	}
}

// reconcile comes first after each start, even if the pass has ended: a crash can bring back the stubs that it had replaced.
func (s *Shard) reconcile() {
	to, after, asides := s.refillable().To, s.refill.after, s.refill.asides
	s.all.Disk.Reconcile(s.ID, to, func(all bool) {
		s.all.refilling = false
		s.refills++
		if !all {
			s.refill.restUntil = s.all.Now() + timing.RefillRest
		} else if s.refill.after == after && s.refill.asides == asides {
			s.refill.reconciled = to
		}
		s.all.ContinueRepair(s.all.Now())
	})
}

// A refillStep goes through one page, or on from there for as long as it finds records and has room for them.
type refillStep struct {
	*Shard
	after  setback
	asides int
	left   record.Range
	found  map[record.Offset]record.Entry
	bytes  int
}

// nextHeld returns the first stretch of committed records that is left and on the disk.
func (r *refillStep) nextHeld() (held record.Stretch, known bool) {
	for r.left.From < r.left.To {
		if past := r.pastVoid(r.left.From); past > r.left.From {
			r.left.From = past
			continue
		}
		epoch, span, known := r.locate(r.left.From)
		if !known {
			return held, false
		}
		for _, h := range r.all.Disk.Held(r.ID, epoch) {
			if h = h.Within(span).Within(r.left); h.From < h.To {
				if kept := r.Info().Lost.Gaps(h); len(kept) > 0 {
					return record.Stretch{Epoch: epoch, Range: kept[0]}, true
				}
			}
		}
		r.left.From = span.To
	}
	return held, true
}

func (r *refillStep) read() {
	held, known := r.nextHeld()
	if !known || r.left.From >= r.left.To {
		r.finish(known)
		return
	}
	q := record.Query{Shard: r.ID, MaxRecords: r.all.PageRecords, MaxBytes: PageBytes}.In(held)
	r.all.Disk.Read(q, func(page record.Page) {
		if page.Next == q.Start() {
			r.finish(false)
			return
		}
		r.pay(page)
		var wanted []record.Offset
		for _, e := range page.Entries {
			if _, found := r.found[e.Offset]; !found && r.isStray(e) {
				wanted = append(wanted, e.Offset)
			}
		}
		had := len(r.found)
		r.ask(q, r.sources(0, q.Epoch), wanted, 0, func() {
			if r.left.From = page.Next; len(r.found) > had {
				r.read()
			} else {
				r.finish(true)
			}
		})
	})
}

func (r *refillStep) pay(page record.Page) {
	r.all.pay(page.Bytes, r.all.pageRate())
}

// isStray reports whether a record is removed, though the disk has not been told to remove it. A hole has no name to go by.
func (s *Shard) isStray(e record.Entry) bool {
	told := s.purging.told
	return IsRemoved(e) && (told == nil || !e.Record.IsStub() || e.Offset >= told.StartOf(e.Record.Name()))
}

// ask gets the wanted records from each of some members in turn. The first has been asked about those below an offset.
func (r *refillStep) ask(q record.Query, members []shardmap.NodeID, wanted []record.Offset, below record.Offset, done func()) {
	i := slices.IndexFunc(wanted, func(at record.Offset) bool { return at >= below && r.found[at].Record == nil })
	switch {
	case r.bytes >= refillBytes:
		r.finish(true) // The next step reads this page again.
		return
	case len(members) == 0:
		done()
		return
	case i < 0:
		r.ask(q, members[1:], wanted, 0, done)
		return
	case !r.all.detector.View().Reachable(members[0]):
		if !slices.Contains(r.refill.unasked, members[0]) {
			r.refill.unasked = append(r.refill.unasked, members[0])
		}
		r.ask(q, members[1:], wanted, 0, done)
		return
	}
	c := &peerFetch{request: peer.Fetch{Query: q.Rest(wanted[i])}, sources: members[:1:1]}
	c.done = func(answer peer.Fetched, err error) {
		switch {
		case err == nil:
			r.take(answer.Page, wanted)
			r.ask(q, members, wanted, answer.Page.Next, done)
		case errors.Is(err, ErrNowhere) && !c.held.Has(wanted[i]):
			r.ask(q, members, wanted, c.held.Gaps(c.request.Query.Range)[0].To, done)
		default:
			r.finish(false)
		}
	}
	r.all.askNext(c)
}

// take keeps the wanted records that a peer has whole. It keeps the rest of their writes too, so that the disk never has just the start of one.
func (r *refillStep) take(page record.Page, wanted []record.Offset) {
	r.pay(page)
	inWrite := false
	for _, e := range page.Entries {
		_, isWanted := slices.BinarySearch(wanted, e.Offset)
		removed := IsRemoved(e) || r.purging.told != nil && r.purging.told.Removes(e)
		if removed || !isWanted && !inWrite {
			continue
		}
		r.found[e.Offset], r.bytes, inWrite = e, r.bytes+len(e.Record), e.Record.More()
	}
}

// finish gives the disk what has been found. After any failure the pass rests, and takes the step again.
func (r *refillStep) finish(ok bool) {
	end := func(stored bool) {
		r.all.refilling = false
		if !ok || !stored {
			r.refill.restUntil = r.all.Now() + timing.RefillRest
		} else if r.after == r.refill.after && r.asides == r.refill.asides {
			r.refill.next = min(r.left.From, r.left.To)
			r.noteEndedPass()
		}
		r.all.ContinueRepair(r.all.Now())
	}
	if len(r.found) == 0 {
		end(true)
		return
	}
	r.refill.suspect = true
	if !r.HasRoomToRepair(r.all.Disk.Usage()) {
		end(false)
		return
	}
	var entries []record.Entry
	for _, at := range slices.Sorted(maps.Keys(r.found)) {
		entries = append(entries, r.found[at])
	}
	r.refill.changed = true
	r.all.Disk.Refill(r.ID, entries, func(stored bool) {
		r.refills++
		end(stored)
	})
}

// Refills counts the times that the disk may have put records in the place of the shard's stubs.
func (s *Shard) Refills() uint64 { return s.refills }
