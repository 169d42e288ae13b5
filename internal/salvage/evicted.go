package salvage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/archive"
)

// HadArchive reports whether the cluster's disks may have given records up to one. Their saved map may not say that they have.
func (r *Remains) HadArchive() bool { return r.Era() != 0 }

// AddEvicted takes from an archive the committed records that some disks' remains lack. Their map says which packs are of their history.
func (r *Remains) AddEvicted(a *archive.Archive) error {
	for id, info := range r.known.Shards {
		s, of := &r.shards[id], history.ArchivedShard{Cluster: r.known.Cluster, Shard: record.ShardID(id), Eras: r.known.Eras, Archive: info.Archive}
		folder, err := a.Folder(of)
		if err != nil {
			return fmt.Errorf("reading the archive of shard %d: %w", id, err)
		}
		accounted := s.skipped.Union(info.Void())
		for _, p := range s.pieces {
			accounted = accounted.Add(p.Range)
		}
		packs, unknown := folder.PacksOf(of), info.Archive.NextChange
		if info.Archive.Staged != nil {
			unknown++
		}
		for _, gap := range accounted.Gaps(record.Range{From: info.Base(), To: s.unsureFrom}) {
			for _, o := range packs {
				if part := o.Range.Within(gap); part.From < part.To && o.Change >= unknown {
					s.uploadedSince = s.uploadedSince.Add(part)
				}
			}
			for _, p := range piecesOf(a, of, slices.Clone(packs), gap.From) {
				if p.Range = p.Within(gap); p.From < p.To {
					s.pieces = append(s.pieces, p)
				}
			}
		}
		slices.SortFunc(s.pieces, func(a, b piece) int { return cmp.Compare(a.From, b.From) })
	}
	return nil
}
