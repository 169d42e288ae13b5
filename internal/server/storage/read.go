package storage

import (
	"math"
	"sync"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

const (
	// readAttempts bounds the failures of one read in one file. Reindexing cures
	// damage at once, so more than this means a disk that can't be read at all.
	readAttempts = 3

	// A search for a rare name asks in turn each file of the log, and waits
	// for the disk each time unless the file is cached. So while spans are slow to give no
	// more than fewMatches, the search takes more and more of them at a time.
	fewMatches = 16
	widening   = 8
	maxWidth   = 64

	maxReaders = 8
)

var spanReaders = sync.Pool{New: func() any { return new(logfile.Reader) }}

// A readFailure is a file that couldn't be read. cure finds out what it has lost.
type readFailure struct {
	path string
	err  error
	cure func()
}

// read answers q from the log and the packs. On meeting damage it has the file checked, and
// then starts again, so that the page agrees with Held and never ends inside a write.
func (l *recordLog) read(q record.Query) record.Page { return l.readFor(q, search{}) }

func (l *recordLog) readFor(q record.Query, how search) record.Page {
	attempts := make(map[string]int)
	for {
		page, job := record.Page{Next: q.Start(), Entries: how.entries[:0]}, how
		job.start, job.bounds = time.Now(), q.Range
		bad := l.readSpans(q, &page, &job)
		if bad == nil {
			return page
		}
		if attempts[bad.path]++; attempts[bad.path] > readAttempts {
			l.logger.Warn("cannot read a file", "file", bad.path, "error", bad.err)
			return record.Page{Next: q.Start()}
		}
		bad.cure()
	}
}

// A search is one job's reading with one filter.
type search struct {
	start time.Time
	// bounds has all the offsets that it may ask about.
	bounds record.Range
	// arena and entries are room for the page. The packer's reads take all of the log, and must make no garbage.
	arena   *logfile.Arena
	entries []record.Entry
	lookUp  lookUp
}

// skim implements disk.History's Skim. Damage stops it, and is left for the read that follows.
func (l *recordLog) skim(q record.Query, stretches []record.Stretch) (passed int) {
	q.MaxRecords = 1
	job := &search{start: time.Now(), bounds: record.Range{From: math.MaxUint64}}
	for _, s := range stretches {
		job.bounds = record.Range{From: min(job.bounds.From, s.Range.From), To: max(job.bounds.To, s.Range.To)}
	}
	for _, stretch := range stretches {
		q = q.In(stretch)
		page := record.Page{Next: q.Start()}
		if l.readSpans(q, &page, job) != nil || !page.RulesOut(q) {
			break
		}
		if passed++; l.hasSearchedEnough(q, &page, job.start) {
			break
		}
	}
	return passed
}

func (l *recordLog) readSpans(q record.Query, page *record.Page, job *search) *readFailure {
	for width, slow := 1, 0; !page.Full(q) && !l.hasSearchedEnough(q, page, job.start); {
		from := page.Next
		spans, ranges := l.spansFrom(q.Rest(from), width)
		if len(spans) == 0 {
			if bad := l.packs.read(q, page, job); bad != nil || page.Next == from {
				return bad
			}
			continue
		}
		began, had := time.Now(), len(page.Entries)
		_, bad := readTogether(ranges, q, page, func(i int, q record.Query, part *record.Page) *readFailure {
			return l.readSpan(spans[i], q, part, job.arena)
		})
		if bad != nil {
			return bad
		}
		if q.Filter.Class == record.All || len(page.Entries)-had > fewMatches*width || time.Since(began) < l.slowSpan {
			width, slow = 1, 0
		} else if slow++; slow > 1 { // Once may be only a preempted thread.
			width = min(width*widening, widest())
		}
	}
	return nil
}

// hasSearchedEnough ends a search that has got somewhere, and has had its time. Other reads
// wait for the same few goroutines, a peer waits only so long, and the caller may have gone.
func (l *recordLog) hasSearchedEnough(q record.Query, page *record.Page, start time.Time) bool {
	return q.Filter.Class != record.All && page.Next != q.Start() && time.Since(start) > l.longestSearch
}

// widest returns how many spans a search may take at a time. Each may need two descriptors.
func widest() int { return max(min(handleLimit()/(2*maxReaders), maxWidth), 1) }

// readTogether reads some ranges at the same time, and reports whether the page has got through them all.
// They must be in q's order, and nothing before or between them may match.
func readTogether(ranges []record.Range, q record.Query, page *record.Page, read func(i int, q record.Query, part *record.Page) *readFailure) (whole bool, _ *readFailure) {
	in := func(i int) record.Query { return q.In(record.Stretch{Epoch: q.Epoch, Range: ranges[i]}) }
	if len(ranges) == 1 {
		page.Next = in(0).Start()
		bad := read(0, in(0), page)
		return page.Next == in(0).End(), bad
	}
	parts, bad := make([]record.Page, len(ranges)), make([]*readFailure, len(ranges))
	var reading sync.WaitGroup
	for i := range ranges {
		parts[i].Next = in(i).Start()
		reading.Go(func() { bad[i] = read(i, in(i), &parts[i]) })
	}
	reading.Wait()
	for i, part := range parts {
		if bad[i] != nil {
			return false, bad[i]
		}
		for _, e := range part.Entries {
			if logfile.Fill(page, q, e) {
				return false, nil
			}
		}
		if page.Next = part.Next; part.Next != in(i).End() {
			return false, nil // It stopped short, so the next part doesn't follow it.
		}
	}
	return true, nil
}

// spansFrom returns the first spans that q reads, up to n and as far as the log has them, and the offsets to read from each.
func (l *recordLog) spansFrom(q record.Query, n int) (spans []span, ranges []record.Range) {
	for len(spans) < n && q.Range.From < q.Range.To {
		s, ok := l.catalog.find(logfile.Segment{Shard: q.Shard, Epoch: q.Epoch}, q.First())
		if !ok {
			break
		}
		in := q.In(record.Stretch{Epoch: q.Epoch, Range: s.Within(q.Range)})
		spans, ranges, q = append(spans, s), append(ranges, in.Range), q.Rest(in.End())
	}
	return spans, ranges
}

func (l *recordLog) readSpan(s span, q record.Query, page *record.Page, arena *logfile.Arena) *readFailure {
	reader := spanReaders.Get().(*logfile.Reader)
	defer spanReaders.Put(reader)
	reader.Arena = arena
	log := &lazyFile{handles: &l.handles, dir: l.dir, name: s.file.logName}
	sidecar := &lazyFile{handles: &l.handles, dir: l.dir, name: s.file.sidecarName}
	defer log.release()
	defer sidecar.release()
	if err := reader.Read(s.Span, log, sidecar, q, page); err != nil {
		f, generation := s.file, s.generation
		return &readFailure{l.dir.join(f.logName), err, func() { l.reindex(f, generation, err) }}
	}
	return nil
}
