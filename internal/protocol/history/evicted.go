package history

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A disk can list and measure only the streams that it holds. The archive's indexes answer for the evicted records.

// splitAtEviction returns the parts of a query that are for the archive, and for a disk.
func (s *Shard) splitAtEviction(q disk.StreamQuery) (evicted, local disk.StreamQuery) {
	evicted, local = q, q
	edge := min(max(s.Info().Archive.Evicted, q.Range.From), q.Range.To)
	evicted.Range.To, local.Range.From = edge, edge
	return evicted, local
}

// findAllStreams is findStreams for a range that may begin among the evicted records.
func (s *Shard) findAllStreams(q disk.StreamQuery, done func(*peer.StreamNames, error)) {
	evicted, local := s.splitAtEviction(q)
	evicted.Removal = s.Hidden()
	s.findStreams(local, func(found *peer.StreamNames) {
		if found == nil {
			done(nil, ErrUnavailable)
			return
		} else if evicted.Range.From == evicted.Range.To {
			done(found, nil)
			return
		}
		var pages []*peer.StreamNames
		s.askArchive(func(a Archive, of ArchivedShard) (err error) {
			pages, err = a.Streams(of, evicted)
			return err
		}, func(err error) {
			if err != nil {
				done(nil, err)
			} else {
				done(joinNames(append(pages, found)), nil)
			}
		})
	})
}

// joinNames goes only as far as every page does.
func joinNames(pages []*peer.StreamNames) *peer.StreamNames {
	all := new(peer.StreamNames)
	for _, page := range pages {
		if all.Names = append(all.Names, page.Names...); page.Through != "" && (all.Through == "" || page.Through < all.Through) {
			all.Through = page.Through
		}
	}
	all.Names = slices.DeleteFunc(all.Names, func(name string) bool { return all.Through != "" && name > all.Through })
	return all
}

// sizes is disk.History's Sizes for a range that may begin among the evicted records.
func (s *Shard) sizes(q disk.StreamQuery, done func(parts []peer.SizedPart, ok bool)) {
	var parts []peer.SizedPart
	add := func(q disk.StreamQuery, sizes []uint64) {
		for i, bytes := range sizes {
			if from := q.PartStart(i); from < q.Range.To {
				parts = append(parts, peer.SizedPart{From: from, Bytes: bytes})
			}
		}
	}
	evicted, local := s.splitAtEviction(q)
	local.Uncommitted = s.uncommitted(local.Range)
	s.all.Disk.Sizes(local, func(onDisk []uint64) {
		var archived []uint64
		var err error
		finish := func() {
			add(evicted, archived)
			add(local, onDisk)
			done(parts, err == nil)
		}
		switch archive, of := s.all.Archive, s.archived(); {
		case onDisk == nil || s.hasEvictedFrom(local.Range.From) && local.Range.From < local.Range.To:
			done(nil, false) // The disk may have given up some records before it had counted them.
		case evicted.Range.From == evicted.Range.To:
			finish()
		case archive == nil:
			done(nil, false)
		default: // It may take longer than a reader would wait.
			archive.Go(func() { archived, err = archive.Sizes(of, evicted) }, finish)
		}
	})
}

// uncommitted returns the records in a range that the disk holds from beyond their epochs' closed ends, as after its writer crashed.
func (s *Shard) uncommitted(r record.Range) (found []record.Stretch) {
	for _, held := range s.all.Disk.HeldFrom(s.ID, 0) {
		end, known := endOf(s.Info(), s.index, held.Epoch)
		beyond := held.Range.Within(record.Range{From: max(r.From, end), To: r.To})
		if known && end < r.To && beyond.From < beyond.To {
			found = append(found, record.Stretch{Epoch: held.Epoch, Range: beyond})
		}
	}
	return found
}
