package history

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// While repair is under way, or waits for room, the writer's disk lacks some of a shard's records, and no one disk
// may have them all. Its streams are then listed and measured by several disks together.

// lackedIn returns, in order, the committed records of a range that this disk lacks, if the node knows their epochs.
func (s *Shard) lackedIn(r record.Range) (gaps []gap, known bool) {
	for segment, span := range s.Backward(r.To - 1) {
		if span.To <= r.From {
			break
		}
		lacking := s.gapsIn(segment.Epoch, span.Within(r))
		slices.Reverse(lacking)
		gaps = append(gaps, lacking...)
	}
	slices.Reverse(gaps)
	return gaps, s.KnowsEpochs()
}

// without returns what is left of some gaps beside the stretches that a disk holds.
func without(gaps []gap, stretches []record.Stretch) (left []gap) {
	held := make(map[record.Epoch]record.Ranges)
	for _, s := range stretches {
		held[s.Epoch] = held[s.Epoch].Add(s.Range)
	}
	for _, g := range gaps {
		for _, r := range held[g.epoch].Gaps(g.Range) {
			left = append(left, gap{g.epoch, r})
		}
	}
	return left
}

// gatherStreams joins the names on one disk after another, until those have all of q's range between them. It gives nil if they never do.
func (s *Shard) gatherStreams(q disk.StreamQuery, done func(*peer.StreamNames)) {
	gaps, known := s.lackedIn(q.Range)
	if !known {
		done(nil)
		return
	}
	var pages []*peer.StreamNames
	var ask func(sources []shardmap.NodeID)
	ask = func(sources []shardmap.NodeID) {
		switch {
		case len(gaps) == 0:
			done(joinNames(pages))
		case len(sources) == 0:
			done(nil)
		default:
			request := s.streamsRequest(q)
			request.Stretches = true
			s.all.askNext(&peerFetch{request: request, sources: sources[:1], done: func(answer peer.Fetched, _ error) {
				if left := without(gaps, answer.Stretches); answer.Streams != nil && !slices.Equal(left, gaps) {
					pages, gaps = append(pages, answer.Streams), left
				}
				ask(sources[1:])
			}})
		}
	}
	s.findHeldStreams(q, s.Info().Floors(), func(found *peer.StreamNames, _ []record.Stretch) {
		if pages = append(pages, found); found == nil {
			done(nil)
		} else {
			ask(s.sources(0, s.segment.Epoch))
		}
	})
}

// findHeldStreams lists whatever the disk has of q's range, and says what that is.
func (s *Shard) findHeldStreams(q disk.StreamQuery, floors record.Floors, done func(*peer.StreamNames, []record.Stretch)) {
	var held []record.Stretch
	var asGaps []gap
	for _, stretch := range s.stretches() {
		if r := stretch.Range.Within(q.Range); r.From < r.To {
			held, asGaps = append(held, record.Stretch{Epoch: stretch.Epoch, Range: r}), append(asGaps, gap{stretch.Epoch, r})
		}
	}
	s.listOnDisk(q, floors, func(found *peer.StreamNames) {
		if len(without(asGaps, s.stretches())) > 0 {
			found = nil // It may have let some go before it had listed them.
		}
		done(found, held)
	})
}

// measureWhole is sizes, but has a peer measure as far as this disk lacks records. If none can, it gives what this disk has.
func (s *Shard) measureWhole(q disk.StreamQuery, done func(parts []peer.SizedPart, ok, whole bool)) {
	own := func(q disk.StreamQuery, older []peer.SizedPart, whole bool) {
		s.sizes(q, func(parts []peer.SizedPart, ok bool) { done(append(older, parts...), ok, whole) })
	}
	_, local := s.splitAtEviction(q)
	var gaps []gap
	known := true
	if !s.holds(local.Range) {
		gaps, known = s.lackedIn(local.Range)
	}
	if !known || len(gaps) == 0 || s.all.Map.ClusterVersion() < api.ClusterVersion5 {
		own(q, nil, known && len(gaps) == 0)
		return
	}
	edge := gaps[len(gaps)-1].To
	s.all.askNext(&peerFetch{
		request: peer.Fetch{
			Query: record.Query{Shard: s.ID, Range: record.Range{From: q.Range.From, To: edge}, Filter: record.Filter{Class: record.Streams, Name: q.Prefix}},
			Sizes: &peer.SizesAsk{TableRevision: s.all.Map.TableRevision, TrimsEnd: s.Trims.End(), Rough: q.Rough, RoundUp: q.RoundUp},
		},
		sources: s.sources(0, gaps[len(gaps)-1].epoch),
		done: func(answer peer.Fetched, err error) {
			if err == nil {
				q.Range.From = edge
			}
			own(q, answer.Sizes, err == nil)
		},
	})
}

// measureFor answers only if this disk has all of the range, and the node knows of the same namespaces and trims as the asker.
func (s *Shard) measureFor(from peer.Sender, m peer.Fetch) {
	q := s.sizesQuery(m.Query.Filter.Name, m.Query.Range)
	q.Rough, q.RoundUp = m.Sizes.Rough, m.Sizes.RoundUp
	trimsEnd := s.Trims.End()
	if !s.replica.Progress().IsReplica {
		if q.Removal.Trims, trimsEnd = nil, 0; s.purging.copiedIn == s.all.Map.History() {
			q.Removal.Trims, trimsEnd = s.purging.copied, s.purging.copiedTo
		}
	}
	_, local := s.splitAtEviction(q)
	if m.Sizes.TableRevision != s.all.Map.TableRevision || trimsEnd < m.Sizes.TrimsEnd || !s.holds(local.Range) {
		s.all.Answer(from.Addr, m, peer.Fetched{Page: record.Page{Next: m.Query.Start()}})
		return
	}
	s.sizes(q, func(parts []peer.SizedPart, ok bool) {
		if !ok || !s.holds(local.Range) {
			parts = nil
		}
		s.all.Answer(from.Addr, m, peer.Fetched{Page: record.Page{Next: m.Query.Start()}, Sizes: parts})
	})
}
