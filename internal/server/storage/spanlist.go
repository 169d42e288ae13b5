package storage

import (
	"iter"
	"math"
	"slices"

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
// may be millions. So it has no pointer for the collector to follow, and most are packed (entrylist.go).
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
	entries entryList
	// unions has what each epoch with several entries holds. A long epoch has an entry
	// for each of thousands of files, which are too many to add up for every question.
	unions map[record.Epoch]record.Ranges
	// records adds up the entries, and distinct counts a record that several of them have only once.
	records, distinct uint64
	// longest is the most records that any entry has had.
	longest uint32
	// grown is a longer entry for one of the spans, which the fields above have yet to
	// take in, or is zero. Every batch lengthens a span, and few are followed by a read.
	grown entry
}

// after returns the place of the first entry that begins after p.
func (l *spanList) after(p position) int {
	n := l.entries.len()
	if n == 0 || !p.before(l.entries.at(n-1).position) {
		return n // Every append comes this way.
	}
	return l.entries.search(p.before)
}

// from returns the place of the first entry that begins at or after p.
func (l *spanList) from(p position) int {
	return l.entries.search(func(at position) bool { return !at.before(p) })
}

func (l *spanList) afterEpoch(epoch record.Epoch) int {
	return l.after(position{epoch, math.MaxUint64})
}

// held returns a copy of the offsets that an epoch's entries cover.
func (l *spanList) held(epoch record.Epoch) record.Ranges {
	if union, several := l.unions[epoch]; several {
		return slices.Clone(union)
	}
	if i := l.afterEpoch(epoch) - 1; i >= 0 && l.entries.at(i).epoch == epoch {
		return record.Ranges{l.entries.at(i).offsets()}
	}
	return nil
}

// heldFrom is held for an epoch and all later ones, in order.
func (l *spanList) heldFrom(epoch record.Epoch) (held []record.Stretch) {
	for i := l.from(position{epoch, 0}); i < l.entries.len(); i = l.afterEpoch(epoch) {
		epoch = l.entries.at(i).epoch
		for _, r := range l.held(epoch) {
			held = append(held, record.Stretch{Epoch: epoch, Range: r})
		}
	}
	return held
}

// countIn counts the records that another list has too. It passes quickly over the epochs that either lacks.
func (l *spanList) countIn(other *spanList) (count uint64) {
	for i := 0; i < l.entries.len(); {
		j := other.from(position{epoch: l.entries.at(i).epoch})
		if j == other.entries.len() {
			break
		}
		epoch := other.entries.at(j).epoch
		theirs := other.held(epoch)
		for _, r := range l.held(epoch) {
			count += uint64(r.To-r.From) - theirs.Gaps(r).Count()
		}
		i = l.afterEpoch(epoch)
	}
	return count
}

// find returns an entry that covers p.
func (l *spanList) find(p position) (entry, bool) {
	if union, several := l.unions[p.epoch]; several && union.Reach(p.offset) == p.offset {
		return entry{}, false
	}
	for i := l.after(p) - 1; i >= 0 && l.entries.at(i).epoch == p.epoch; i-- {
		if e := l.entries.at(i); p.offset < e.end() {
			return e, true
		}
	}
	return entry{}, false
}

// between yields, for each epoch from one floor to another, the entries that begin
// between their offsets, and the one before those. If the list changes on the way, it
// may miss or repeat some.
func (l *spanList) between(from, to disk.Floor) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for epoch := from.Epoch; epoch <= to.Epoch; {
			last := position{epoch, max(from.Offset, to.Offset)}
			for i := max(l.after(position{epoch, from.Offset})-1, 0); i < l.entries.len(); i++ {
				e := l.entries.at(i)
				if last.before(e.position) {
					break
				}
				if e.epoch == epoch && !yield(e) {
					return
				}
			}
			next := l.afterEpoch(epoch)
			if next == l.entries.len() {
				return
			}
			epoch = l.entries.at(next).epoch
		}
	}
}

func (l *spanList) insert(e entry) {
	held := l.held(e.epoch)
	l.records, l.distinct = l.records+uint64(e.count), l.distinct+held.Gaps(e.offsets()).Count()
	if held != nil {
		if l.unions == nil {
			l.unions = make(map[record.Epoch]record.Ranges)
		}
		l.unions[e.epoch] = held.Add(e.offsets())
	}
	l.entries.insert(l.after(e.position), e)
	l.longest = max(l.longest, e.count)
}

// grow has the next settle put e in place of the shorter entry for the same span.
func (l *spanList) grow(e entry) {
	if l.grown.contents != e.contents || l.grown.place != e.place {
		l.settle()
	}
	l.grown = e
}

// settle must come between grow and any other use of the list.
func (l *spanList) settle() {
	e := l.grown
	if e.count == 0 {
		return
	}
	l.grown = entry{}
	i := l.after(e.position) - 1
	for l.entries.at(i).contents != e.contents || l.entries.at(i).place != e.place {
		i--
	}
	added := uint64(e.count - l.entries.at(i).count)
	l.entries.set(i, e)
	l.records, l.longest = l.records+added, max(l.longest, e.count)
	if union, several := l.unions[e.epoch]; several {
		before := union.Count()
		l.unions[e.epoch] = union.Add(e.offsets())
		added = l.unions[e.epoch].Count() - before
	}
	l.distinct += added
}

// remove takes out the entries of one file's contents, which begin from first through last.
func (l *spanList) remove(id contentsID, first, last position) {
	// affected has, for each epoch with a union, offsets that include all of the removed entries'.
	affected := make(map[record.Epoch]record.Range)
	for i, start := l.after(last)-1, l.from(first); i >= start; i-- {
		e := l.entries.at(i)
		if e.contents != id {
			continue
		}
		l.entries.delete(i)
		l.records -= uint64(e.count)
		if _, several := l.unions[e.epoch]; several {
			affected[e.epoch] = record.Range{From: e.offset, To: max(e.end(), affected[e.epoch].To)}
		} else {
			l.distinct -= uint64(e.count)
		}
	}
	for epoch, offsets := range affected {
		l.distinct -= l.unions[epoch].Count()
		l.redoUnion(epoch, offsets)
		l.distinct += l.held(epoch).Count()
	}
}

// redoUnion follows the removal of entries that lay within some offsets of an epoch.
// It looks only at the entries near those, since every new file replaces some.
func (l *spanList) redoUnion(epoch record.Epoch, within record.Range) {
	if l.afterEpoch(epoch)-l.from(position{epoch: epoch}) < 2 {
		delete(l.unions, epoch)
		return
	}
	var union record.Ranges
	for _, held := range l.unions[epoch] {
		union = append(union, record.Ranges{within}.Gaps(held)...)
	}
	earliest := within.From - min(within.From, record.Offset(l.longest))
	for i, end := l.from(position{epoch, earliest}), l.after(position{epoch, within.To}); i < end; i++ {
		union = union.Add(l.entries.at(i).offsets())
	}
	l.unions[epoch] = union
}
