package history

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Retention, a quota, a trim and a deletion all remove records in two steps. Reads obey at once, by the map's
// floors and the state's trims. The disks purge later, and only below checkpoints, since a state can't be
// rebuilt from what they leave. A trim's purge also waits for a while, so that a shard's watchers and groups can get its events first.

// Trims is the part of a replica's state that says where trimmed and deleted streams begin. See package streams.
type Trims interface {
	Of(stream string) record.Trim
	Frozen() (of func(stream string) record.Trim)
	End() record.Offset
	All() map[string]record.Trim
	Forgotten() record.Floors
	// AllIn returns what All and Forgotten would for a checkpoint's section. It may be called outside a turn.
	AllIn(section []byte) (map[string]record.Trim, record.Floors, error)
}

// purging is what a node knows of a shard's trims on their way off the disks.
type purging struct {
	// seen has when this node had first applied the trims below some offsets, and due is the highest whose wait is over.
	seen []shardmap.Mark
	due  record.Offset
	// weight is for a log that is over its limit (purgefirst.go).
	weight weight
	// forgotten is what the trims' Forgotten was at forgottenAt.
	forgotten   record.Floors
	forgottenAt time.Duration
	// copied has a checkpoint's trims, for a node that is no replica. They count as far as their records are below copiedTo.
	copied   map[string]record.Trim
	copiedTo record.Offset
	// copiedIn is the history in which they were taken. A recovery may make them void.
	copiedIn uint64
	// told is what the disk was last given.
	told *record.Removal
}

// Start returns where the records begin that a filter can find. With several streams, some may begin later.
func (s *Shard) Start(f record.Filter) record.Offset {
	floors := s.Info().Floors()
	switch f.Class {
	case record.All:
		return s.Horizon()
	case record.Stream:
		return max(floors.Of([]byte(f.Name)), s.Trims.Of(f.Name).Before)
	case record.Streams:
		lowest, _ := floors.Under(f.Name)
		return lowest
	}
	return floors.Of(nil)
}

// reach returns how far back a query may read. For streams that is further than their events, since stubs tell whether there were any.
func (s *Shard) reach(q record.Query) record.Offset {
	if q.Filter.Class == record.Stream || q.Filter.Class == record.Streams || q.Unpurged {
		return s.Info().Base()
	}
	return s.Start(q.Filter)
}

// trimFor returns the offset below which a query is to find no events, by its stream's trim.
func (s *Shard) trimFor(q record.Query) (trimmed record.Offset) {
	if q.Filter.Class == record.Stream && !q.Unpurged {
		trimmed = s.Trims.Of(q.Filter.Name).Before
	}
	return trimmed
}

// hide replaces the records that are removed, but still on a disk, by what a purge would leave.
func (s *Shard) hide(q record.Query, entries []record.Entry, trimmed record.Offset) []record.Entry {
	removal := record.Removal{Floors: s.Info().Floors()}
	whole := max(s.Info().WholeFrom(), trimmed)
	// Other readers are told of nothing but the floor at each step, so they must get all that those steps found.
	ofStreams := q.Filter.Class == record.All || q.Filter.Class == record.Stream || q.Filter.Class == record.Streams
	if !ofStreams || len(entries) == 0 || min(entries[0].Offset, entries[len(entries)-1].Offset) >= whole {
		return entries
	}
	left := make([]record.Entry, 0, len(entries))
	for _, e := range entries {
		if !removal.Removes(e) && (e.Offset >= trimmed || e.Record.Kind() != record.Event) {
			left = append(left, e)
		} else if e.Record.IsOfStream() {
			left = append(left, record.Entry{Epoch: e.Epoch, Offset: e.Offset, Record: e.Record.Stub()})
		} else if !q.NoHoles {
			left = append(left, record.Entry{Epoch: e.Epoch, Offset: e.Offset, Record: record.Hole})
		}
	}
	return left
}

// IsRemoved reports whether an entry is a stub or a hole.
func IsRemoved(e record.Entry) bool { return e.Record.Kind() == record.Removed }

// endAtStub ends a page of one stream before the first event that is gone. It fails if that leaves no record.
func (s *Shard) endAtStub(q record.Query, page record.Page) (record.Page, error) {
	i := slices.IndexFunc(page.Entries, IsRemoved)
	switch {
	case q.Range.From < q.Range.To && q.Range.To < s.Info().Floors().Of([]byte(q.Filter.Name)):
		return record.Page{Next: q.Start()}, s.trimmed(q, 0) // The stub for its events may lie beyond the range.
	case s.stopsShortOfStub(q, page):
		return record.Page{Next: q.Start()}, s.trimmed(q, 0)
	case i < 0:
		return page, nil
	case i == 0:
		for !q.Backward && i+1 < len(page.Entries) && IsRemoved(page.Entries[i+1]) {
			i++
		}
		return record.Page{Next: q.Start()}, s.trimmed(q, page.Entries[i].Offset+1)
	}
	page.Next, page.Entries = min(page.Entries[i-1].Offset, page.Entries[i].Offset)+1, page.Entries[:i]
	return page, nil
}

// stopsShortOfStub reports whether a forward read of one stream has found nothing, and stopped below the floor. It may have
// passed over expired events, since only the last of them leaves a stub, so its page must not be given to the reader.
func (s *Shard) stopsShortOfStub(q record.Query, page record.Page) bool {
	return q.Filter.Class == record.Stream && !q.Backward && len(page.Entries) == 0 &&
		s.firstUsed(q) < page.Next && page.Next < s.Info().Floors().Of([]byte(q.Filter.Name))
}

// trimmed returns the error for a read whose records are gone below an offset, at the least.
func (s *Shard) trimmed(q record.Query, below record.Offset) error {
	if q.Filter.Class != record.Stream {
		return &trimmedError{max(s.Start(q.Filter), below)}
	}
	if trim := s.Trims.Of(q.Filter.Name); !q.Unpurged {
		below = max(below, min(trim.Before, trim.At)) // A reader that goes on from there gets the deletion, if it was one.
	}
	return &trimmedError{max(s.Info().Floors().Of([]byte(q.Filter.Name)), below)}
}

type trimmedError struct{ next record.Offset }

func (*trimmedError) Error() string { return ErrTrimmed.Error() }
func (*trimmedError) Unwrap() error { return ErrTrimmed }

// ResumeAt returns where a reader can go on after an error whose outcome is Trimmed, or 0 if that doesn't say.
func ResumeAt(err error) record.Offset {
	if trimmed, ok := errors.AsType[*trimmedError](err); ok {
		return trimmed.next
	}
	return 0
}

// Removal returns which of the shard's records may be purged now, as far as this node knows.
func (s *Shard) Removal() *record.Removal {
	info, progress := s.Info(), s.replica.Progress()
	removal := &record.Removal{Floors: info.Floors()}
	if progress.IsReplica { // It needs the records after its own checkpoint.
		saved := s.all.Disk.Checkpointed(s.ID)
		if _, highest := removal.Floors.Under(""); highest > saved {
			removal.Floors = slices.Clone(removal.Floors)
			for i := range removal.Floors {
				removal.Floors[i].Offset = min(removal.Floors[i].Offset, saved)
			}
		}
		if progress.Ready {
			removal.Purged = min(info.Purged, saved, progress.Applied)
		}
	} else if s.purging.copiedIn == s.all.Map.History() {
		removal.Purged = s.purging.copiedTo
	}
	told := s.purging.told
	if removal.Floors.Reach(s.purging.forgotten) {
		removal.Forgotten = s.purging.forgotten
	} else if told != nil && removal.Floors.Reach(told.Forgotten) {
		removal.Forgotten = told.Forgotten
	}
	if told != nil && told.Purged == removal.Purged && slices.Equal(told.Floors, removal.Floors) && slices.Equal(told.Forgotten, removal.Forgotten) {
		return told
	}
	if !progress.IsReplica {
		removal.Trims = s.purging.copied
	} else if removal.Purged > 0 {
		removal.Trims = s.Trims.All()
	}
	index := s.index
	removal.EndOf = func(epoch record.Epoch) (record.Offset, bool) { return endOf(info, index, epoch) }
	return removal
}

// LacksTrims reports whether a node that is no replica, and so has no state, should take the trims of a checkpoint.
// One that is no home needs them only for as long as it can't release its records.
func (s *Shard) LacksTrims() bool {
	p, info := &s.purging, s.Info()
	current := p.copiedTo == info.Purged && p.copiedIn == s.all.Map.History()
	return info.Purged > 0 && !current && (s.IsHome() || (s.released < s.segment.Start || !s.releaseHolds()) && s.mayHoldTrimmed())
}

// OfferTrims takes those of a checkpoint at an offset, if it has all that are being purged.
func (s *Shard) OfferTrims(next record.Offset, trims map[string]record.Trim, forgotten record.Floors) {
	if purged := s.Info().Purged; next >= purged {
		s.purging.copied, s.purging.copiedTo, s.purging.copiedIn = trims, purged, s.all.Map.History()
		if forgotten.Reach(s.purging.forgotten) {
			s.purging.forgotten = forgotten
		}
	}
}

// followRemovals tells the disk what it may purge, and adds to a report what the map should let it.
func (s *Shard) followRemovals(report *shardmap.Progress, usage disk.Usage, now time.Duration) {
	p := &s.purging
	p.told = s.Removal()
	s.all.Disk.Remove(s.ID, p.told)
	// By default a trim waits for half an hour. They go in a few batches in that time, since one pack may have the events of many.
	const packingTimes, batches = 3, 4
	wait := packingTimes * usage.PacksWithin
	if end, n := s.Trims.End(), len(p.seen); n == 0 && end > p.due || n > 0 && end > p.seen[n-1].Offset && now-p.seen[n-1].Age >= wait/batches {
		p.seen = append(p.seen, shardmap.Mark{Age: now, Offset: end})
	}
	// A floor may rest inside a pack for long, so each batch of forgotten trims has that pack written again.
	if f := s.Trims.Forgotten(); now-p.forgottenAt >= wait && !p.forgotten.Reach(f) && slices.Equal(p.told.Forgotten, p.forgotten) {
		p.forgotten, p.forgottenAt = f, now
	}
	for len(p.seen) > 0 && now-p.seen[0].Age >= wait {
		p.due, p.seen = max(p.due, p.seen[0].Offset), p.seen[1:]
	}
	report.Remember, report.Purge, report.Forget = s.Remember, min(p.due, report.Saved), s.lostStubs()
}

// PurgeDue returns how far the replica's checkpoint must have come for the trims that have waited long enough to be purged.
func (s *Shard) PurgeDue() record.Offset { return max(s.purging.due, s.Info().Purged) }

// lostStubs returns the end of any loss that retention has passed. No event is missing any more, so the shard
// forgets the heads before it, rather than keep every new stream waiting for an operator.
func (s *Shard) lostStubs() (end record.Offset) {
	s.all.forgetLosses()
	for _, seen := range s.all.losses {
		if seen.Shard == s.ID && seen.in != 0 && seen.Range.From < s.Horizon() {
			end = max(end, min(seen.Range.To, s.Horizon()))
		}
	}
	return end
}
