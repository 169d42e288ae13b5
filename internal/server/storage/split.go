package storage

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Files and passes are a sixteenth of the limit on retained bytes. Those from before the limit was set or lowered, and
// packs from a peer with another limit, may be too large to give up. They are split into pieces with dates of their own.

// piecesPerShard is about the most pieces that a shard's packs become. Any that are still too large are split again.
const piecesPerShard = 16

// split takes units that are too large, and reports whether it has replaced any. It is for the janitor.
func (s *Store) split(units []unit, floors []disk.Floor) (changed bool) {
	byShard := make(map[record.ShardID][]unit)
	s.records.lacksRoomToSplit = false
	for _, u := range units {
		if u.file == nil {
			byShard[u.pack.shard] = append(byShard[u.pack.shard], u)
			continue
		}
		if !s.hasRoomToSplit(s.records.roomToRewrite(s.records.catalog.sizeOf(u.file))) {
			continue
		}
		if f, generation, err := s.records.rewrite(floors, u.file); isDamage(err) {
			s.records.reindex(f, generation, err)
		}
		changed = changed || u.file.deleted
	}
	p := &purger{cutter{packer: &packer{Store: s, pace: throttle{env: s.env, share: mostPackShare}}}}
	smallest := max(int64(s.maxBytes)/32/int64(max(len(byShard), 1)), 1)
	var largest uint32
	for _, u := range units {
		largest = max(largest, u.pack.size)
	}
	if len(byShard) == 0 || !s.hasRoomToSplit(2*uint64(largest)) {
		return changed
	}
	// A date goes with the last event of any shard that has it. The others may have fallen quiet long before.
	lastMs := make(map[uint64]int64)
	for _, packs := range byShard {
		slices.SortFunc(packs, func(a, b unit) int { return cmp.Compare(b.pack.end.offset, a.pack.end.offset) })
		lastMs[packs[0].written] = max(lastMs[packs[0].written], s.records.lastEventMs(packs[0].pack))
	}
	for shard, packs := range byShard {
		if s.records.lacksRoomToSplit {
			break
		}
		dater, firstNew := pieceDater{written: packs[0].written, lastMs: lastMs[packs[0].written], date: packs[0].written + 1}, s.records.packs.next()
		var bytes int64
		for _, u := range packs {
			bytes += u.history
		}
		share := max(bytes/piecesPerShard, smallest)
		for _, u := range packs {
			dater.latest = u.written
			count := max(int(u.history/share), 1)
			room := 2 * uint64(u.pack.size)
			if s.space.poll(); !p.awaitRoom() || !s.hasRoomToSplit(room) {
				break
			}
			if p.split(u.pack, count, &dater) {
				changed = true
			} else if s.hasRoomToSplit(room) {
				s.records.unsplit[u.pack.id] = true
			}
		}
		s.records.packs.inspect(shard, func(in *shardPacks) {
			for _, info := range in.from(firstNew) {
				s.records.pieces[info.id] = true
			}
		})
	}
	return changed
}

// hasRoomToSplit says so if there is none. The limit then waits, since to give up a whole pack would take the newest events of its shard.
func (s *Store) hasRoomToSplit(bytes uint64) bool {
	l := s.records
	if free, err := s.dir.fs.GetDiskUsage(s.dir.path); !s.space.usage().RanOut && (err != nil || free.AvailBytes >= bytes) {
		return true
	}
	if l.lacksRoomToSplit = true; time.Since(l.warnedOfRoomAt) >= noRoomLogEvery {
		l.warnedOfRoomAt = time.Now()
		s.logger.Error("--max-bytes has no room to split the oldest records from newer ones: free some space, or lower the limit further", "bytes", bytes, "dir", s.dir.path)
	}
	return false
}

// lastEventMs returns the time of a pack's last event, or 0.
func (l *recordLog) lastEventMs(info packInfo) int64 {
	for _, s := range slices.Backward(l.packs.stretchesOf(info)) {
		q := record.Query{Shard: info.shard, Filter: record.Filter{Class: record.Streams}, Backward: true, MaxRecords: 1, MaxBytes: 1}
		if page := l.read(q.In(s)); len(page.Entries) > 0 {
			return page.Entries[0].Record.Fields().Time()
		}
	}
	return 0
}

func (p *packs) next() packID {
	p.work.Lock()
	defer p.work.Unlock()
	return p.nextID
}

// A pieceDater dates one shard's pieces, from the newest back, by how far their events' times lie before lastMs.
// Those times only order the pieces of one date, so a wrong clock can't put them before any other records.
type pieceDater struct {
	written uint64
	lastMs  int64
	// date is the last that was given, and latest the pack's own.
	date, latest uint64
}

func (d *pieceDater) dateOf(piece []record.Entry) uint64 {
	var latestMs int64
	for _, e := range piece {
		if e.Record.Kind() == record.Event {
			latestMs = max(latestMs, e.Record.Fields().Time())
		}
	}
	d.lastMs = cmp.Or(d.lastMs, latestMs)
	d.date = min(d.date-min(d.date, 1), d.latest)
	if latestMs > 0 && latestMs < d.lastMs {
		d.date = min(d.date, d.written-min(uint64(d.lastMs-latestMs)*1000, d.written))
	}
	return d.date
}

// split replaces a pack by about so many, and reports whether it has. A crash leaves some records twice.
func (p *purger) split(info packInfo, count int, dater *pieceDater) bool {
	packs := p.records.packs
	packs.cutting.Lock()
	defer packs.cutting.Unlock()
	p.pace.resume()
	info, listed := packs.info(info.packFile)
	if !listed || info.damaged {
		return false
	}
	thinner := record.Thinner{Removal: packs.removalOf(info.shard)}
	stretches, ok := p.readThinned(info, &thinner)
	if !ok {
		return false
	}
	pieces, end := wholeWritesIn(thinner.Finish(), count), info.end.offset
	for i, piece := range slices.Backward(pieces) {
		if p.written = dater.dateOf(piece); len(pieces) == 1 && p.written == info.written {
			return false
		}
		offsets := record.Range{From: info.first.offset, To: end}
		if i > 0 {
			offsets.From = pieces[i-1][len(pieces[i-1])-1].Offset + 1
		}
		p.stretches, p.entries, end = nil, piece, offsets.From
		for _, s := range stretches {
			if r := s.Range.Within(offsets); r.From < r.To {
				p.stretches = append(p.stretches, record.Stretch{Epoch: s.Epoch, Range: r})
			}
		}
		if !packs.tolerate(p.store(info.shard, thinner.Removal)) {
			return false
		}
	}
	if len(pieces) > 0 {
		packs.retire([]packInfo{info})
	}
	return len(pieces) > 0
}

// wholeWritesIn divides entries into at most count pieces of about the same size.
func wholeWritesIn(entries []record.Entry, count int) (pieces [][]record.Entry) {
	share, from, bytes := weightOf(entries)/int64(count)+1, 0, int64(0)
	for i, e := range entries {
		bytes += weightOf(entries[i : i+1])
		if i == len(entries)-1 || bytes >= share && e.Record.Kind() != record.Removed && !e.Record.More() {
			pieces, from, bytes = append(pieces, entries[from:i+1:i+1]), i+1, 0
		}
	}
	return pieces
}
