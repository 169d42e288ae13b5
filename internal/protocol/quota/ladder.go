package quota

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A namespace that trims should lose its oldest events, in whichever shards those are. So the
// writers say how many of its bytes are newer than each of the same ages, the leader finds the
// age at which the sum reaches the quota, and each writer trims what is older. The ages only
// decide the order. However wrong they are, the bytes that stay are the quota's, since the
// ladders count committed events exactly, and every rounding is towards keeping.

// rungs is how many ages there are. Each is a fifth more than the last, which reaches 30 years.
const rungs = 128

func ageOfRung(rung int) time.Duration {
	return time.Duration(float64(timing.Sweep) * (math.Pow(1.2, float64(rung)) - 1))
}

// A ladder has the bytes that are newer than each rung. It begins at 0, and ends at all of them.
type ladder []uint64

func (l ladder) rung(i int) uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[min(i, len(l)-1)]
}

// add may modify l.
func (l ladder) add(other ladder) ladder {
	for len(l) < len(other) {
		l = append(l, l.rung(len(l)))
	}
	for i := range l {
		l[i] += other.rung(i)
	}
	return l
}

// at returns the bytes up to a place, which may lie between two rungs.
func (l ladder) at(place float64) uint64 {
	rung, part := math.Modf(min(place, rungs))
	below, above := l.rung(int(rung)), l.rung(int(rung)+1)
	return below + uint64(math.Ceil(part*float64(above-below)))
}

// placeOf is the inverse of at, or 0 if the ladder has no more than so many bytes.
func (l ladder) placeOf(bytes uint64) float64 {
	above := slices.IndexFunc(l, func(newer uint64) bool { return newer > bytes })
	if above < 1 {
		return 0
	}
	return float64(above-1) + float64(bytes-l[above-1])/float64(l[above]-l[above-1])
}

// A part is one entry of the map's table, in one shard.
type part struct {
	shard record.ShardID
	entry int
}

// A shardLadder is that of one part. Each rung is at one of its cuts, of which those that have been given up are dropped.
type shardLadder struct {
	ladder
	part
	cuts []history.Cut
}

// countLadders gives a namespace's survey the ladder of each shard that this node writes.
func (m *Meter) countLadders(a *Account, now time.Duration, sm *shardmap.Map, shards []Shard) {
	v := &a.survey
	if v.round == 0 {
		v.ladders, v.sum, v.counted = nil, nil, map[part]bool{}
	} else if v.complete {
		return
	}
	// A writer whose map is behind, or a shard that commits nothing, must not hold up the round for good.
	givingUp := now-v.since >= timing.UseReportTimeout
	if !a.beginCount(sm, shards) {
		v.complete = givingUp
		return
	}
	v.sum, v.complete = slices.Clone(v.sum), true // The last report has the old sum.
	mapAge := sm.Age - sm.AgeStep()               // A mark may have been left just before a step.
	for id, s := range shards {
		for _, entry := range a.entries {
			p := part{record.ShardID(id), entry}
			if !s.Serving() || v.counted[p] {
				continue
			}
			if s.Applied() < v.removalsEnd[id] {
				v.complete = v.complete && givingUp
				continue
			}
			within := record.Range{From: max(sm.Shards[id].GivenUpIn(entry), a.decided[p]), To: history.Unbounded}
			if v.below != nil {
				within.To = v.below[id]
			}
			count := s.CountExactly(sm.Table[entry].Prefix, within)
			if count.At < v.since {
				v.complete = v.complete && count.Failing
				continue
			}
			cuts := count.Cuts
			if v.counted[p] = true; len(cuts) < 2 {
				continue
			}
			l := shardLadder{ladder{0}, p, cuts}
			for i := len(cuts) - 1; i > 0; l.ladder = append(l.ladder, cuts[i].Bytes) {
				age := ageOfRung(len(l.ladder))
				older := m.timeline.reached(l.shard, now, age)
				if older == 0 { // This process didn't have the shard then. The wall clock may be wrong, but the marks are an hour apart.
					older = stampedBy(cuts[:i+1], s.TimeOfDay().Add(-age))
				}
				older = max(older, markedBy(sm.Shards[id].Marks, mapAge-age))
				for i > 0 && (cuts[i].Offset > older || len(l.ladder) == rungs) {
					i--
				}
			}
			v.ladders, v.sum = append(v.ladders, l), v.sum.add(l.ladder)
		}
	}
}

// decideTrims chooses floors that leave this writer's shards, together, at least what their ladders have up to a place.
// What one keeps beyond its share the next may give up, but only of the same rung, so that rounding doesn't add up.
func (a *Account) decideTrims(keep float64, shards []Shard) {
	var spare, excess int64 // An earlier answer of this round may have had some give up more than their share.
	for _, l := range a.survey.ladders {
		excess += int64(l.cuts[0].Bytes) - int64(l.at(keep))
	}
	for n, l := range a.survey.ladders {
		if !shards[l.shard].Serving() {
			continue
		}
		has, share := int64(l.cuts[0].Bytes), int64(l.at(keep))
		least := uint64(min(has, max(share-spare, has-excess, int64(l.at(math.Floor(keep))))))
		i := sort.Search(len(l.cuts), func(i int) bool { return l.cuts[i].Bytes < least }) - 1
		kept := int64(l.cuts[i].Bytes)
		if spare, excess = spare+kept-share, excess-(has-kept); i > 0 {
			a.survey.ladders[n].cuts = l.cuts[i:]
			a.decided[l.part] = max(a.decided[l.part], l.cuts[i].Offset)
		}
	}
}

// appendTrims adds those that have been decided, and that the map has yet to take.
func (a *Account) appendTrims(trims []shardmap.QuotaTrim, sm *shardmap.Map) []shardmap.QuotaTrim {
	if len(a.decided) > 0 && a.countedIn != sm.Generation(a.Prefix) {
		clear(a.decided)
	}
	maps.DeleteFunc(a.decided, func(p part, floor record.Offset) bool { return floor <= sm.Shards[p.shard].GivenUpIn(p.entry) })
	inOrder := func(p, q part) int { return cmp.Or(cmp.Compare(p.shard, q.shard), cmp.Compare(p.entry, q.entry)) }
	for _, p := range slices.SortedFunc(maps.Keys(a.decided), inOrder) {
		trims = append(trims, shardmap.QuotaTrim{Revision: sm.TableRevision, Shard: p.shard, Entry: sm.Table[p.entry].Prefix, Below: a.decided[p], Generation: a.countedIn})
	}
	return trims
}

// moments bounds a timeline, which then reaches back about two hours.
const moments = 64

// A timeline says how far each shard had been applied at past moments, oldest first. They
// are further apart the older they are. The map's marks are too coarse for a small quota.
type timeline []moment

type moment struct {
	at      time.Duration
	applied []record.Offset
}

func (t *timeline) note(now time.Duration, shards []Shard) {
	all := *t
	if all == nil {
		for range moments {
			all = append(all, moment{applied: make([]record.Offset, len(shards))})
		}
	}
	// It reuses the newest moment whose neighbours are close for their age, or else the oldest.
	spare := len(all) - 2
	for spare > 0 && all[spare+1].at-all[spare-1].at > (now-all[spare].at)/4 {
		spare--
	}
	applied := all[spare].applied
	for id, s := range shards {
		applied[id] = s.Applied()
	}
	*t = append(slices.Delete(all, spare, spare+1), moment{now, applied})
}

// reached returns an offset that a shard had come to so long ago.
func (t timeline) reached(shard record.ShardID, now, ago time.Duration) record.Offset {
	if i := sort.Search(len(t), func(i int) bool { return now-t[i].at < ago }); i > 0 {
		return t[i-1].applied[shard]
	}
	return 0
}

// markedBy returns one that it had come to by an age of the map.
func markedBy(marks []shardmap.Mark, age time.Duration) record.Offset {
	if i := sort.Search(len(marks), func(i int) bool { return marks[i].Age > age }); i > 0 {
		return marks[i-1].Offset
	}
	return 0
}

// stampedBy returns one that it had come to by a time of day, if its events' times are right.
func stampedBy(cuts []history.Cut, at time.Time) record.Offset {
	unixMs := at.UnixMilli()
	for _, c := range slices.Backward(cuts) {
		if c.UnixMs != 0 && c.UnixMs <= unixMs {
			return c.Offset
		}
	}
	return 0
}
