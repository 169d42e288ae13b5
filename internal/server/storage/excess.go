package storage

import (
	"cmp"
	"math"
	"slices"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// To give up a file is to give up all earlier records of its shards, in whatever files
// they lie. That may be most of the log: a file can have records from before and after
// a long absence, or a peer can have been wrong about an age. So the files' numbers only
// say which to try first. What a file costs is worked out from offsets, which can't be
// wrong, and one that costs too much waits until the records before its own have gone.
//
// Other nodes move horizons too, so a quiet shard can keep any number of files whose other
// records are trimmed. Those are no reason to trim more: they are rewritten (compact.go).

const (
	// leastKept is the share of the limit that an Excess leaves.
	leastKept = 0.75
	// firstReach is how many files, itself included, a file may cost records from, as long
	// as any such file is left. That keeps a small shard from losing all of its history.
	firstReach = 3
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
func (l *recordLog) measure(limit uint64) (size uint64, excess map[record.ShardID]disk.Floor) {
	files := l.catalog.list()
	if size = l.sizeWith(files); limit == 0 || size <= limit {
		return size, nil
	}
	kept := l.keptShards()
	weights, history := l.catalog.weights(kept, l.packs), l.packs.history(kept)
	units := make([]unit, len(files))
	for i, f := range files {
		l.catalog.inspect(f, func(c *contents) { units[i] = unit{file: f, written: f.number, history: c.history(weights)} })
		history += uint64(units[i].history)
	}
	if history <= limit {
		return size, nil
	}
	t := l.newTrim(kept, history, limit)
	units = append(l.packs.oldest(kept, t.over), units...)
	slices.SortStableFunc(units, func(a, b unit) int { return cmp.Compare(a.written, b.written) })
	for reach := firstReach; t.over > 0; reach *= 2 {
		if reach >= len(units) {
			t.giveUp(units, math.MaxInt)
			break
		}
		units = t.giveUp(units, reach)
	}
	return size, t.excess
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
	// The pack's records end at this floor of this shard.
	shard record.ShardID
	end   disk.Floor

	written uint64
	history int64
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

// oldest returns each kept shard's first packs, up to one with which they have so many bytes. If
// the lock would be held too long for that, a later Excess asks for the rest.
func (p *packs) oldest(kept keptShards, bytes int64) (units []unit) {
	for _, shard := range slices.DeleteFunc(p.shardIDs(), func(shard record.ShardID) bool { return !kept.has(shard) }) {
		p.inspect(shard, func(s *shardPacks) {
			seen, left := make(map[packID]bool), bytes
			for i := 0; i < s.stretches.entries.len() && left > 0 && len(seen) < spansPerHold; i++ {
				info := *s.info(s.stretches.entries.at(i).pack())
				if seen[info.id] {
					continue
				}
				u := unit{shard: shard, end: disk.Floor{Epoch: info.end.epoch, Offset: info.end.offset}, written: info.written}
				for e := range s.entriesOf(info) {
					u.history += int64(float64(e.bytes) * s.weight())
				}
				units, left, seen[info.id] = append(units, u), left-u.history, true
			}
		})
	}
	return units
}

// between is catalog.between for both the log and the packs. It gives visit a *file or a packID.
func (l *recordLog) between(shard record.ShardID, from, to disk.Floor, visit func(in any, bytes float64) bool) bool {
	all := l.catalog.between(shard, from, to, func(f *file, bytes float64) bool { return visit(f, bytes) })
	l.packs.inspect(shard, func(s *shardPacks) {
		weight := s.weight()
		for e := range s.stretches.between(from, to) {
			low, high := max(e.offset, from.Offset), min(e.end(), to.Offset)
			if all = all && (low >= high || visit(e.pack(), weight*float64(e.bytes)*float64(high-low)/float64(e.count))); !all {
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
	spare float64
}

func (l *recordLog) newTrim(kept keptShards, size, limit uint64) *trim {
	t := &trim{
		log: l, kept: kept, over: int64(size - limit), spare: float64(size) - leastKept*float64(limit),
		excess: make(map[record.ShardID]disk.Floor), floors: make(map[record.ShardID]disk.Floor),
	}
	// Records below the floors may still take room, but they are no longer history.
	if dropped := l.floors.Load(); dropped != nil {
		for shard, floor := range *dropped {
			if !kept.has(record.ShardID(shard)) {
				continue
			}
			t.floors[record.ShardID(shard)] = floor
			l.between(record.ShardID(shard), disk.Floor{}, floor, func(_ any, bytes float64) bool {
				t.spare -= bytes
				return true
			})
		}
	}
	return t
}

// giveUp chooses, in order, files that cost records from at most reach files, until the
// log fits. It returns the files that are left.
func (t *trim) giveUp(units []unit, reach int) (left []unit) {
	for i, u := range units {
		if t.over <= 0 {
			return append(left, units[i:]...)
		}
		needs := t.needs(u)
		cost, affordable := t.cost(needs, reach, max(t.spare, 0))
		if !affordable {
			left = append(left, u)
			continue
		}
		t.over, t.spare = t.over-u.history, t.spare-cost
		for shard, floor := range needs {
			t.excess[shard] = t.excess[shard].Raise(floor.Epoch, floor.Offset)
			t.floors[shard] = t.floors[shard].Raise(floor.Epoch, floor.Offset)
		}
	}
	return left
}

// needs returns the floors that would let a unit's history go.
func (t *trim) needs(u unit) map[record.ShardID]disk.Floor {
	if u.file == nil {
		return map[record.ShardID]disk.Floor{u.shard: u.end}
	}
	floors := make(map[record.ShardID]disk.Floor)
	for shard, e := range t.log.catalog.spansOf(u.file) {
		if t.kept.has(shard) {
			floors[shard] = floors[shard].Raise(e.epoch, e.end())
		}
	}
	return floors
}

// cost returns how much more history the floors would take, if that is at most budget
// and lies in at most reach files.
func (t *trim) cost(floors map[record.ShardID]disk.Floor, reach int, budget float64) (cost float64, affordable bool) {
	reached := make(map[any]bool)
	count := func(f any, bytes float64) bool {
		cost += bytes
		reached[f] = true
		return cost <= budget && len(reached) <= reach
	}
	for shard, floor := range floors {
		from := t.floors[shard]
		to := from.Raise(floor.Epoch, floor.Offset)
		if to != from && !t.log.between(shard, from, to, count) {
			return 0, false
		}
	}
	return cost, true
}
