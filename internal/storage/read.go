package storage

import (
	"sync"
	"time"

	"github.com/harborline/tideline/internal/record"
	"github.com/harborline/tideline/internal/storage/logfile"
)

const (
	// readAttempts bounds the failures of one read in one file. Reindexing cures
	// damage at once, so more than this means a disk that can't be read at all.
	readAttempts = 3

	// A search for a rare name asks every file in turn, and waits for the disk
	// each time unless the file is cached. So while spans are slow to give no
	// more than fewMatches, the search goes on wideSpans at a time.
	fewMatches = 16
	wideSpans  = 16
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
		bad := l.readSpans(q, &page)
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

func (l *recordLog) readSpans(q record.Query, page *record.Page) *readFailure {
	for slow := 0; !page.Full(q); {
		s, ok := l.spanAt(q, page.Next)
		if !ok {
			break
		}
		began, had := time.Now(), len(page.Entries)
		if bad := l.readSpan(s, q, page); bad != nil {
			return bad
		}
		if q.Filter.Class == record.All || len(page.Entries)-had > fewMatches || time.Since(began) < l.slowSpan {
			slow = 0
		} else if slow++; slow > 1 && !page.Full(q) { // Once may be only a preempted thread.
			if bad := l.readWide(q, page); bad != nil {
				return bad
			}
		}
	}
	return nil
}

// readWide reads the next few spans of a filtered query at the same time.
func (l *recordLog) readWide(q record.Query, page *record.Page) *readFailure {
	var (
		parts   [wideSpans]record.Page
		edges   [wideSpans]record.Offset
		bad     [wideSpans]*readFailure
		reading sync.WaitGroup
		n       int
	)
	for next := page.Next; n < wideSpans; n++ {
		s, ok := l.spanAt(q, next)
		if !ok {
			break
		}
		i := n
		parts[i].Next = next
		reading.Go(func() { bad[i] = l.readSpan(s, q, &parts[i]) })
		if next = s.To; q.Backward {
			next = s.From
		}
		edges[i] = next
	}
	reading.Wait()
	for i, part := range parts[:n] {
		if bad[i] != nil {
			return bad[i]
		}
		for _, e := range part.Entries {
			if logfile.Fill(page, q, e) {
				return nil
			}
		}
		if page.Next = part.Next; part.Next != edges[i] {
			break // It stopped short, so the next part doesn't follow it.
		}
	}
	return nil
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
