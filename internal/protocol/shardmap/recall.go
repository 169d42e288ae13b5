package shardmap

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// The map forgets old epochs once checkpoints have them. If those are all lost, the disks still tell. Every record
// names its epoch, and no epoch reaches past a record of a later one (found.go). That alone would trust a stranded
// tail whose successors have lost every copy, so a record counts only if it is on as many disks as history is.

// A Recall gives the map back the epochs just before its first. It needs api.ClusterVersionCertain.
type Recall struct {
	Shard record.ShardID `cbor:"1,keyasint"`
	// Epochs has a stretch for each, in order. The offsets between two were skipped, which needs api.ClusterVersion4.
	// A first one that is empty only says where a skip begins.
	Epochs []record.Stretch `cbor:"2,keyasint"`
}

// HasSkips reports whether any offsets lie between two of its stretches.
func (r Recall) HasSkips() bool {
	for i := 1; i < len(r.Epochs); i++ {
		if r.Epochs[i-1].Range.To < r.Epochs[i].Range.From {
			return true
		}
	}
	return false
}

// Recallable returns the forgotten epochs that the disks agree on, back to an offset at most. held has each member's records.
func (s *Shard) Recallable(held [][]record.Stretch, from record.Offset) (epochs []record.Stretch) {
	first, end := s.firstEpoch(), s.Start()
	older := slices.DeleteFunc(slices.Concat(held...), func(h record.Stretch) bool { return h.Epoch > first || h.Range.From >= end })
	// copies[e][n] has the offsets of epoch e that are on more than n disks.
	copies := map[record.Epoch][Copies]record.Ranges{}
	for _, h := range older {
		on := copies[h.Epoch]
		for n := Copies - 1; n > 0; n-- {
			for _, r := range on[n-1] {
				on[n] = on[n].Add(record.Range{From: max(r.From, h.Range.From), To: min(r.To, h.Range.To)})
			}
		}
		on[0] = on[0].Add(h.Range)
		copies[h.Epoch] = on
	}
	from = max(from, s.contestedTo(older))
	// Skipped offsets have an epoch of their own, which no disk tells. The one before next has no records there either.
	passSkipped := func(next record.Epoch) {
		if start := max(s.BeforeSkipped(end), from); start < end {
			epochs, end = append(epochs, record.Stretch{Epoch: next - 1, Range: record.Range{From: start, To: end}}), start
		}
	}
	passSkipped(first)
	for _, f := range slices.Backward(chain(older, 0)) {
		if len(s.Lost.Gaps(record.Range{From: f.Range.From, To: end})) == 0 {
			continue
		}
		// A skip needs a stretch after it.
		mayPassSkips := len(epochs) > 0 || s.Lost.Has(end-1)
		if mayPassSkips && areSkips(s.Lost.Gaps(record.Range{From: f.Range.From, To: end})) {
			continue // The epoch has no record left but stranded ones.
		}
		kept := copies[f.Epoch][Copies-1].End()
		if gap := (record.Range{From: kept, To: end}); mayPassSkips && kept > from && areSkips(s.Lost.Gaps(gap)) {
			epochs, end = s.passGap(epochs, f.Epoch, gap)
		}
		// Nobody reads a lost offset, so any epoch may have it, and none needs a record there.
		whole := copies[f.Epoch][Copies-1]
		for _, lost := range s.Lost {
			whole = whole.Add(lost)
		}
		i := slices.IndexFunc(whole, func(r record.Range) bool { return r.From < end && end <= r.To })
		if len(s.Lost.Gaps(record.Range{From: from, To: end})) == 0 || i < 0 || f.Epoch == first { // An earlier recall may have stopped inside that one.
			break
		}
		start := max(whole[i].From, from, copies[f.Epoch][0][0].From)
		epochs, end = append(epochs, record.Stretch{Epoch: f.Epoch, Range: record.Range{From: start, To: end}}), start
		if start > f.Range.From {
			break
		}
		passSkipped(f.Epoch)
	}
	if len(epochs) > 0 && s.FitsSkips(record.Range{From: from, To: end}) {
		epochs = append(epochs, record.Stretch{Range: record.Range{From: from, To: from}})
	}
	slices.Reverse(epochs)
	return epochs
}

// passGap takes a gap after an epoch's records that has only skips and losses, and the later stretches, the newest first.
// It adds one for each loss, which must not pass for a skip, and returns where the epoch ends.
func (s *Shard) passGap(later []record.Stretch, epoch record.Epoch, gap record.Range) (_ []record.Stretch, end record.Offset) {
	var between []record.Stretch
	end = gap.From
	for _, void := range s.Lost {
		for _, lost := range s.Skipped.Gaps(void.Within(gap)) {
			skips := s.Lost.Gaps(record.Range{From: gap.From, To: lost.From}).Count() / EpochSkip
			switch {
			case skips == 0:
				end = lost.To
			case lost.To == gap.To && len(later) > 0:
				later[len(later)-1].Range.From = lost.From
			default:
				between = append(between, record.Stretch{Epoch: epoch + record.Epoch(skips), Range: lost})
			}
		}
	}
	slices.Reverse(between)
	return append(later, between...), end
}

// contestedTo returns the end of the unsure offsets at which the disks have records of two epochs. The later may be another history's.
func (s *Shard) contestedTo(held []record.Stretch) (to record.Offset) {
	for _, unsure := range s.Unsure {
		within := slices.DeleteFunc(slices.Clone(held), func(h record.Stretch) bool { return !(record.Ranges{unsure}).Overlaps(h.Range) })
		for i, a := range within {
			for _, b := range within[:i] {
				if both := a.Range.Within(b.Range).Within(unsure); a.Epoch != b.Epoch && both.From < both.To {
					to = max(to, both.To)
				}
			}
		}
	}
	return to
}

func (e *Epochs) firstEpoch() record.Epoch {
	if len(e.Past) > 0 {
		return e.Past[0].First
	}
	return e.Segments[0].Epoch
}

func (m *Map) recall(r Recall) {
	if !m.HasShard(r.Shard) || len(r.Epochs) == 0 || r.Epochs[len(r.Epochs)-1].Range.To != m.Shards[r.Shard].Start() {
		return
	}
	var recalled Epochs
	end := r.Epochs[0].Range.From
	for _, e := range r.Epochs {
		if e.Range.From < e.Range.To {
			recalled.pack(Segment{Epoch: e.Epoch, Skipped: e.Range.From - end}, e.Range)
		}
		end = e.Range.To
	}
	s := m.edit(r.Shard)
	s.Past = slices.Concat(recalled.Past, s.Past)
}
