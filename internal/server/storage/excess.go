package storage

import (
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
	for _, f := range files {
		l.catalog.inspect(f, func(c *contents) { size += uint64(c.size) })
	}
	if limit == 0 || size <= limit {
		return size, nil
	}
	kept := l.keptShards()
	weights, history := l.catalog.weights(kept), uint64(0)
	for _, f := range files {
		l.catalog.inspect(f, func(c *contents) { history += uint64(c.history(weights)) })
	}
	if history <= limit {
		return size, nil
	}
	t := l.newTrim(kept, weights, history, limit)
	for reach := firstReach; t.over > 0; reach *= 2 {
		lastTry := reach >= len(files)
		if files = t.giveUp(files, reach); lastTry {
			break
		}
	}
	return size, t.excess
}

// A trim is a choice of files to give up, while it is being made.
type trim struct {
	catalog *catalog
	kept    keptShards
	weights []float64
	// excess is the floors that the chosen files need. floors also has those that Drop was given.
	excess, floors map[record.ShardID]disk.Floor
	// over is the history in the files that have yet to be chosen.
	over int64
	// spare is how many more bytes of history may be lost.
	spare float64
}

func (l *recordLog) newTrim(kept keptShards, weights []float64, size, limit uint64) *trim {
	t := &trim{
		catalog: &l.catalog, kept: kept, weights: weights, over: int64(size - limit), spare: float64(size) - leastKept*float64(limit),
		excess: make(map[record.ShardID]disk.Floor), floors: make(map[record.ShardID]disk.Floor),
	}
	// Records below the floors may still take room, but they are no longer history.
	if dropped := l.floors.Load(); dropped != nil {
		for shard, floor := range *dropped {
			if !kept.has(record.ShardID(shard)) {
				continue
			}
			t.floors[record.ShardID(shard)] = floor
			l.catalog.between(record.ShardID(shard), disk.Floor{}, floor, func(_ *file, bytes float64) bool {
				t.spare -= bytes
				return true
			})
		}
	}
	return t
}

// giveUp chooses, in order, files that cost records from at most reach files, until the
// log fits. It returns the files that are left.
func (t *trim) giveUp(files []*file, reach int) (left []*file) {
	for i, f := range files {
		if t.over <= 0 {
			return append(left, files[i:]...)
		}
		size, needs := t.needs(f)
		cost, affordable := t.cost(needs, reach, max(t.spare, 0))
		if !affordable {
			left = append(left, f)
			continue
		}
		t.over, t.spare = t.over-size, t.spare-cost
		for shard, floor := range needs {
			t.excess[shard] = t.excess[shard].Raise(floor.Epoch, floor.Offset)
			t.floors[shard] = t.floors[shard].Raise(floor.Epoch, floor.Offset)
		}
	}
	return left
}

// needs returns the history in a file, and the floors that would let that go.
func (t *trim) needs(f *file) (size int64, floors map[record.ShardID]disk.Floor) {
	floors = make(map[record.ShardID]disk.Floor)
	t.catalog.inspect(f, func(c *contents) { size = c.history(t.weights) })
	for shard, e := range t.catalog.spansOf(f) {
		if t.kept.has(shard) {
			floors[shard] = floors[shard].Raise(e.epoch, e.end())
		}
	}
	return size, floors
}

// cost returns how much more history the floors would take, if that is at most budget
// and lies in at most reach files.
func (t *trim) cost(floors map[record.ShardID]disk.Floor, reach int, budget float64) (cost float64, affordable bool) {
	reached := make(map[*file]bool)
	count := func(f *file, bytes float64) bool {
		cost += bytes
		reached[f] = true
		return cost <= budget && len(reached) <= reach
	}
	for shard, floor := range floors {
		from := t.floors[shard]
		to := from.Raise(floor.Epoch, floor.Offset)
		if to != from && !t.catalog.between(shard, from, to, count) {
			return 0, false
		}
	}
	return cost, true
}
