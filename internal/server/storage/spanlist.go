package storage

import (
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A position is a place in a shard's log. Positions are ordered by epoch, and then by offset.
type position struct {
	epoch  record.Epoch
	offset record.Offset
}

func (p position) before(other position) bool {
	return p.epoch < other.epoch || p.epoch == other.epoch && p.offset < other.offset
}

// An entry stands for a span in its shard's list. Every retained epoch has one, and there
// may be millions. So it takes 32 bytes, and has no pointer for the collector to follow.
type entry struct {
	// position is that of the span's first record.
	position
	// count and bytes measure its records.
	count, bytes uint32
	contents     contentsID
	// place is where the span's tables are in the sidecar or, until there is one, its place in contents.unsaved.
	place uint32
}

func (e entry) end() record.Offset { return e.offset + record.Offset(e.count) }

func (e entry) offsets() record.Range { return record.Range{From: e.offset, To: e.end()} }

// A spanList is the catalog's entries for one shard.
type spanList struct {
	// entries is sorted by position. They overlap where records were appended twice.
	entries []entry
	// unions has what each epoch with several entries holds. A long epoch has an entry
	// for each of thousands of files, which are too many to add up for every question.
	unions map[record.Epoch]record.Ranges
}

// after returns the place of the first entry that begins after p.
func (l *spanList) after(p position) int {
	n := len(l.entries)
	if n == 0 || !p.before(l.entries[n-1].position) {
		return n // Every append comes this way.
	}
	return sort.Search(n, func(i int) bool { return p.before(l.entries[i].position) })
}

// from returns the place of the first entry that begins at or after p.
func (l *spanList) from(p position) int {
	return sort.Search(len(l.entries), func(i int) bool { return !l.entries[i].before(p) })
}

func (l *spanList) afterEpoch(epoch record.Epoch) int {
	return l.after(position{epoch, math.MaxUint64})
}

// held returns a copy of the offsets that an epoch's entries cover.
func (l *spanList) held(epoch record.Epoch) record.Ranges {
	if union, several := l.unions[epoch]; several {
		return slices.Clone(union)
	}
	if i := l.afterEpoch(epoch) - 1; i >= 0 && l.entries[i].epoch == epoch {
		return record.Ranges{l.entries[i].offsets()}
	}
	return nil
}

// find returns an entry that covers p.
func (l *spanList) find(p position) (entry, bool) {
	if union, several := l.unions[p.epoch]; several && union.Reach(p.offset) == p.offset {
		return entry{}, false
	}
	for i := l.after(p) - 1; i >= 0 && l.entries[i].epoch == p.epoch; i-- {
		if p.offset < l.entries[i].end() {
			return l.entries[i], true
		}
	}
	return entry{}, false
}

// between yields, for each epoch from one floor to another, the entries that begin
// between their offsets, and the one before those.
func (l *spanList) between(from, to disk.Floor) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for i := l.from(position{epoch: from.Epoch}); i < len(l.entries) && l.entries[i].epoch <= to.Epoch; {
			epoch := l.entries[i].epoch
			first := max(l.after(position{epoch, from.Offset})-1, i)
			for _, e := range l.entries[first:l.after(position{epoch, max(from.Offset, to.Offset)})] {
				if !yield(e) {
					return
				}
			}
			i = l.afterEpoch(epoch)
		}
	}
}

func (l *spanList) insert(e entry) {
	if held := l.held(e.epoch); held != nil {
		if l.unions == nil {
			l.unions = make(map[record.Epoch]record.Ranges)
		}
		l.unions[e.epoch] = held.Add(e.offsets())
	}
	l.entries = slices.Insert(l.entries, l.after(e.position), e)
}

// grow puts e in place of the shorter entry for the same span.
func (l *spanList) grow(e entry) {
	i := l.after(e.position) - 1
	for l.entries[i].contents != e.contents || l.entries[i].place != e.place {
		i--
	}
	l.entries[i] = e
	if union, several := l.unions[e.epoch]; several {
		l.unions[e.epoch] = union.Add(e.offsets())
	}
}

// remove takes out the entries of one file's contents, which begin from first through last.
func (l *spanList) remove(id contentsID, first, last position) {
	var epochs []record.Epoch
	start, end := l.from(first), l.after(last)
	kept := start
	for _, e := range l.entries[start:end] {
		if e.contents == id {
			epochs = append(epochs, e.epoch)
		} else {
			l.entries[kept] = e
			kept++
		}
	}
	l.entries = slices.Delete(l.entries, kept, end)
	if len(l.entries) < cap(l.entries)/4 {
		l.entries = slices.Clone(l.entries) // The memory of a bad day goes with its records.
	}
	for _, epoch := range slices.Compact(epochs) {
		l.redoUnion(epoch)
	}
}

// redoUnion follows the removal of some of an epoch's entries.
func (l *spanList) redoUnion(epoch record.Epoch) {
	entries := l.entries[l.from(position{epoch: epoch}):l.afterEpoch(epoch)]
	if len(entries) < 2 {
		delete(l.unions, epoch)
		return
	}
	union := record.Ranges{entries[0].offsets()}
	for _, e := range entries[1:] {
		if last := &union[len(union)-1]; e.offset <= last.To {
			last.To = max(last.To, e.end())
		} else {
			union = append(union, e.offsets())
		}
	}
	l.unions[epoch] = union
}
