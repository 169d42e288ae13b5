package archive

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/peer"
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

// Sizes implements history.Archive.
func (a *Archive) Sizes(of history.ArchivedShard, q disk.StreamQuery) ([]uint64, error) {
	sizes := make([]uint64, q.Limit)
	return sizes, a.eachTable(of, q, func(table pack.Directory) error {
		sums := slices.Clone(sizes)
		err := table.Streams(q.Prefix, "", q.Range.From, func(stream []byte, x pack.Extent) bool {
			q.Spread(sums, stream, x.Range, x.Bytes)
			return true
		})
		if err == nil {
			copy(sizes, sums)
		}
		return err
	})
}
