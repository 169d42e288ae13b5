package disktest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
)

// Shards is the number of shards that a Log writes to, in epochs 1 to Epochs.
const (
	Shards = 3
	Epochs = 2
)

type segment struct {
	shard record.ShardID
	epoch record.Epoch
}

// A Log makes up runs, and knows what a disk that was given them must answer.
type Log struct {
	// Runs is what has been made so far.
	Runs []record.Run
	rng  *rand.Rand
	// records is every record of each segment, including those left in gaps.
	records map[segment][]record.Record
}

// NewLog returns a Log that makes the same runs for the same seed.
func NewLog(seed uint64) *Log {
	return &Log{rng: rand.New(rand.NewPCG(seed, 0)), records: make(map[segment][]record.Record)}
}

func (l *Log) name() string { return fmt.Sprintf("n%d/%d", l.rng.IntN(3), l.rng.IntN(4)) }

// Next makes a run. Most follow on from the last of their segment, but some
// overlap earlier runs, fill a gap or leave one.
func (l *Log) Next() record.Run {
	s := segment{record.ShardID(l.rng.IntN(Shards)), record.Epoch(1 + l.rng.IntN(Epochs))}
	first := len(l.records[s])
	switch l.rng.IntN(40) {
	case 0:
		first += l.rng.IntN(5)
	case 1, 2:
		first = max(first-l.rng.IntN(40), 0)
	}
	first = l.boundary(s, first)
	end := l.boundary(s, first+1+l.rng.IntN(4))
	run := record.Run{Shard: s.shard, Epoch: s.epoch, First: record.Offset(first), Records: l.records[s][first:end:end]}
	l.Runs = append(l.Runs, run)
	return run
}

// boundary returns the first offset from i on that isn't inside a write, making
// records as far as that.
func (l *Log) boundary(s segment, i int) int {
	for ; ; i++ {
		for len(l.records[s]) < i {
			kind := record.Kind(max(l.rng.IntN(10)-4, 0))
			data := fmt.Appendf(nil, "%v %d %*s", s, len(l.records[s]), l.rng.IntN(200), "")
			l.records[s] = append(l.records[s], record.New(kind, l.name(), record.Origin{}, l.rng.IntN(4) == 0, data))
		}
		if i == 0 || !l.records[s][i-1].More() {
			return i
		}
	}
}

// Fill appends and syncs n more runs, a few at a time.
func (l *Log) Fill(t testing.TB, m Machine, n int) {
	t.Helper()
	for i := range n {
		m.Disk().Append(l.Next())
		if i%20 == 19 || i == n-1 {
			Await(t, m, m.Disk().Sync)
		}
	}
}

func heldBy(runs []record.Run) map[segment]record.Ranges {
	held := make(map[segment]record.Ranges)
	for _, run := range runs {
		s := segment{run.Shard, run.Epoch}
		held[s] = held[s].Add(record.Range{From: run.First, To: run.End()})
	}
	return held
}

// Holds reports whether m's disk holds these runs and nothing else.
func Holds(m Machine, runs []record.Run) bool {
	want := heldBy(runs)
	for i := range Shards * Epochs {
		s := segment{record.ShardID(i / Epochs), record.Epoch(1 + i%Epochs)}
		if !slices.Equal(m.Disk().Held(s.shard, s.epoch), want[s]) {
			return false
		}
		var fromHere []record.Stretch
		for later := s; later.epoch <= Epochs; later.epoch++ {
			for _, r := range want[later] {
				fromHere = append(fromHere, record.Stretch{Epoch: later.epoch, Range: r})
			}
		}
		beyond := func(h record.Stretch) bool { return h.Epoch > Epochs } // These are a test's own.
		if !slices.Equal(slices.DeleteFunc(m.Disk().HeldFrom(s.shard, s.epoch), beyond), fromHere) {
			return false
		}
	}
	return true
}

// CheckPrefix checks that after a crash the disk holds the first so many runs,
// and at least those synced. It forgets the rest.
func (l *Log) CheckPrefix(t testing.TB, m Machine, synced int) {
	t.Helper()
	n := synced
	for n < len(l.Runs) && !Holds(m, l.Runs[:n]) {
		n++
	}
	l.Runs = l.Runs[:n]
	l.Check(t, m, l.Runs)
}

// Check checks that the disk holds just these runs, and asks it random queries.
func (l *Log) Check(t testing.TB, m Machine, runs []record.Run) {
	t.Helper()
	if !Holds(m, runs) {
		t.Fatalf("the disk doesn't hold just %v", heldBy(runs))
	}
	held := heldBy(runs)
	for range 100 {
		q := l.query()
		s := segment{q.Shard, q.Epoch}
		l.checkPage(t, q, search(t, m, q), held[s])
	}
	l.checkSkims(t, m, held)
}

// checkSkims has the disk skim short stretches of any epoch, so that many have no match. It draws
// its own numbers, so that the runs of a seed don't depend on it.
func (l *Log) checkSkims(t testing.TB, m Machine, held map[segment]record.Ranges) {
	t.Helper()
	own := &Log{rng: rand.New(rand.NewPCG(uint64(len(l.Runs)), 1)), records: l.records}
	for range 20 {
		q, stretches := own.query(), make([]record.Stretch, 4)
		for i := range stretches {
			epoch := record.Epoch(1 + own.rng.IntN(Epochs))
			from := record.Offset(own.rng.IntN(len(l.records[segment{q.Shard, epoch}]) + 1))
			stretches[i] = record.Stretch{Epoch: epoch, Range: record.Range{From: from, To: from + 1 + record.Offset(own.rng.IntN(8))}}
		}
		var passed int
		Await(t, m, func(done func()) { m.Disk().Skim(q, stretches, func(n int) { passed = n; done() }) })
		for _, stretch := range stretches[:passed] {
			in := q.In(stretch)
			l.checkPage(t, in, record.Page{Next: in.End()}, held[segment{q.Shard, in.Epoch}])
		}
	}
}

// search is Read, but goes on with a filtered query that has stopped short, as the protocol does.
func search(t testing.TB, m Machine, q record.Query) record.Page {
	t.Helper()
	page := Read(t, m, q)
	for rest := q; q.Filter.Class != record.All && !page.Full(q) && page.Next != rest.Start(); {
		if q.Backward {
			rest.Range.To = page.Next
		} else {
			rest.Range.From = page.Next
		}
		rest.MaxRecords, rest.MaxBytes = q.MaxRecords-len(page.Entries), q.MaxBytes-page.Bytes
		more := Read(t, m, rest)
		page = record.Page{Entries: append(page.Entries, more.Entries...), Next: more.Next, Bytes: page.Bytes + more.Bytes}
	}
	return page
}

func (l *Log) query() record.Query {
	s := segment{record.ShardID(l.rng.IntN(Shards)), record.Epoch(1 + l.rng.IntN(Epochs))}
	a, b := record.Offset(l.rng.IntN(len(l.records[s])+2)), record.Offset(l.rng.IntN(len(l.records[s])+2))
	q := record.Query{
		Shard: s.shard, Epoch: s.epoch, Range: record.Range{From: min(a, b), To: max(a, b)},
		Filter:     record.Filter{Class: record.Class(l.rng.IntN(int(record.Streams) + 1)), Name: l.name()},
		Backward:   l.rng.IntN(2) == 0,
		MaxRecords: 1 << l.rng.IntN(10), MaxBytes: 1 << (6 + l.rng.IntN(14)),
	}
	if q.Filter.Class == record.Prefix || q.Filter.Class == record.Streams {
		q.Filter.Name = q.Filter.Name[:l.rng.IntN(4)]
	}
	return q
}

// checkPage answers q the slow way. Once the page is full, the disk may pass over
// more records that don't match.
func (l *Log) checkPage(t testing.TB, q record.Query, got record.Page, held record.Ranges) {
	t.Helper()
	want, records := record.Page{Next: q.Start()}, l.records[segment{q.Shard, q.Epoch}]
	for {
		offset, next := want.Next, want.Next+1
		if q.Backward {
			offset, next = want.Next-1, want.Next-1
		}
		if offset < q.Range.From || offset >= q.Range.To || held.Reach(offset) == offset {
			break
		}
		matches := q.Filter.Matches(records[offset])
		if want.Full(q) && (matches || want.Next == got.Next) {
			break
		}
		if want.Next = next; matches {
			want.Add(record.Entry{Epoch: q.Epoch, Offset: offset, Record: records[offset]})
		}
	}
	if got.Next != want.Next || got.Bytes != want.Bytes || !slices.EqualFunc(got.Entries, want.Entries, sameEntry) {
		t.Fatalf("%+v gave %d entries and Next %d, want %d and %d",
			q, len(got.Entries), got.Next, len(want.Entries), want.Next)
	}
}

func sameEntry(a, b record.Entry) bool {
	return a.Epoch == b.Epoch && a.Offset == b.Offset && bytes.Equal(a.Record, b.Record)
}

// CheckRun checks that m's disk serves all of a run.
func CheckRun(t testing.TB, m Machine, run record.Run) {
	t.Helper()
	if !Serves(t, m, run) {
		t.Fatalf("shard %d, epoch %d lacks some of offsets %d to %d", run.Shard, run.Epoch, run.First, run.End())
	}
}

// Serves reports whether m's disk serves all of a run. What it serves must be right.
func Serves(t testing.TB, m Machine, run record.Run) bool {
	t.Helper()
	page := Read(t, m, record.Query{
		Shard: run.Shard, Epoch: run.Epoch, Range: record.Range{From: run.First, To: run.End()},
		MaxRecords: len(run.Records), MaxBytes: 1 << 30,
	})
	for i, got := range page.Entries {
		if want := (record.Entry{Epoch: run.Epoch, Offset: run.First + record.Offset(i), Record: run.Records[i]}); !sameEntry(got, want) {
			t.Fatalf("shard %d served %+v, want %+v", run.Shard, got, want)
		}
	}
	if n := len(page.Entries); n > 0 && page.Entries[n-1].Record.More() {
		t.Fatalf("shard %d served part of a write, up to %d", run.Shard, page.Next)
	}
	return len(page.Entries) == len(run.Records)
}
