package watch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
)

func TestTagsPassOverNoRecordThatFitsAndAllOthersWhileTheyAreKept(t *testing.T) {
	const gap, names, kept = 20 * time.Millisecond, 40, int(tagsLast / (20 * time.Millisecond))
	type noted struct {
		offset record.Offset
		tag    tag
	}
	random := rand.New(rand.NewPCG(1, 2))
	var all tags
	var log []noted
	next := record.Offset(100)
	for i := range 20 * kept {
		if i%(3*kept) == kept {
			next += 1000 // A change of epoch has skipped these.
		}
		log = append(log, noted{next, tag(2 * random.IntN(names))})
		all.add(next, log[i].tag, time.Duration(i)*gap)
		next++

		p, at := pattern{^ofRegistry, tag(2 * random.IntN(names))}, max(i-random.IntN(2*kept), 0)
		fits := func(n noted) bool { return p.fits(n.tag) }
		cursor, first := log[at].offset, history.Unbounded
		if j := slices.IndexFunc(log[at:], fits); j >= 0 {
			first = log[at+j].offset
		}
		if got := all.first(cursor, p); got != first && (got != cursor || cursor >= all.older.from) {
			t.Fatalf("a cursor goes from %d to %d, and its first record is at %d", cursor, got, first)
		}
		quiet := all.afterLast(cursor, p)
		for _, n := range log[:at] {
			if fits(n) && n.offset >= quiet {
				t.Fatalf("nothing is said to fit from %d to %d, but %d does", quiet, cursor, n.offset)
			}
		}
		if quiet > all.older.from && !slices.Contains(log, noted{quiet - 1, p.bits}) {
			t.Fatalf("the search back from %d has stopped at %d for no reason", cursor, quiet)
		}
		if count := len(all.older.tags) + len(all.newer.tags); count > 2*(kept+1) || (i < 2*kept && count != i+1) {
			t.Fatalf("%d of %d tags are kept", count, len(log))
		}
	}
}
