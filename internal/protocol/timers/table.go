package timers

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
)

// degree is that of the B-trees. A change after a checkpoint copies one node of each level.
const degree = 32

// A table has the committed timers. The zero table is empty, and takes no memory.
// Its trees are copied on write, so a checkpoint captures them without visiting a timer.
type table struct {
	byName *btreemap.BTreeMap[entry, struct{}]
	byTime *btreemap.BTreeMap[timed, struct{}]
	used   fairshare.Account
	// bytes is the size of the entries.
	bytes int
}

// A timed is a timer's place in the order of firing.
type timed struct {
	atMs  int64
	entry entry
}

func (t timed) compare(other timed) int {
	if t.atMs != other.atMs { // cmp.Or would compare the entries too, which are seldom in the cache.
		return cmp.Compare(t.atMs, other.atMs)
	}
	return compareEntries(t.entry, other.entry)
}

func compareEntries(a, b entry) int { return strings.Compare(string(a), string(b)) }

// Len returns how many timers are pending.
func (t *table) Len() int {
	if t.byName == nil {
		return 0
	}
	return t.byName.Len()
}

// Bytes returns about how much of a checkpoint they take.
func (t *table) Bytes() int { return t.bytes }

// from yields the timers whose entries are not below some text, in order.
func (t *table) from(start string) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		if t.byName != nil {
			t.byName.AscendFunc(btreemap.GE(entry(start)), btreemap.Max[entry](), func(e entry, _ struct{}) bool { return yield(e) })
		}
	}
}

// under yields those from start on, as long as their entries have a prefix.
func (t *table) under(prefix, start string) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for e := range t.from(max(prefix, start)) {
			if !strings.HasPrefix(string(e), prefix) || !yield(e) {
				return
			}
		}
	}
}

// find returns the timer with a key, or "".
func (t *table) find(key string) entry {
	for e := range t.from(key) {
		if e.key() == key {
			return e
		}
		break
	}
	return ""
}

func (t *table) has(e entry) bool { return t.byName != nil && t.byName.Has(e) }

// allOf returns a stream's timers.
func (t *table) allOf(stream string) []entry { return slices.Collect(t.under(stream+" ", "")) }

func (t *table) add(e entry) {
	if t.byName == nil {
		t.byName = btreemap.New[entry, struct{}](degree, compareEntries)
		t.byTime = btreemap.New[timed, struct{}](degree, timed.compare)
	}
	timer := e.decode()
	t.byName.ReplaceOrInsert(e, struct{}{})
	t.byTime.ReplaceOrInsert(timed{timer.AtMs, e}, struct{}{})
	t.bytes += len(e)
	machine.Exchange(&t.used, machine.Charge{}, timer.charge())
}

// remove takes one that the table has, or "".
func (t *table) remove(e entry) {
	if e == "" {
		return
	}
	timer := e.decode()
	t.byName.Delete(e)
	t.byTime.Delete(timed{timer.AtMs, e})
	t.bytes -= len(e)
	machine.Exchange(&t.used, timer.charge(), machine.Charge{})
}

// DueBy returns how many timers have a time of at most unixMs, and the earliest of those times.
func (t *table) DueBy(unixMs int64) (n int, earliestMs int64) {
	if t.byTime == nil {
		return 0, 0
	}
	for due := range t.byTime.Ascend(btreemap.Min[timed](), btreemap.LT(timed{atMs: unixMs + 1})) {
		earliestMs = cmp.Or(earliestMs, due.atMs)
		n++
	}
	return n, earliestMs
}
