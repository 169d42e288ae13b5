package archive

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// maxListedExtents bounds one page's work in a volume, when most of the streams that it passes have no events left.
const maxListedExtents = 1 << 16

// eachTable may call read twice for a volume, if the first call meets damage.
func (a *Archive) eachTable(of history.ArchivedShard, q disk.StreamQuery, read func(pack.Directory) error) error {
	for _, v := range of.Volumes {
		if span := v.Index.Range.Within(q.Range); span.From < span.To {
			if err := a.useIndex(of, v, func(x *index) error { return read(pack.Directory{x.table}) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// Streams implements history.Archive.
func (a *Archive) Streams(of history.ArchivedShard, q disk.StreamQuery) (pages []*peer.StreamNames, _ error) {
	err := a.eachTable(of, q, func(table pack.Directory) error {
		page, last, seen := new(peer.StreamNames), "", 0
		err := table.Streams(q.Prefix, q.After, q.Range.From, func(stream []byte, x pack.Extent) bool {
			if seen++; string(stream) != last {
				if len(page.Names) == q.Limit || seen > maxListedExtents {
					page.Through = last
					return false
				}
				last = string(stream)
			}
			listed := len(page.Names) > 0 && page.Names[len(page.Names)-1] == last
			if !listed && x.From < q.Range.To && x.To > q.Removal.StartOf(stream) {
				page.Names = append(page.Names, last)
			}
			return true
		})
		if err == nil {
			pages = append(pages, page)
		}
		return err
	})
	return pages, err
}

// Sizes implements history.Archive. An index has only the sum of a stream's events in each pack, and they may differ widely
// in size. So it reads those that a stream's own trim has left. A floor divides all streams at once, which are too many to read.
func (a *Archive) Sizes(of history.ArchivedShard, q disk.StreamQuery) ([]uint64, error) {
	sizes := make([]uint64, q.Limit)
	var trimmed []record.Query
	err := a.eachTable(of, q, func(table pack.Directory) error {
		sums := slices.Clone(sizes)
		var toRead []record.Query
		err := table.Streams(q.Prefix, "", q.Range.From, func(stream []byte, x pack.Extent) bool {
			start := q.Removal.StartOf(stream)
			left := x.Range.Within(q.Range).Within(record.Range{From: start, To: x.To})
			switch {
			case left.From >= left.To || !q.Counts(stream):
			case x.From < start && q.Removal.Floors.Of(stream) < start:
				toRead = append(toRead, record.Query{Shard: q.Shard, Range: left, Filter: record.Filter{Class: record.Stream, Name: string(stream)}})
			case q.RoundUp:
				q.Spread(sums, stream, left, x.Bytes)
			default:
				q.Spread(sums, stream, x.Range, x.Bytes)
			}
			return true
		})
		if err == nil {
			copy(sizes, sums)
			trimmed = append(trimmed, toRead...)
		}
		return err
	})
	for i := 0; err == nil && i < len(trimmed); i++ {
		err = a.addExactSizes(of, q, trimmed[i], sizes)
	}
	return sizes, err
}

// addExactSizes adds the events that read finds to an answer to q.
func (a *Archive) addExactSizes(of history.ArchivedShard, q disk.StreamQuery, read record.Query, sizes []uint64) error {
	read.MaxRecords, read.MaxBytes = history.PageBytes, history.PageBytes
	for read.Range.From < read.Range.To {
		page, err := a.Read(of, read)
		if err != nil {
			return err
		}
		for _, e := range page.Entries {
			if e.Record.Kind() == record.Event {
				q.SpreadFrom(sizes, 0, record.Range{From: e.Offset, To: e.Offset + 1}, uint64(len(e.Record)))
			}
		}
		read = read.Rest(page.Next)
	}
	return nil
}
