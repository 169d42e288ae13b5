package storage

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/storage/logfile"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// The packer works in passes. A pass takes some closed log files, and moves all their records into packs, one shard after
// another. The janitor then finds that those files are no longer needed. So the log's length is bounded however quiet a shard is.
//
// A pass is spread over the time in which the next one's records arrive. Packing is thereby a small, steady
// load, and never a burst that takes the cores and the device from appends (journal/steady-packing.md).
//
// A log from before there were packs is only a long backlog, and a crash in the middle of a pass only repeats the rest of it.

// DefaultPackAfter is the longest that a record waits to be packed, unless Options says otherwise.
const DefaultPackAfter = 10 * time.Minute

const (
	// A pack with less than a smallShare of a pass is small, and may be written again with the records that follow it.
	// That bounds the number of packs by their bytes, and not by the time for which they are retained.
	smallShare = 512
	// maxPackOffsets bounds a pack that is mostly holes, since repair may have to copy those one by one.
	maxPackOffsets = 1 << 22
	// gatherPageBytes is how much is read from the log between rests.
	gatherPageBytes = 64 << 10
	// entryOverhead is what a record takes in memory beside its bytes, which matters if it is tiny.
	entryOverhead = 40
	// A pass that fails is tried again after retryTicks.
	retryTicks = 25

	// The packer goes packAhead times as fast as the log grows. It also makes up for any
	// backlog beyond one pass within about catchUpTime, and ends a pass within longestPass.
	packAhead   = 1.1
	catchUpTime = 30 * time.Second
	longestPass = time.Minute
	// These bound the share of the time for which it works.
	leastPackShare, mostPackShare = 0.1, 0.9
)

// A packer belongs to its goroutine.
type packer struct {
	*Store
	pace throttle
	// closedAt has when each log file was first seen to be closed.
	closedAt map[*file]time.Time
	// overdue is set while a file has waited for longer than it should, as those of an old log have.
	overdue bool
}

// A passPace sets the packer's share of the time during one pass.
type passPace struct {
	began time.Time
	// These are the packer's counts when it began.
	backlog, written, packed float64
	worked                   time.Duration
}

func (p *packer) beginPass() passPace {
	p.pace.resume()
	return passPace{
		began: time.Now(), worked: p.pace.worked,
		backlog: float64(p.unpackedBytes.Load()), written: float64(p.writtenBytes.Load()), packed: float64(p.packedBytes.Load()),
	}
}

// keepPace gives the packer the share of the time that it needs, going by what the pass has cost so far.
func (p *packer) keepPace(pass passPace) {
	written, packed := float64(p.writtenBytes.Load())-pass.written, float64(p.packedBytes.Load())-pass.packed
	if p.overdue {
		p.pace.share = mostPackShare
	}
	if packed == 0 || p.overdue {
		return
	}
	behind := max(pass.backlog+written-packed-float64(p.passBytes), 0)
	rate := packAhead*written/time.Since(pass.began).Seconds() + behind/catchUpTime.Seconds()
	rate = max(rate, pass.backlog/min(p.packAfter/4, longestPass).Seconds())
	p.pace.share = min(max(rate*(p.pace.worked-pass.worked).Seconds()/packed, leastPackShare), mostPackShare)
}

func (s *Store) runPacker() {
	p := &cutter{packer: &packer{Store: s, pace: throttle{env: s.env}}}
	for rest := s.tick; s.sleep(rest) && s.failure() == nil; {
		rest = s.tick
		p.releaseIfIdle()
		if floors := s.records.floors.Load(); floors != nil { // Until then, the janitor would delete no file.
			p.closeOldFiles()
			if files, frees := p.choose(*floors); len(files) > 0 && !p.pass(files, *floors, frees) {
				rest = s.retryRest()
			}
		}
	}
}

// retryRest follows a pass or a purge that has left work. Removed events must be gone within a multiple of packAfter.
func (s *Store) retryRest() time.Duration { return max(min(retryTicks*s.tick, s.packAfter/2), s.tick) }

// waited returns how long a file's first record has been on this disk.
func (p *packer) waited(f *file) time.Duration {
	if !f.created.IsZero() {
		return time.Since(f.created)
	}
	return p.records.clock.since(f.number)
}

// isDue leaves half of the time for the pass itself.
func (p *packer) isDue(f *file) bool { return p.waited(f) >= p.packAfter/2 }

func (p *packer) closeOldFiles() {
	for _, h := range p.records.heads() {
		if f := h.active.Load(); f != nil && p.isDue(f) && (!p.space.isFull() || p.records.catalog.anySpan(f, p.records.mayBeTrimmed)) {
			p.records.closeIfActive(f)
		}
	}
}

// room returns how much a pass may take, since its records are on the disk twice until it ends.
// One that will free room may use the reserve, or retention could never empty a full disk.
func (p *packer) room(frees bool) int64 {
	free, err := p.dir.fs.GetDiskUsage(p.dir.path)
	switch {
	case !frees && p.space.isFull():
		return 0
	case err != nil:
		return math.MaxInt64
	case frees:
		return int64(free.AvailBytes / 2)
	}
	return (int64(free.AvailBytes) - int64(reserveOf(free)*3/2)) / 2
}

// choose returns the files for a pass, if one is due. It takes the newest first: those are still
// in the page cache, are searched most, and would stay longest. Retention works on the other end.
func (p *packer) choose(floors []disk.Floor) (chosen []*file, frees bool) {
	l, closedAt := p.records, make(map[*file]time.Time)
	var waiting []*file
	var backlog int64
	due, usage := false, p.space.usage()
	for _, f := range l.catalog.list() {
		if l.isActive(f) {
			continue
		}
		// Followers and watchers that are a little behind read the log more cheaply than a pack.
		// But a log at its limit is waiting for its trimmed events to go.
		closedAt[f] = cmp.Or(p.closedAt[f], time.Now())
		ripe := time.Since(closedAt[f]) >= min(p.keepInLog, p.packAfter/8) || usage.NearLimit && l.catalog.anySpan(f, l.mayBeTrimmed)
		if ripe && l.catalog.anySpan(f, l.needs(floors)) {
			waiting, backlog, due = append(waiting, f), backlog+l.catalog.sizeOf(f), due || p.isDue(f)
		}
	}
	p.closedAt, p.overdue = closedAt, len(waiting) > 0 && p.waited(waiting[0]) > p.packAfter
	p.unpackedBytes.Store(uint64(backlog))
	// Files that retention has passed go at once, and on a disk that is short of room so do those that it or a trim has reached.
	short := usage.Tight || usage.NearLimit
	expired := slices.DeleteFunc(slices.Clone(waiting), func(f *file) bool {
		return l.catalog.anySpan(f, l.retains(floors)) && (!short || !l.catalog.anySpan(f, l.isThinnable))
	})
	due = due || backlog >= p.packAtBytes
	if frees = len(expired) > 0 && (short || !due); frees {
		waiting = expired
	} else if !due {
		return nil, false
	}
	room, size := p.room(frees), int64(0)
	for _, f := range slices.Backward(waiting) {
		if size += l.catalog.sizeOf(f); size > room && (!frees || len(chosen) > 0) || len(chosen) > 0 && chosen[0].number-f.number > micros(p.longestSpan(chosen[0])) {
			break
		}
		if chosen = append(chosen, f); size >= p.passBytes && backlog-size >= p.passBytes/4 {
			break
		}
	}
	return chosen, frees
}

// longestSpan returns how much older than its newest file a pass may reach. A pack goes only when all its records
// may, so that is how long the oldest can outstay the retention. It grows with age, so that a quiet backlog takes few passes.
func (p *packer) longestSpan(newest *file) time.Duration {
	return max(p.packAfter, DefaultPackAfter, p.records.clock.since(newest.number)/8)
}

// needs returns whether a span of the log has records that are neither below their floor nor packed.
func (l *recordLog) needs(floors []disk.Floor) func(record.ShardID, entry) bool {
	return func(shard record.ShardID, e entry) bool {
		return !floorOf(floors, shard).Above(e.epoch, e.end()) && !l.packs.hold(shard, e)
	}
}

// retains returns whether a span of the log may have records that are neither below their floor nor removed.
func (l *recordLog) retains(floors []disk.Floor) func(record.ShardID, entry) bool {
	return func(shard record.ShardID, e entry) bool {
		lowest, _ := l.packs.removalOf(shard).Floors.Under("")
		return !floorOf(floors, shard).Above(e.epoch, e.end()) && e.end() > lowest
	}
}

// isExpiring reports whether every namespace's floor has reached a span, and isThinnable whether one has passed it, or a trim may have.
func (l *recordLog) isExpiring(shard record.ShardID, e entry) bool {
	lowest, _ := l.packs.removalOf(shard).Floors.Under("")
	return e.offset < lowest
}

func (l *recordLog) isThinnable(shard record.ShardID, e entry) bool {
	lowest, highest := l.packs.removalOf(shard).Floors.Under("")
	return lowest < e.end() && e.end() <= highest || l.mayBeTrimmed(shard, e)
}

// mayBeTrimmed reports whether a span begins before a trim or a deletion whose purge is due.
func (l *recordLog) mayBeTrimmed(shard record.ShardID, e entry) bool {
	removal := l.packs.removalOf(shard)
	_, forgotten := removal.Forgotten.Under("")
	return e.offset < max(removal.Purged, forgotten)
}

// pass packs some files, of which the first is the newest, and reports whether it has packed all of them.
func (c *cutter) pass(files []*file, floors []disk.Floor, frees bool) (whole bool) {
	l, needed, pass := c.records, c.records.needs(floors), c.beginPass()
	spans := make(map[record.ShardID][]record.Stretch)
	for _, f := range files {
		if f.created.IsZero() || pass.backlog > float64(2*c.passBytes) {
			c.readIntoCache(f)
		}
		for shard, e := range l.catalog.spansOf(f) {
			if needed(shard, e) {
				spans[shard] = append(spans[shard], record.Stretch{Epoch: e.epoch, Range: e.offsets()})
			}
		}
	}
	written := l.writtenBy(files[0])
	defer c.janitorWake.notify()
	whole = true
	for _, shard := range slices.Sorted(maps.Keys(spans)) {
		c.written = min(written, l.packs.dateAfter(shard, spans[shard]))
		whole = (frees || !c.space.isFull()) && c.pace.rest() == nil && c.packShard(shard, spans[shard], floorOf(floors, shard)) && whole
		if c.keepPace(pass); frees && c.space.usage().Tight {
			c.pace.share = mostPackShare
		}
	}
	return whole
}

// readIntoCache reads a file and its sidecar in order. Otherwise cold ones would be read a record and a shard at a time.
func (p *packer) readIntoCache(f *file) {
	for _, name := range []string{f.logName, f.sidecarName} {
		r, size, err := p.records.dir.open(name)
		if err == nil { // Gathering meets any error again.
			_, _ = io.CopyBuffer(&pacedWriter{to: io.Discard, pace: &p.pace}, io.NewSectionReader(r, 0, size), make([]byte, min(size+1, flushBytes)))
			r.Close()
		}
	}
}

// A cutter makes packs, one at a time.
type cutter struct {
	*packer
	written uint64

	// The cut that is being gathered.
	stretches []record.Stretch
	bytes     int64
	// sparedBy is a removal that is known to remove none of the entries, or nil.
	sparedBy *record.Removal
	cutBuffers
}

// cutBuffers are kept from one pack to the next, since fresh ones would be much of a busy node's garbage.
type cutBuffers struct {
	entries, page []record.Entry
	arena         logfile.Arena
	sorting       pack.Buffers
	usedAt        time.Time
}

// keepBuffersFor is longer than a busy node's packer waits between passes.
const keepBuffersFor = 30 * time.Second

func (b *cutBuffers) releaseIfIdle() {
	if time.Since(b.usedAt) > keepBuffersFor {
		*b = cutBuffers{}
	}
}

func (c *cutter) packShard(shard record.ShardID, spans []record.Stretch, floor disk.Floor) (whole bool) {
	defer c.reset()
	for _, s := range c.records.packs.lacking(shard, unionOf(spans)) {
		// A pack has each offset once, and a closed epoch's last records may have the next one's offsets.
		// Nor does it span a hole: Sizes would take the records that later fill it for a second copy of the pack's own.
		if n := len(c.stretches); n > 0 && !startOf(s).follows(endOf(c.stretches[n-1])) && !c.finish(shard, floor) {
			return false
		}
		q := record.Query{Shard: shard, MaxRecords: gatherPageBytes / entryOverhead, MaxBytes: int(min(gatherPageBytes, c.packBytes))}.In(s)
		for q.Range.From < q.Range.To {
			page := c.records.readFor(q, search{arena: &c.arena, entries: c.page})
			c.page = page.Entries
			if page.Next == q.Start() || c.pace.rest() != nil {
				return false // The records were dropped or found damaged. The next pass sees what is left.
			}
			c.stretches = record.AppendStretch(c.stretches, record.Stretch{Epoch: s.Epoch, Range: record.Range{From: q.Start(), To: page.Next}})
			c.add(shard, page)
			if q = q.Rest(page.Next); c.bytes >= c.packBytes && !c.finish(shard, floor) {
				return false
			}
		}
	}
	return len(c.entries) == 0 || c.finish(shard, floor)
}

func startOf(s record.Stretch) position { return position{s.Epoch, s.Range.From} }
func endOf(s record.Stretch) position   { return position{s.Epoch, s.Range.To} }

// follows reports whether no record can lie between an end and p: they meet, or only the skips of their epochs part them.
func (p position) follows(end position) bool {
	return p.epoch >= end.epoch && (p.offset == end.offset || shardmap.EndBefore(end.epoch, p.epoch, p.offset) == end.offset)
}

// add puts a page in the cut. While its records are in the processor's cache, it sees whether any must be left out.
func (c *cutter) add(shard record.ShardID, page record.Page) {
	if len(c.entries) == 0 {
		c.sparedBy = c.records.packs.removalOf(shard)
	}
	if c.sparedBy != nil && slices.ContainsFunc(page.Entries, c.sparedBy.Removes) {
		c.sparedBy = nil
	}
	c.entries = append(c.entries, page.Entries...)
	c.bytes += int64(page.Bytes + entryOverhead*len(page.Entries))
}

// unionOf returns what any of some stretches has, in order.
func unionOf(stretches []record.Stretch) (union []record.Stretch) {
	slices.SortFunc(stretches, func(a, b record.Stretch) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Range.From, b.Range.From))
	})
	for _, s := range stretches {
		if n := len(union) - 1; n >= 0 && union[n].Epoch == s.Epoch && s.Range.From <= union[n].Range.To {
			union[n].Range.To = max(union[n].Range.To, s.Range.To)
		} else {
			union = append(union, s)
		}
	}
	return union
}

func (c *cutter) reset() {
	clear(c.entries)
	clear(c.page[:cap(c.page)])
	c.stretches, c.entries, c.bytes = nil, c.entries[:0], 0
	c.sparedBy = nil
	c.arena.Reset()
	c.usedAt = time.Now()
}

// finish makes a pack of what has been gathered from the log, and reports whether it has.
func (c *cutter) finish(shard record.ShardID, floor disk.Floor) bool {
	if uint64(len(c.entries)) != countOf(c.stretches) {
		panic("storage: a cut lacks some records of its stretches")
	}
	packs, fresh := c.records.packs, c.bytes-int64(entryOverhead*len(c.entries))
	packs.cutting.Lock()
	defer packs.cutting.Unlock()
	c.pace.resume()
	removal := packs.removalOf(shard)
	if c.sparedBy == nil || !removeTheSame(c.sparedBy, removal) {
		c.entries = removal.Thin(c.entries)
	}
	if !c.replace(shard, floor, removal, nil) {
		return false
	}
	c.packedBytes.Add(uint64(fresh))
	return true
}

// replace makes a pack of the cut, which a removal has thinned, in place of some others. It needs the cutting lock.
func (c *cutter) replace(shard record.ShardID, floor disk.Floor, removal *record.Removal, old []packInfo) bool {
	defer c.reset()
	packs := c.records.packs
	old = append(old, c.absorb(shard, floor, removal)...)
	if !packs.tolerate(c.store(shard, removal)) {
		return false
	}
	packs.retire(old)
	return true
}

func weightOf(entries []record.Entry) (bytes int64) {
	for _, e := range entries {
		bytes += int64(len(e.Record) + entryOverhead)
	}
	return bytes
}

// absorb adds to the cut the small packs just before it, and returns them. It takes one only if the cut has
// at least half as much, or if it is tiny, so that a record is written again only a few times. It doesn't
// reach across a floor, or a quiet shard's oldest records would never leave the disk.
func (c *cutter) absorb(shard record.ShardID, floor disk.Floor, removal *record.Removal) (absorbed []packInfo) {
	packs, small, end := c.records.packs, c.passBytes/smallShare, c.stretches[len(c.stretches)-1].Range.To
	for c.bytes = weightOf(c.entries); c.bytes < c.packBytes; {
		start := startOf(c.stretches[0])
		before, ok := packs.before(shard, start)
		size := int64(before.recordBytes)
		crossed := func(f record.Floor) bool { return before.first.offset < f.Offset && f.Offset < end }
		if !ok || before.damaged || !start.follows(before.end) ||
			size >= small || size > max(2*c.bytes, small/32) || end-before.first.offset > maxPackOffsets ||
			floor.Above(before.first.epoch, before.first.offset+1) || slices.ContainsFunc(removal.Floors, crossed) {
			break
		}
		thinner := record.Thinner{Removal: removal}
		opened, err := packs.stream(before)
		if err != nil || opened.Thin(&thinner, c.rest) != nil {
			break // The scrub or a read will see to it.
		}
		c.stretches = unionOf(slices.Concat(opened.Stretches, c.stretches))
		c.entries = removal.Thin(slices.Insert(c.entries, 0, thinner.Finish()...)) // A stream keeps one stub for both.
		c.bytes, absorbed = weightOf(c.entries), append(absorbed, before)
	}
	return absorbed
}

// rest leaves any error for the next write to meet.
func (c *cutter) rest() { _ = c.pace.rest() }

// before returns the pack with the last stretch that begins before a position.
func (p *packs) before(shard record.ShardID, at position) (info packInfo, ok bool) {
	p.inspect(shard, func(s *shardPacks) {
		if i := s.stretches.from(at); i > 0 {
			info, ok = *s.info(s.stretches.entries.at(i - 1).pack()), true
		}
	})
	return info, ok
}

// dateAfter returns the date of the pack that follows some stretches, if there is one. Their records are no newer.
func (p *packs) dateAfter(shard record.ShardID, stretches []record.Stretch) (written uint64) {
	written, stretches = math.MaxUint64, unionOf(slices.Clone(stretches))
	p.inspect(shard, func(s *shardPacks) {
		if i := s.stretches.from(endOf(stretches[len(stretches)-1])); i < s.stretches.entries.len() {
			written = s.info(s.stretches.entries.at(i).pack()).written
		}
	})
	return written
}

// store makes the cut's pack. The log's copy is about to go, so it decodes every record again from what the device has, and compares it.
func (c *cutter) store(shard record.ShardID, removal *record.Removal) error {
	cut, err := pack.NewPacedCut(shard, c.stretches, c.entries, &c.sorting, c.rest)
	if err != nil {
		return err
	}
	check := func(stored io.ReaderAt, size int64) ([]byte, error) {
		opened, err := pack.OpenPack(pack.Streamed{ReaderAt: stored}, size)
		if err != nil {
			return nil, err
		}
		var table bytes.Buffer
		err = cut.Verify(opened, &table)
		return table.Bytes(), err
	}
	thinned := thinningBy(removal, cut.Range().From, cut.Range().To)
	return c.records.packs.storeNew(newPack{Contents: cut.Contents, thinned: thinned, write: cut.WritePack, check: check}, c.written, &c.pace)
}
