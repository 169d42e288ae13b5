package history

import (
	"cmp"
	"math"
	"slices"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A disk that holds all of a shard's retained records says which streams may have events. It knows neither which
// of its records were committed nor what has been trimmed lately, so the last record of each is then read.

// maxListed bounds the streams in one shard's page, whose last records are read at the same time.
const maxListed = 64

// Streams finds the last event of each of the first streams with a prefix whose names come after one. It has left out
// no stream with a retained event up to through, which is empty if there are no more. done may be called before it returns.
func (s *Shard) Streams(prefix, after string, limit int, wanted func() bool, done func(last []record.Entry, through string, err error)) {
	progress, filter := s.replica.Progress(), record.Filter{Class: record.Streams, Name: prefix}
	onDisk := min(progress.Synced, progress.Applied)
	unsynced := record.Query{Shard: s.ID, Epoch: s.segment.Epoch, Range: record.Range{From: onDisk, To: progress.Applied}, Filter: filter, MaxRecords: math.MaxInt, MaxBytes: math.MaxInt}
	recent := s.replica.Recent(unsynced)
	if recent.Next != unsynced.End() {
		done(nil, "", ErrUnavailable)
		return
	}
	q := disk.StreamQuery{Shard: s.ID, Prefix: prefix, After: after, Range: record.Range{From: min(s.Start(filter), onDisk), To: onDisk}, Limit: min(limit, maxListed)}
	startOf := s.starts()
	s.findAllStreams(q, func(found *peer.StreamNames, err error) {
		if err == nil && s.replica.Progress().Applied < progress.Applied {
			err = ErrUnavailable // The node has dropped its state, and knows no trims.
		}
		if err != nil {
			done(nil, "", err)
			return
		}
		names, through := slices.Clone(found.Names), found.Through
		for _, e := range recent.Entries {
			if name := string(e.Record.Name()); name > after && (through == "" || name <= through) {
				names = append(names, name)
			}
		}
		if slices.Sort(names); len(slices.Compact(slices.Clone(names))) > q.Limit {
			names = slices.Compact(names)[:q.Limit]
			through = names[q.Limit-1]
		}
		s.lastEvents(slices.Compact(names), progress.Applied, startOf, wanted, func(last []record.Entry, err error) { done(last, through, err) })
	})
}

// starts returns where each stream begins now, whatever is removed later.
func (s *Shard) starts() func(stream string) record.Offset {
	floors, trimOf := s.Info().Floors(), s.Trims.Frozen()
	return func(stream string) record.Offset { return max(floors.Of([]byte(stream)), trimOf(stream).Before) }
}

// lastEvents reads the last record below an offset of each of some streams, and keeps those that are retained events.
// startOf says where they began when the shard ended there.
func (s *Shard) lastEvents(names []string, to record.Offset, startOf func(string) record.Offset, wanted func() bool, done func([]record.Entry, error)) {
	last, left := make([]record.Entry, len(names)), len(names)+1
	var failure error
	finish := func() {
		if left--; left == 0 {
			done(slices.DeleteFunc(last, func(e record.Entry) bool { return e.Record == nil || e.Record.Kind() != record.Event }), failure)
		}
	}
	for i, name := range names {
		s.lastInEffect(name, to, startOf, wanted, func(e record.Entry, err error) {
			last[i], failure = e, cmp.Or(failure, err)
			finish()
		})
	}
	finish()
}

// lastInEffect is Last for a stream, but looks past deletions that removed nothing, and obeys no trim from beyond to.
// An event before such a deletion gets its offset, since that is the stream's head.
func (s *Shard) lastInEffect(name string, to record.Offset, startOf func(string) record.Offset, wanted func() bool, done func(record.Entry, error)) {
	filter, start := record.Filter{Class: record.Stream, Name: name}, startOf(name)
	s.lastOf(record.Query{Filter: filter, Unpurged: true}, to, wanted, func(e record.Entry, err error) {
		switch applied := s.replica.Progress().Applied; {
		case err != nil:
			done(e, err)
		case e.Record != nil && s.Info().IsVoid(e):
			s.lastInEffect(name, e.Offset, startOf, wanted, func(earlier record.Entry, err error) {
				earlier.Offset = max(earlier.Offset, e.Offset)
				done(earlier, err)
			})
		case e.Record != nil && e.Offset < start:
			done(record.Entry{}, nil)
		case (e.Record == nil || IsRemoved(e)) && s.Start(filter) > start && applied > to:
			s.lastInEffect(name, applied, s.starts(), wanted, func(later record.Entry, err error) {
				if later.Record != nil && later.Record.Kind() == record.Event {
					err = ErrUnavailable // Its last event has gone meanwhile, but it may never have been without one.
				}
				done(record.Entry{}, err)
			})
		default:
			done(e, nil)
		}
	})
}

// findStreams asks this node's disk, or else a peer's, or else several. It gives nil if they can't answer.
func (s *Shard) findStreams(q disk.StreamQuery, done func(*peer.StreamNames)) {
	s.findStreamsHere(q, s.Info().Floors(), func(found *peer.StreamNames) {
		if found != nil {
			done(found)
			return
		}
		s.all.askNext(&peerFetch{request: s.streamsRequest(q), sources: s.sources(0, s.segment.Epoch), done: func(answer peer.Fetched, _ error) {
			if answer.Streams != nil {
				done(answer.Streams)
			} else {
				s.gatherStreams(q, done)
			}
		}})
	})
}

func (s *Shard) streamsRequest(q disk.StreamQuery) peer.Fetch {
	return peer.Fetch{Query: record.Query{Shard: s.ID, Range: q.Range, Filter: record.Filter{Class: record.Streams, Name: q.Prefix}, MaxRecords: q.Limit}, Streams: &q.After}
}

// findStreamsHere gives nil unless the disk has all of q's range.
func (s *Shard) findStreamsHere(q disk.StreamQuery, floors record.Floors, done func(*peer.StreamNames)) {
	if !s.holds(q.Range) {
		done(nil)
		return
	}
	s.listOnDisk(q, floors, func(found *peer.StreamNames) {
		if !s.holds(q.Range) {
			found = nil
		}
		done(found)
	})
}

// listOnDisk leaves out only what the asker's floors, or trims within q's range, have removed. This node may know of later ones.
func (s *Shard) listOnDisk(q disk.StreamQuery, floors record.Floors, done func(*peer.StreamNames)) {
	q.Shard, q.Limit, q.Removal = s.ID, min(max(q.Limit, 1), maxListed), &record.Removal{Floors: floors, Trims: s.Trims.All(), Purged: q.Range.To}
	damage := s.all.Disk.Damage()
	s.all.Disk.Streams(q, func(names []string, through string, ok bool) {
		if ok && s.all.Disk.Damage() == damage {
			done(&peer.StreamNames{Names: names, Through: through})
		} else {
			done(nil)
		}
	})
}

// holds reports whether this node is a home whose disk has all committed records in a range, but for accepted losses.
func (s *Shard) holds(r record.Range) bool {
	known := s.Info().Open().Start
	if p := s.replica.Progress(); p.IsReplica {
		known = max(known, min(p.Synced, p.Commit))
	}
	gaps, more := s.likelyGaps()
	lacking := func(g gap) bool { return g.From < r.To && r.From < g.To }
	return r.From >= r.To || s.IsHome() && !s.hasEvictedFrom(r.From) && r.To <= known && !more && !slices.ContainsFunc(gaps, lacking)
}
