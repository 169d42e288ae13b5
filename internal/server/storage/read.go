package storage

import (
	"sync"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

const (
	// readAttempts bounds the failures of one read in one file. Reindexing cures
	// damage at once, so more than this means a disk that can't be read at all.
	readAttempts = 3

	// A search for a rare name asks in turn each file that no group speaks for, and waits
	// for the disk each time unless the file is cached. So while spans are slow to give no
	// more than fewMatches, the search takes more and more of them at a time.
	fewMatches = 16
	widening   = 8
	maxWidth   = 64

	maxReaders = 8
)

var spanReaders = sync.Pool{New: func() any { return new(logfile.Reader) }}

// A readFailure is a span that couldn't be read.
type readFailure struct {
	span
	err error
}

// read answers q. On meeting damage it has the file reindexed, and then starts
// again, so that the page agrees with Held and never ends inside a write.
func (l *recordLog) read(q record.Query) record.Page {
	attempts := make(map[*file]int)
	for {
		page := record.Page{Next: q.Start()}
		bad := l.readSpans(q, &page, &search{start: time.Now()})
		if bad == nil {
			return page
		}
		if attempts[bad.file]++; attempts[bad.file] > readAttempts {
			l.logger.Warn("cannot read a log file", "file", l.dir.join(bad.file.logName), "error", bad.err)
			return record.Page{Next: q.Start()}
		}
		l.reindex(bad.file, bad.generation, bad.err)
	}
}

// A search is one job's reading with one filter.
type search struct {
	start time.Time
	// asked is the group that was last asked for the name, and lacked is its answer.
	asked  *group
	lacked bool
}

// skim implements disk.History's Skim. Damage stops it, and is left for the read that follows.
func (l *recordLog) skim(q record.Query, stretches []record.Stretch) (passed int) {
	q.MaxRecords = 1
	job := &search{start: time.Now()}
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
		s, ok := l.spanAt(q, page.Next)
		if !ok {
			break
		}
		if q.Filter.Class != record.All && s.group != job.asked {
			job.asked, job.lacked = s.group, l.lacks(s.group, q.Filter)
		}
		if job.lacked {
			page.Next = l.catalog.pass(s, q)
			continue
		}
		spans := l.spansFrom(q, s, width)
		began, had := time.Now(), len(page.Entries)
		if bad := l.readTogether(spans, q, page); bad != nil {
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

// readTogether reads consecutive spans at the same time.
func (l *recordLog) readTogether(spans []span, q record.Query, page *record.Page) *readFailure {
	if len(spans) == 1 {
		return l.readSpan(spans[0], q, page)
	}
	parts, bad := make([]record.Page, len(spans)), make([]*readFailure, len(spans))
	var reading sync.WaitGroup
	next := page.Next
	for i, s := range spans {
		parts[i].Next, next = next, s.farEdge(q)
		reading.Go(func() { bad[i] = l.readSpan(s, q, &parts[i]) })
	}
	reading.Wait()
	for i, part := range parts {
		if bad[i] != nil {
			return bad[i]
		}
		for _, e := range part.Entries {
			if logfile.Fill(page, q, e) {
				return nil
			}
		}
		if page.Next = part.Next; part.Next != spans[i].farEdge(q) {
			break // It stopped short, so the next part doesn't follow it.
		}
	}
	return nil
}

// spansFrom returns up to n spans of one group that q reads, in order, from first on.
func (l *recordLog) spansFrom(q record.Query, first span, n int) []span {
	spans := []span{first}
	for len(spans) < n {
		s, ok := l.spanAt(q, spans[len(spans)-1].farEdge(q))
		if !ok || s.group != first.group {
			break
		}
		spans = append(spans, s)
	}
	return spans
}

func (s span) farEdge(q record.Query) record.Offset {
	if q.Backward {
		return s.From
	}
	return s.To
}

// spanAt returns the span with the record that q reads after reaching next.
func (l *recordLog) spanAt(q record.Query, next record.Offset) (span, bool) {
	if q.Backward {
		next-- // From 0, this wraps to beyond any range.
	}
	if next < q.Range.From || next >= q.Range.To {
		return span{}, false
	}
	return l.catalog.find(logfile.Segment{Shard: q.Shard, Epoch: q.Epoch}, next)
}

func (l *recordLog) readSpan(s span, q record.Query, page *record.Page) *readFailure {
	reader := spanReaders.Get().(*logfile.Reader)
	defer spanReaders.Put(reader)
	log, sidecar := l.handles.lazy(s.file.logName), l.handles.lazy(s.file.sidecarName)
	defer log.release()
	defer sidecar.release()
	if err := reader.Read(s.Span, log, sidecar, q, page); err != nil {
		return &readFailure{s, err}
	}
	return nil
}
