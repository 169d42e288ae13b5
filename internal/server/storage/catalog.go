package storage

import (
	"slices"
	"sort"
	"sync"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// A catalog knows which file holds which records. It has an entry for each span
// of each file, whatever the number of records or streams in them.
//
// Its lock is shared by the node's turns, the appender and the readers, so it
// is never held across I/O, nor for more than one batch or one segment.
type catalog struct {
	mu       sync.Mutex
	segments map[logfile.Segment]*segment
	// epochs lists each shard's segments, in order.
	epochs map[record.ShardID][]record.Epoch
	// files is sorted by number, so those with the oldest records come first.
	files []*file
}

type segment struct {
	// spans is sorted by From. They overlap where records were appended twice.
	spans []*span
	// held is the union of spans.
	held record.Ranges
}

// A span is a logfile.Span with its place in the log.
type span struct {
	logfile.Span
	file *file
	// generation is the file's when the span was found.
	generation int
	segment    *segment
}

// contents is what the catalog knows of a file.
type contents struct {
	logfile.Extent
	spans []*span
	// size counts the file and its sidecar, and recordBytes only the records.
	size, recordBytes int64
}

func (c *catalog) held(shard record.ShardID, epoch record.Epoch) record.Ranges {
	c.mu.Lock()
	defer c.mu.Unlock()
	if seg := c.segments[logfile.Segment{Shard: shard, Epoch: epoch}]; seg != nil {
		return slices.Clone(seg.held)
	}
	return nil
}

// find returns a snapshot of a span that holds the record at offset.
func (c *catalog) find(key logfile.Segment, offset record.Offset) (span, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	seg := c.segments[key]
	if seg == nil || seg.held.Reach(offset) == offset {
		return span{}, false
	}
	i := seg.after(offset) - 1
	for seg.spans[i].To <= offset {
		i--
	}
	return *seg.spans[i], true
}

// fileBefore returns the file with the shard's nearest records before run, or nil.
func (c *catalog) fileBefore(run record.Run) *file {
	c.mu.Lock()
	defer c.mu.Unlock()
	epochs := c.epochs[run.Shard]
	through, _ := slices.BinarySearch(epochs, run.Epoch+1)
	for _, epoch := range slices.Backward(epochs[:through]) {
		seg := c.segments[logfile.Segment{Shard: run.Shard, Epoch: epoch}]
		if i := seg.after(run.First); i > 0 {
			return seg.spans[i-1].file
		}
	}
	return nil
}

// between calls visit, under the lock, with each span that has some of a shard's records
// from one floor up to another, and with the room that those take. Those that the floors
// show to lie past a closed end don't count. It reports whether visit always returned
// true, and stops when it doesn't.
func (c *catalog) between(shard record.ShardID, from, to disk.Floor, visit func(s *span, bytes float64) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	first, _ := slices.BinarySearch(c.epochs[shard], from.Epoch)
	through, _ := slices.BinarySearch(c.epochs[shard], to.Epoch+1)
	for _, epoch := range c.epochs[shard][first:through] {
		seg := c.segments[logfile.Segment{Shard: shard, Epoch: epoch}]
		for _, s := range seg.spans[max(seg.after(from.Offset)-1, 0):seg.after(max(from.Offset, to.Offset))] {
			low, high := max(s.From, from.Offset), min(s.To, to.Offset)
			if low < high && !visit(s, s.room()*float64(high-low)/float64(s.To-s.From)) {
				return false
			}
		}
	}
	return true
}

// room returns the span's share of its file's size. The caller holds the catalog's lock.
func (s *span) room() float64 {
	return float64(s.file.contents.size) * float64(s.Bytes) / float64(max(s.file.contents.recordBytes, 1))
}

// after returns the place of the first span that begins after offset.
func (s *segment) after(offset record.Offset) int {
	return sort.Search(len(s.spans), func(i int) bool { return s.spans[i].From > offset })
}

func (c *catalog) addFile(f *file) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.files = slices.Insert(c.files, c.filesThrough(f.number), f)
}

// filesThrough counts the files whose numbers are at most number.
func (c *catalog) filesThrough(number uint64) int {
	return sort.Search(len(c.files), func(i int) bool { return c.files[i].number > number })
}

// numberAfter returns the lowest number of a file that is above number, if there is one.
func (c *catalog) numberAfter(number uint64) (uint64, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := c.filesThrough(number)
	if i == len(c.files) {
		return 0, false
	}
	return c.files[i].number, true
}

// newest returns the highest number of any file, or 0.
func (c *catalog) newest() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.files) == 0 {
		return 0
	}
	return c.files[len(c.files)-1].number
}

func (c *catalog) removeFile(f *file) {
	c.replace(f, logfile.Summary{}, 0)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.files = slices.DeleteFunc(c.files, func(other *file) bool { return other == f })
}

func (c *catalog) list() []*file {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.files)
}

// inspect calls look with a file's contents, under the lock.
func (c *catalog) inspect(f *file, look func(contents)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	look(f.contents)
}

// publish makes a synced batch of the active file readable. grown is what
// adding it to the file's index returned.
func (c *catalog) publish(f *file, index *logfile.Index, grown []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f.contents.Extent, f.contents.size = index.Extent, index.End
	for _, i := range grown {
		if i == len(f.contents.spans) {
			f.contents.spans = append(f.contents.spans, c.insert(f, index.Spans[i]))
			f.contents.recordBytes += int64(index.Spans[i].Bytes)
			continue
		}
		s := f.contents.spans[i]
		f.contents.recordBytes += int64(index.Spans[i].Bytes - s.Bytes)
		s.Span = index.Spans[i]
		s.segment.held = s.segment.held.Add(s.Range)
	}
}

// replace sets a closed file's contents. The new spans go in before the old ones
// come out, so that no record that survives is ever missing.
func (c *catalog) replace(f *file, sum logfile.Summary, logBytes int64) {
	fresh := contents{Extent: sum.Extent, size: logBytes + sum.Size}
	for _, s := range sum.Spans {
		c.mu.Lock()
		fresh.spans = append(fresh.spans, c.insert(f, s))
		c.mu.Unlock()
		fresh.recordBytes += int64(s.Bytes)
	}
	c.mu.Lock()
	old := f.contents.spans
	f.contents = fresh
	c.mu.Unlock()
	for _, s := range old {
		c.mu.Lock()
		c.delete(s)
		c.mu.Unlock()
	}
}

func (c *catalog) insert(f *file, found logfile.Span) *span {
	seg := c.segments[found.Segment]
	if seg == nil {
		seg = new(segment)
		c.segments[found.Segment] = seg
		i, _ := slices.BinarySearch(c.epochs[found.Shard], found.Epoch)
		c.epochs[found.Shard] = slices.Insert(c.epochs[found.Shard], i, found.Epoch)
	}
	s := &span{found, f, f.generation, seg}
	seg.spans = slices.Insert(seg.spans, seg.after(s.From), s)
	seg.held = seg.held.Add(s.Range)
	return s
}

func (c *catalog) delete(s *span) {
	seg := s.segment
	seg.spans = slices.DeleteFunc(seg.spans, func(other *span) bool { return other == s })
	seg.held = seg.held[:0]
	for _, other := range seg.spans {
		if n := len(seg.held) - 1; n >= 0 && other.From <= seg.held[n].To {
			seg.held[n].To = max(seg.held[n].To, other.To)
		} else {
			seg.held = append(seg.held, other.Range)
		}
	}
	if len(seg.spans) == 0 {
		delete(c.segments, s.Segment)
		i, _ := slices.BinarySearch(c.epochs[s.Shard], s.Epoch)
		c.epochs[s.Shard] = slices.Delete(c.epochs[s.Shard], i, i+1)
	}
}
