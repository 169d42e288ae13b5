package storage

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// A shard's streams are in its directory, in the packs that the directory has yet to take in, and in the log.
// The log's index has only hashes of names, so its records are read, and the names are kept for the next page of a listing.

// maxListedExtents bounds one page's work, when most of the streams that it passes have no events left.
const maxListedExtents = 1 << 18

var errUnlisted = errors.New("some records moved or were lost while their streams were being listed")

// A namedExtent is where a stream's records are in a span of the log, or in a pack.
type namedExtent struct {
	stream string
	pack.Extent
}

// Streams implements disk.History.
func (s *Store) Streams(q disk.StreamQuery, done func(names []string, through string, ok bool)) {
	s.listers.submit(func() {
		var names []string
		var last []byte
		through, seen := "", 0
		err := s.visitStreams(q, &throttle{env: s.env, share: mostPackShare}, func(stream []byte, x pack.Extent) bool {
			if seen++; string(stream) != string(last) && (len(names) == q.Limit || seen > maxListedExtents) {
				through = string(last)
				return false
			}
			last = append(last[:0], stream...)
			listed := len(names) > 0 && names[len(names)-1] == string(stream)
			if !listed && x.From < q.Range.To && x.To > max(q.Range.From, q.Removal.StartOf(stream)) {
				names = append(names, string(stream))
			}
			return true
		})
		s.deliver(func() { done(names, through, err == nil) })
	})
}

// Sizes implements disk.History.
func (s *Store) Sizes(q disk.StreamQuery, done func(bytes []uint64)) {
	s.measurers.submit(func() {
		if sizes := s.records.roughSizes(q); sizes != nil {
			s.deliver(func() { done(sizes) })
			return
		}
		sizes, pace := make([]uint64, q.Limit), &throttle{env: s.env, share: purgeShare}
		var stream []byte
		var whole []pack.Extent
		var cut []namedExtent
		holes := s.records.filledHoles(q.Shard)
		count := func() {
			counted, start := record.Offset(0), q.Removal.StartOf(stream)
			for _, x := range whole {
				switch from := max(x.From, counted); {
				case from >= x.To || !q.Counts(stream):
				case x.From < from || x.From < start && start < x.To || q.MayHaveUncommitted(x.Range) || spansAny(x.Range, holes):
					cut = append(cut, namedExtent{string(stream), pack.Extent{Range: record.Range{From: max(from, start), To: x.To}}})
				default:
					q.Spread(sizes, stream, x.Range, uint64(x.Bytes))
				}
				counted = x.To
			}
		}
		// Extents of one stream overlap where a pack was written again, or is held twice. They come in order of their ends.
		err := s.visitStreams(q, pace, func(name []byte, x pack.Extent) bool {
			if string(name) != string(stream) {
				count()
				stream, whole = append(stream[:0], name...), whole[:0]
			}
			for len(whole) > 0 && whole[len(whole)-1].From >= x.From {
				whole = whole[:len(whole)-1]
			}
			whole = append(whole, x)
			return pace.rest() == nil
		})
		count()
		if err == nil {
			err = s.records.addExactSizes(q, cut, sizes, pace)
		}
		if cmp.Or(err, pace.rest()) != nil {
			sizes = nil
		}
		s.deliver(func() { done(sizes) })
	})
}

// filledHoles returns the gaps between a pack's stretches in which the disk has records elsewhere. An extent that spans
// one hides those records' own extents. Packs of release 0.4.0 may have such gaps, and so may damaged ones.
func (l *recordLog) filledHoles(shard record.ShardID) (holes []record.Range) {
	for info := range l.packs.of(shard) {
		stretches := l.packs.stretchesOf(info)
		for i := 1; i < len(stretches); i++ {
			if before, after := endOf(stretches[i-1]), startOf(stretches[i]); !after.follows(before) {
				holes = append(holes, record.Range{From: before.offset, To: after.offset})
			}
		}
	}
	if len(holes) == 0 {
		return nil
	}
	held := l.allHeld(shard)
	return slices.DeleteFunc(holes, func(hole record.Range) bool {
		return !slices.ContainsFunc(held, func(s record.Stretch) bool { return s.Range.From < hole.To && hole.From < s.Range.To })
	})
}

func spansAny(r record.Range, holes []record.Range) bool {
	return slices.ContainsFunc(holes, func(hole record.Range) bool { return r.From < hole.From && hole.To < r.To })
}

// allHeld returns the stretches of a shard that are in the log or in packs.
func (l *recordLog) allHeld(shard record.ShardID) []record.Stretch {
	held := l.catalog.heldFrom(shard, 0) // First, since records move from the log to packs.
	l.packs.inspect(shard, func(s *shardPacks) { held = slices.Concat(held, s.stretches.heldFrom(0)) })
	return held
}

// addExactSizes reads parts of extents. An estimate could count nearly all of the other parts' bytes.
func (l *recordLog) addExactSizes(q disk.StreamQuery, extents []namedExtent, sizes []uint64, pace *throttle) error {
	held := l.allHeld(q.Shard)
	for _, x := range extents {
		read := map[record.Epoch]record.Ranges{}
		for _, stretch := range held {
			part := stretch.Range.Within(x.Range)
			if part.From >= part.To {
				continue
			}
			for _, unread := range read[stretch.Epoch].Gaps(part) {
				if err := l.addSizesOf(q, x.stream, record.Stretch{Epoch: stretch.Epoch, Range: unread}, sizes, pace); err != nil {
					return err
				}
			}
			read[stretch.Epoch] = read[stretch.Epoch].Add(part)
		}
	}
	return nil
}

func (l *recordLog) addSizesOf(q disk.StreamQuery, stream string, in record.Stretch, sizes []uint64, pace *throttle) error {
	read := record.Query{Shard: q.Shard, Filter: record.Filter{Class: record.Stream, Name: stream}, MaxRecords: gatherPageBytes / entryOverhead, MaxBytes: gatherPageBytes}.In(in)
	for read.Range.From < read.Range.To {
		page := l.read(read)
		if page.Next == read.Start() || pace.rest() != nil {
			return errUnlisted
		}
		for _, e := range page.Entries {
			if e.Record.Kind() == record.Event && !q.IsUncommitted(e) {
				q.SpreadFrom(sizes, 0, record.Range{From: e.Offset, To: e.Offset + 1}, uint64(len(e.Record)))
			}
		}
		read = read.Rest(page.Next)
	}
	return nil
}

// roughSizes is Sizes from the lists of packs and spans alone. It returns nil unless q allows that, and has many records.
func (l *recordLog) roughSizes(q disk.StreamQuery) []uint64 {
	const manyRecords = 1 << 12
	if !q.Rough || q.Range.To-q.Range.From < manyRecords {
		return nil
	}
	sizes := make([]uint64, q.Limit)
	for info := range l.packs.of(q.Shard) {
		q.SpreadFrom(sizes, 0, record.Range{From: info.first.offset, To: info.end.offset}, uint64(info.recordBytes))
	}
	for _, unpacked := range l.unpacked(q.Shard) {
		spans, ranges := l.spansFrom(record.Query{Shard: q.Shard}.In(unpacked), math.MaxInt)
		for i, s := range spans {
			q.SpreadFrom(sizes, ranges[i].From, s.Range, uint64(s.Bytes))
		}
	}
	return sizes
}

// unpacked returns a shard's records that are only in the log.
func (l *recordLog) unpacked(shard record.ShardID) []record.Stretch {
	return l.packs.lacking(shard, l.catalog.heldFrom(shard, 0))
}

// lacking returns the parts of some stretches that no pack holds.
func (p *packs) lacking(shard record.ShardID, stretches []record.Stretch) (lacking []record.Stretch) {
	for _, s := range stretches {
		for _, r := range p.held(shard, s.Epoch).Gaps(s.Range) {
			lacking = append(lacking, record.Stretch{Epoch: s.Epoch, Range: r})
		}
	}
	return lacking
}

// visitStreams is pack.Directory's Streams for all that the disk holds of a shard.
func (s *Store) visitStreams(q disk.StreamQuery, pace *throttle, visit func(stream []byte, x pack.Extent) bool) error {
	// Records move from the log to packs, and packs' names to the directory, so in this order none is missed on its way.
	recent, err := s.extentsInLog(q, pace)
	if err != nil {
		return err
	}
	packs := s.records.packs
	var tables []*table
	var unindexed []packInfo
	packs.inspect(q.Shard, func(s *shardPacks) { tables, unindexed = s.tables, slices.Clone(s.unindexed()) })
	var fresh pack.Directory
	for _, info := range slices.DeleteFunc(unindexed, func(info packInfo) bool { return info.empty }) {
		t, _, err := packs.tableOf(info, new(fileReader))
		if fresh = append(fresh, t); err != nil {
			return err // The indexer deals with any damage.
		}
	}
	more := true
	visitRecent := func(isBefore func(namedExtent) bool) bool {
		for ; more && len(recent) > 0 && isBefore(recent[0]); recent = recent[1:] {
			more = visit([]byte(recent[0].stream), recent[0].Extent)
		}
		return more
	}
	directory, err := packs.openTables(tables)
	if err == nil {
		err = append(directory, fresh...).Streams(q.Prefix, q.After, q.Range.From, func(stream []byte, x pack.Extent) bool {
			isBefore := func(r namedExtent) bool {
				return r.stream < string(stream) || r.stream == string(stream) && r.To < x.To
			}
			more = visitRecent(isBefore) && visit(stream, x)
			return more
		})
	}
	if err != nil {
		packs.suspectTables(q.Shard, tables)
		return err
	}
	visitRecent(func(namedExtent) bool { return true })
	return nil
}

// extentsInLog returns those that q asks for among the records that no pack has, in the directory's order.
func (s *Store) extentsInLog(q disk.StreamQuery, pace *throttle) (extents []namedExtent, err error) {
	l := s.records
	for _, unpacked := range l.unpacked(q.Shard) {
		_, spans := l.spansFrom(record.Query{Shard: q.Shard}.In(unpacked), math.MaxInt)
		if len(spans) == 0 || spans[len(spans)-1].To != unpacked.Range.To {
			return nil, errUnlisted
		}
		for _, r := range slices.DeleteFunc(spans, func(r record.Range) bool { return r.To <= q.Range.From || r.From >= q.Range.To }) {
			all, err := s.logStreams.of(l, logSpan{q.Shard, record.Stretch{Epoch: unpacked.Epoch, Range: r}}, pace)
			if err != nil {
				return nil, err
			}
			for stream, x := range all {
				if stream > q.After && strings.HasPrefix(stream, q.Prefix) {
					extents = append(extents, namedExtent{stream, *x})
				}
			}
		}
	}
	slices.SortFunc(extents, func(a, b namedExtent) int { return cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(a.To, b.To)) })
	return extents, nil
}

type logSpan struct {
	shard record.ShardID
	record.Stretch
}

// logStreams has the streams of the spans that have lately been listed. Those in idle go at the next call of cool.
type logStreams struct {
	mu         sync.Mutex
	used, idle map[logSpan]map[string]*pack.Extent
}

func (c *logStreams) cool() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.used, c.idle = nil, c.used
}

// of returns the extent of each stream in a span. The caller must not modify them.
func (c *logStreams) of(l *recordLog, span logSpan, pace *throttle) (extents map[string]*pack.Extent, err error) {
	c.mu.Lock()
	if extents = c.used[span]; extents == nil {
		extents = c.idle[span]
	}
	c.mu.Unlock()
	if extents == nil {
		if extents, err = l.readExtents(span, pace); err != nil {
			return nil, err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.used == nil {
		c.used = make(map[logSpan]map[string]*pack.Extent)
	}
	c.used[span] = extents
	return extents, nil
}

func (l *recordLog) readExtents(span logSpan, pace *throttle) (map[string]*pack.Extent, error) {
	extents, arena := make(map[string]*pack.Extent), new(logfile.Arena)
	q := record.Query{Shard: span.shard, MaxRecords: gatherPageBytes / entryOverhead, MaxBytes: gatherPageBytes}.In(span.Stretch)
	for ; q.Range.From < q.Range.To; arena.Reset() {
		page := l.readFor(q, search{arena: arena})
		if page.Next == q.Start() || pace.rest() != nil {
			return nil, errUnlisted
		}
		for _, e := range page.Entries {
			if e.Record.Kind() != record.Event {
				continue
			}
			x := extents[string(e.Record.Name())]
			if x == nil {
				x = &pack.Extent{Range: record.Range{From: e.Offset}}
				extents[string(e.Record.Name())] = x
			}
			x.To, x.Records, x.Bytes = e.Offset+1, x.Records+1, x.Bytes+uint64(len(e.Record))
		}
		q = q.Rest(page.Next)
	}
	return extents, nil
}
