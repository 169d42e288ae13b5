package storage

import (
	"iter"
	"runtime"
	"slices"
	"sort"
	"sync"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// spansPerHold take some tens of microseconds to visit.
const spansPerHold = 256

// A catalog knows which file holds which records. It has an entry for each span
// of each file, whatever the number of records or streams in them (spanlist.go).
//
// Its lock is shared by the node's turns, the appender and the readers, so it
// is never held across I/O, nor for more than one batch or one shard.
type catalog struct {
	mu     sync.Mutex
	shards map[record.ShardID]*spanList
	// contents has all that entries refer to, and lastID is the newest.
	contents map[contentsID]*contents
	lastID   contentsID
	// files is sorted by number, so those with the oldest records come first.
	files []*file
}

// A span is a snapshot of a logfile.Span, with its place in the log.
type span struct {
	logfile.Span
	file *file
	// generation is the file's when the span was found.
	generation int
}

type contentsID uint32

// contents is what the catalog knows of a file. A file gets new contents when its
// sidecar is saved, and when it is scanned again.
type contents struct {
	id         contentsID
	file       *file
	generation int
	logfile.Extent
	// size counts the file and its sidecar, and recordBytes only the records.
	size, recordBytes int64
	// damaged is the part of size that can't be read. It takes room, but is no history.
	damaged int64
	// parts says where the file's entries are, for each shard that has any, in order of shard.
	parts []part
	// spans counts the entries.
	spans int

	// unsaved has the spans until there is a sidecar, and then seed is that of its checksums.
	unsaved []logfile.Span
	seed    uint32
}

// A part is the stretch of a shard's list in which a file's entries lie, perhaps among others.
type part struct {
	shard record.ShardID
	// bytes is the size of the shard's records in the file.
	bytes       uint32
	first, last position
}

func (c *catalog) init() {
	c.shards, c.contents = make(map[record.ShardID]*spanList), make(map[contentsID]*contents)
}

func (c *catalog) held(shard record.ShardID, epoch record.Epoch) record.Ranges {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.shard(shard).held(epoch)
}

func (c *catalog) heldFrom(shard record.ShardID, epoch record.Epoch) []record.Stretch {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.shard(shard).heldFrom(epoch)
}

// shard returns a shard's list, which it makes if need be, and brings up to date.
func (c *catalog) shard(id record.ShardID) *spanList {
	if c.shards[id] == nil {
		c.shards[id] = new(spanList)
	}
	list := c.shards[id]
	list.settle()
	return list
}

// find returns a span that holds the record at offset.
func (c *catalog) find(key logfile.Segment, offset record.Offset) (span, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.shard(key.Shard).find(position{key.Epoch, offset})
	if !ok {
		return span{}, false
	}
	in := c.contents[e.contents]
	found := logfile.Span{Segment: key, Range: e.offsets(), Bytes: e.bytes, Seed: in.seed, Tables: e.place}
	if in.unsaved != nil {
		found = in.unsaved[e.place]
	}
	return span{found, in.file, in.generation}, true
}

// fileBefore returns the file with the shard's nearest records before run, or nil.
func (c *catalog) fileBefore(run record.Run) *file {
	c.mu.Lock()
	defer c.mu.Unlock()
	list := c.shard(run.Shard)
	for i := list.after(position{run.Epoch, run.First}) - 1; i >= 0; i-- {
		if e := list.entries.at(i); e.offset <= run.First {
			return c.contents[e.contents].file
		}
	}
	return nil
}

// between calls visit, under the lock, for each span that has some of a shard's records
// from one floor up to another, with its file and the room that those take. Those that the
// floors show to lie past a closed end don't count. It reports whether visit always returned
// true, and stops when it doesn't.
//
// There may be a span for each of many thousands of files, so it lets others have the lock
// on the way. A file that is repaired or indexed meanwhile may put the count out by a few spans.
func (c *catalog) between(shard record.ShardID, from, to disk.Floor, visit func(f *file, bytes float64) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	visited := 0
	for e := range c.shard(shard).between(from, to) {
		low, high := max(e.offset, from.Offset), min(e.end(), to.Offset)
		in := c.contents[e.contents]
		if low < high && !visit(in.file, in.room(int64(e.bytes))*float64(high-low)/float64(e.count)) {
			return false
		}
		visited++
		if visited%spansPerHold == 0 {
			c.mu.Unlock()
			runtime.Gosched() // Otherwise this goroutine has the lock again before a waiter wakes.
			c.mu.Lock()
		}
	}
	return true
}

// room returns the share of a file's intact bytes that goes with some of its records.
func (in *contents) room(recordBytes int64) float64 {
	return float64(in.size-in.damaged) * float64(recordBytes) / float64(max(in.recordBytes, 1))
}

// history returns the room that a file's intact records take, each shard's by its weight.
func (in *contents) history(weights []float64) int64 {
	var recordBytes float64
	for _, p := range in.parts {
		if int(p.shard) < len(weights) {
			recordBytes += weights[p.shard] * float64(p.bytes)
		}
	}
	return int64(in.room(int64(recordBytes)))
}

// weights returns, by shard, the share of its records that is history: none unless it is kept,
// and less than all if the log has some twice, as when a file proves readable after its repair, or
// if packs have them too.
func (c *catalog) weights(kept keptShards, packed *packs) (weights []float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id := range c.shards {
		if list := c.shard(id); list.records > 0 && kept.has(id) {
			unpacked := list.distinct
			packed.inspect(id, func(s *shardPacks) { unpacked -= list.countIn(&s.stretches) })
			weights = append(weights, make([]float64, max(int(id)+1-len(weights), 0))...)
			weights[id] = float64(unpacked) / float64(list.records)
		}
	}
	return weights
}

// spansOf yields f's entries with their shards, under the lock. Each shard's newest come
// first, because the usual question is whether a file has anything that is still needed.
// The answer is exact only for a closed file whose work lock the caller holds.
func (c *catalog) spansOf(f *file) iter.Seq2[record.ShardID, entry] {
	return func(yield func(record.ShardID, entry) bool) {
		for i, more := 0, true; more; i++ {
			c.inspect(f, func(in *contents) {
				more = i < len(in.parts) && c.yieldPart(in, in.parts[i], yield)
			})
		}
	}
}

// yieldPart returns false as soon as yield has.
func (c *catalog) yieldPart(in *contents, p part, yield func(record.ShardID, entry) bool) bool {
	list := c.shard(p.shard)
	for i := list.after(p.last) - 1; i >= 0 && !list.entries.at(i).before(p.first); i-- {
		if e := list.entries.at(i); e.contents == in.id && !yield(p.shard, e) {
			return false
		}
	}
	return true
}

// anySpan reports whether one of f's entries matches.
func (c *catalog) anySpan(f *file, match func(record.ShardID, entry) bool) bool {
	for shard, e := range c.spansOf(f) {
		if match(shard, e) {
			return true
		}
	}
	return false
}

// addFile lists a file, as yet without any spans.
func (c *catalog) addFile(f *file) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.register(f.contents)
	c.files = slices.Insert(c.files, c.filesThrough(f.number), f)
}

func (c *catalog) register(in *contents) {
	c.lastID++
	in.id = c.lastID
	c.contents[in.id] = in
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

// endOf returns the number of the next file, even if that has been deleted since. No record of f is newer.
func (c *catalog) endOf(f *file) (uint64, bool) {
	next, ok := c.numberAfter(f.number)
	if deleted := f.nextNumber.Load(); deleted != 0 && (!ok || deleted < next) {
		return deleted, true
	}
	return next, ok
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
	delete(c.contents, f.contents.id)
	if i := c.filesThrough(max(f.number, 1) - 1); i > 0 {
		c.files[i-1].nextNumber.CompareAndSwap(0, f.number)
	}
	c.files = slices.DeleteFunc(c.files, func(other *file) bool { return other == f })
}

func (c *catalog) fileCount() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.files)
}

func (c *catalog) list() []*file {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.files)
}

func (c *catalog) sizeOf(f *file) (size int64) {
	c.inspect(f, func(in *contents) { size = in.size })
	return size
}

// inspect calls look with a file's contents, under the lock.
func (c *catalog) inspect(f *file, look func(*contents)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	look(f.contents)
}

// publish makes a synced batch of the active file readable. grown is what
// adding it to the file's index returned.
func (c *catalog) publish(f *file, index *logfile.Index, grown []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	in := f.contents
	in.Extent, in.size = index.Extent, index.End
	for _, i := range grown {
		s := index.Spans[i]
		e := in.entryOf(s, i)
		if i == len(in.unsaved) {
			in.unsaved = append(in.unsaved, s)
			in.count(s)
			c.shard(s.Shard).insert(e)
			continue
		}
		in.recordBytes += int64(s.Bytes - in.unsaved[i].Bytes)
		in.parts[in.partOf(s.Shard)].bytes += s.Bytes - in.unsaved[i].Bytes
		in.unsaved[i] = s
		c.shards[s.Shard].grow(e)
	}
}

// replace sets a closed file's contents. The new spans go in before the old ones
// come out, so that no record that survives is ever missing.
func (c *catalog) replace(f *file, sum logfile.Summary, logBytes int64) {
	fresh := &contents{file: f, generation: f.generation, Extent: sum.Extent, size: logBytes + sum.Size, damaged: max(logBytes-sum.Intact, 0)}
	for _, s := range sum.Spans {
		fresh.count(s)
		fresh.seed = s.Seed
	}
	if len(sum.Spans) > 0 && !sum.Spans[0].Saved() {
		fresh.unsaved = sum.Spans
	}
	c.mu.Lock()
	c.register(fresh)
	c.mu.Unlock()
	for i, s := range sum.Spans {
		c.mu.Lock()
		c.shard(s.Shard).insert(fresh.entryOf(s, i))
		c.mu.Unlock()
	}

	c.mu.Lock()
	old := f.contents
	f.contents = fresh
	c.mu.Unlock()
	for _, p := range old.parts {
		c.mu.Lock()
		c.shard(p.shard).remove(old.id, p.first, p.last)
		c.mu.Unlock()
	}
	c.mu.Lock()
	delete(c.contents, old.id)
	c.mu.Unlock()
}

// entryOf returns the entry for the file's i-th span.
func (in *contents) entryOf(s logfile.Span, i int) entry {
	e := entry{position: position{s.Epoch, s.From}, count: uint32(s.To - s.From), bytes: s.Bytes, contents: in.id, place: uint32(i)}
	if s.Saved() {
		e.place = s.Tables
	}
	return e
}

// count adds a new span to the totals and to its shard's part.
func (in *contents) count(s logfile.Span) {
	in.spans++
	in.recordBytes += int64(s.Bytes)
	at := position{s.Epoch, s.From}
	i := in.partOf(s.Shard)
	switch {
	case i == len(in.parts) || in.parts[i].shard != s.Shard:
		in.parts = slices.Insert(in.parts, i, part{shard: s.Shard, first: at, last: at})
	case at.before(in.parts[i].first):
		in.parts[i].first = at
	case in.parts[i].last.before(at):
		in.parts[i].last = at
	}
	in.parts[i].bytes += s.Bytes
}

// partOf returns where in parts a shard's is, or would go.
func (in *contents) partOf(shard record.ShardID) int {
	return sort.Search(len(in.parts), func(i int) bool { return in.parts[i].shard >= shard })
}
