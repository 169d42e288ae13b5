package storage

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// The limit gives up files and packs strictly in order of their dates, all of one date together. It doesn't
// pass over one that costs too much, since a later one would take newer records. That waits to be split (split.go).
//
// To give up a file is to give up all earlier records of its shards, in whatever files
// they lie. Those may have later dates: a file can have records from before and after
// a long absence, or a peer can have been wrong about an age. Such a file waits for their turn.
// What it then costs is worked out from offsets, which can't be wrong.
//
// Other nodes move horizons too, so a quiet shard can keep any number of files whose other
// records are trimmed. Those are no reason to trim more: they are rewritten (compact.go).

const (
	// leastKept is the share of the limit that an Excess leaves.
	leastKept = 0.75
	// framing is added to that, since small files' indexes count as history, and hold none.
	framing = 1.0 / 32
	// leastSplit is the share of the limit above which what has one date is worth splitting.
	leastSplit = 1.0 / 8
)

// keptShards is what Keep was last given, and how often it has been called.
type keptShards struct {
	shards []bool
	calls  int
}

func (k keptShards) has(shard record.ShardID) bool {
	return k.calls == 0 || int(shard) < len(k.shards) && k.shards[shard]
}

func (l *recordLog) keptShards() keptShards {
	if kept := l.kept.Load(); kept != nil {
		return *kept
	}
	return keptShards{}
}

// measure returns the log's size and, if the history in it is over a limit other than 0, the
// floors that would let enough of the files with its oldest records go. All else is left out of
// the count, and of the floors: damaged bytes, second copies, and the records of shards that are not kept.
// It also returns any units that must be split first.
func (l *recordLog) measure(limit uint64) (size uint64, excess map[record.ShardID]disk.Floor, tooLarge []unit) {
	files := l.catalog.list()
	if size = l.sizeWith(files); limit == 0 || size <= limit {
		return size, nil, nil
	}
	kept := l.keptShards()
	weights, history := l.catalog.weights(kept, l.packs), l.packs.history(kept)
	units := make([]unit, len(files))
	for i, f := range files {
		l.catalog.inspect(f, func(c *contents) { units[i] = unit{file: f, written: f.number, history: c.history(weights)} })
		history += uint64(units[i].history)
	}
	if history <= limit {
		return size, nil, nil
	}
	t := l.newTrim(kept, history, limit)
	var packs []unit
	packs, t.listedTo = l.packs.oldest(kept, t.over)
	units = slices.DeleteFunc(append(packs, units...), func(u unit) bool { return u.written > t.listedTo })
	slices.SortStableFunc(units, func(a, b unit) int { return cmp.Compare(a.written, b.written) })
	tooLarge = t.giveUp(units)
	// A pack is dated by its newest record. If the next are large, they may have many that are older than the chosen ones.
	if next := l.packs.firstAbove(kept, t.floors, int64(limit/64)); t.isWorthSplitting(next, func(u unit) bool { return !l.pieces[u.pack.id] }) {
		if !l.lacksRoomToSplit { // Otherwise the chosen ones must make that room.
			t.excess = nil
		}
		return size, t.excess, next
	}
	return size, t.excess, tooLarge
}

// sizeWith returns the size of some log files and of all packs.
func (l *recordLog) sizeWith(files []*file) uint64 {
	size := l.packs.size()
	for _, f := range files {
		size += uint64(l.catalog.sizeOf(f))
	}
	return size
}

// A unit is what can be given up: a log file or, if that is nil, a pack.
type unit struct {
	file *file
	pack packInfo

	// written is its date or, while it waits, that of some records which must go with it.
	written uint64
	history int64
	cost    float64
}

// weight returns how much history a byte of the shard's packs stands for. It is less than
// one if they have records twice, and more for their tables, which go when they do.
func (s *shardPacks) weight() float64 {
	once := float64(s.stretches.distinct) / float64(max(s.stretches.records, 1))
	return once * (1 + min(float64(s.tableBytes())/float64(max(s.size, 1)), 1))
}

// history returns the room that the kept shards' intact records take in packs, each once.
func (p *packs) history(kept keptShards) (bytes uint64) {
	for _, shard := range p.shardIDs() {
		if kept.has(shard) {
			p.inspect(shard, func(s *shardPacks) { bytes += uint64(float64(s.intact) * s.weight()) })
		}
	}
	return bytes
}

// oldest returns each kept shard's first packs, up to one with which they have so many bytes. If the lock
// would be held too long for that, a later Excess asks for the rest. It has left out none from before listedTo.
func (p *packs) oldest(kept keptShards, bytes int64) (units []unit, listedTo uint64) {
	listedTo = math.MaxUint64
	for _, shard := range slices.DeleteFunc(p.shardIDs(), func(shard record.ShardID) bool { return !kept.has(shard) }) {
		p.inspect(shard, func(s *shardPacks) {
			seen, left, latest := make(map[packID]bool), bytes, uint64(0)
			for i := range s.stretches.entries.len() {
				info := *s.info(s.stretches.entries.at(i).pack())
				if seen[info.id] {
					continue
				}
				if (len(seen) >= spansPerHold || left <= 0) && info.written > latest {
					listedTo = min(listedTo, info.written-1)
					return
				}
				u := s.unitOf(info)
				units, left, seen[info.id], latest = append(units, u), left-u.history, true, max(latest, info.written)
			}
		})
	}
	return units, listedTo
}

func (s *shardPacks) unitOf(info packInfo) unit {
	u := unit{pack: info, written: info.written}
	for e := range s.entriesOf(info) {
		u.history += int64(float64(e.bytes) * s.weight())
	}
	return u
}

// firstAbove returns the first packs that the floors leave. Each kept shard's have its share of so many bytes, and all of their dates.
func (p *packs) firstAbove(kept keptShards, floors map[record.ShardID]disk.Floor, bytes int64) (units []unit) {
	shards := slices.DeleteFunc(p.shardIDs(), func(shard record.ShardID) bool { return !kept.has(shard) })
	for _, shard := range shards {
		p.inspect(shard, func(s *shardPacks) {
			floor, left, latest := floors[shard], bytes/int64(len(shards))+1, uint64(0)
			seen := make(map[packID]bool)
			for i := max(s.stretches.from(position{floor.Epoch, floor.Offset})-1, 0); i < s.stretches.entries.len(); i++ {
				info := *s.info(s.stretches.entries.at(i).pack())
				if left <= 0 && info.written > latest {
					return
				}
				if !floor.Above(info.end.epoch, info.end.offset) && !seen[info.id] {
					u := s.unitOf(info)
					seen[info.id], left, latest = true, left-u.history, max(latest, info.written)
					u.written = latest
					units = append(units, u)
				}
			}
		})
	}
	return units
}

// between is catalog.between for both the log and the packs. It gives visit their dates.
func (l *recordLog) between(shard record.ShardID, from, to disk.Floor, visit func(written uint64, bytes float64) bool) bool {
	all := l.catalog.between(shard, from, to, func(f *file, bytes float64) bool { return visit(f.number, bytes) })
	l.packs.inspect(shard, func(s *shardPacks) {
		weight := s.weight()
		for e := range s.stretches.between(from, to) {
			low, high := max(e.offset, from.Offset), min(e.end(), to.Offset)
			if all = all && (low >= high || visit(s.info(e.pack()).written, weight*float64(e.bytes)*float64(high-low)/float64(e.count))); !all {
				return
			}
		}
	})
	return all
}

// A trim is a choice of files to give up, while it is being made.
type trim struct {
	log  *recordLog
	kept keptShards
	// excess is the floors that the chosen files need. floors also has those that Drop was given.
	excess, floors map[record.ShardID]disk.Floor
	// over is the history in the files that have yet to be chosen.
	over int64
	// spare is how many more bytes of history may be lost.
	spare, framing float64
	// large is the size above which what has one date is worth splitting.
	large float64
	// listedTo is the last date whose packs have all been listed.
	listedTo uint64
	// mixedTo is the last date that a unit has had to wait for. Up to it the dates say little, so one that costs too much is passed over.
	mixedTo uint64
}

func (l *recordLog) newTrim(kept keptShards, size, limit uint64) *trim {
	t := &trim{
		log: l, kept: kept, over: int64(size - limit), spare: float64(size) - (leastKept+framing)*float64(limit),
		framing: framing * float64(limit), large: leastSplit * float64(limit),
		excess: make(map[record.ShardID]disk.Floor), floors: make(map[record.ShardID]disk.Floor),
	}
	// Records below the floors may still take room, but they are no longer history.
	if dropped := l.floors.Load(); dropped != nil {
		for shard, floor := range *dropped {
			if !kept.has(record.ShardID(shard)) {
				continue
			}
			t.floors[record.ShardID(shard)] = floor
			l.between(record.ShardID(shard), disk.Floor{}, floor, func(_ uint64, bytes float64) bool {
				t.spare -= bytes
				return true
			})
		}
	}
	return t
}

// giveUp chooses units, which are in order of date, until the log fits or the next cost too much. It returns those if they should be split.
func (t *trim) giveUp(units []unit) (tooLarge []unit) {
	unspent := t.spare
	for len(units) > 0 && t.over > 0 {
		var due []unit
		due, units = t.nextDue(units)
		all := make(map[record.ShardID]disk.Floor)
		for _, u := range due {
			raise(all, t.needs(u))
		}
		if cost, _ := t.cost(all, math.MaxUint64); cost <= t.spareFor(due) && (len(due) == 1 || cost <= t.large || t.isOnePass(due)) {
			t.choose(all, cost, due...)
			continue
		}
		if tooLarge = t.splittable(due); len(tooLarge) > 0 {
			if t.spare < unspent {
				return nil // Splitting takes room, so the older ones go first.
			}
			return tooLarge
		}
		// Those that take least come first in their shards.
		slices.SortStableFunc(due, func(a, b unit) int { return cmp.Compare(a.cost, b.cost) })
		for _, u := range due {
			needs := t.needs(u)
			cost, _ := t.cost(needs, math.MaxUint64)
			switch {
			case t.over > 0 && cost <= max(t.spare, 0):
				t.choose(needs, cost, u)
			case t.over <= 0 || u.written > t.mixedTo:
				return nil
			}
		}
	}
	return nil
}

// spareFor returns how much some units may cost. A large file has little framing, and perhaps no room to be split.
func (t *trim) spareFor(units []unit) float64 {
	if len(units) == 1 && units[0].file != nil && t.log.isSplittable(units[0].file) {
		return max(t.spare+t.framing, 0)
	}
	return max(t.spare, 0)
}

// nextDue takes the units of the first date. It puts back, under a later one, any that would take records of that date.
func (t *trim) nextDue(units []unit) (due, rest []unit) {
	for date := units[0].written; len(units) > 0 && units[0].written == date; {
		u := units[0]
		if u.cost, u.written = t.cost(t.needs(u), date); u.written == date {
			due, units = append(due, u), units[1:]
			continue
		}
		place := sort.Search(len(units), func(i int) bool { return units[i].written > u.written })
		t.mixedTo = max(t.mixedTo, u.written)
		if copy(units, units[1:place]); u.written <= t.listedTo {
			units[place-1] = u
		} else {
			units = units[:place-1]
		}
	}
	return due, units
}

// isOnePass reports whether units were all packed together, so that nothing tells which has the older records.
func (t *trim) isOnePass(units []unit) bool {
	return !slices.ContainsFunc(units, func(u unit) bool { return u.file != nil || u.pack.written != u.written })
}

// splittable returns those of some units that are large, alone or as packs of one date.
func (t *trim) splittable(units []unit) (large []unit) {
	// A piece that has had to wait for an earlier record would only have to wait again.
	packs := t.isWorthSplitting(units, func(u unit) bool { return u.pack.written == u.written || !t.log.pieces[u.pack.id] })
	for _, u := range units {
		if u.file == nil && packs || u.file != nil && t.log.isSplittable(u.file) && !t.log.isActive(u.file) {
			large = append(large, u)
		}
	}
	return large
}

// isWorthSplitting reports whether those of some units' packs that count, and that can be split, are large together.
func (t *trim) isWorthSplitting(units []unit, counts func(unit) bool) bool {
	var bytes int64
	for _, u := range units {
		if u.file == nil && !t.log.unsplit[u.pack.id] && counts(u) {
			bytes += u.history
		}
	}
	return float64(bytes) > t.large
}

func (t *trim) choose(floors map[record.ShardID]disk.Floor, cost float64, units ...unit) {
	for _, u := range units {
		t.over -= u.history
	}
	t.spare -= cost
	raise(t.excess, floors)
	raise(t.floors, floors)
}

func raise(floors, to map[record.ShardID]disk.Floor) {
	for shard, floor := range to {
		floors[shard] = floors[shard].Raise(floor.Epoch, floor.Offset)
	}
}

// needs returns the floors that would let a unit's history go.
func (t *trim) needs(u unit) map[record.ShardID]disk.Floor {
	if u.file == nil {
		return map[record.ShardID]disk.Floor{u.pack.shard: {Epoch: u.pack.end.epoch, Offset: u.pack.end.offset}}
	}
	floors := make(map[record.ShardID]disk.Floor)
	for shard, e := range t.log.catalog.spansOf(u.file) {
		if t.kept.has(shard) {
			floors[shard] = floors[shard].Raise(e.epoch, e.end())
		}
	}
	return floors
}

// cost returns how much more history the floors would take, and the latest date among that, or the given one if that is later.
// It stops counting at the first shard that has a later one.
func (t *trim) cost(floors map[record.ShardID]disk.Floor, date uint64) (cost float64, latest uint64) {
	latest = date
	for _, shard := range slices.Sorted(maps.Keys(floors)) {
		from := t.floors[shard]
		if to := from.Raise(floors[shard].Epoch, floors[shard].Offset); to != from && latest == date {
			t.log.between(shard, from, to, func(written uint64, bytes float64) bool {
				cost, latest = cost+bytes, max(latest, written)
				return true
			})
		}
	}
	return cost, latest
}
