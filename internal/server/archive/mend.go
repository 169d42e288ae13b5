package archive

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// A salvage looks for sound packs with a damaged volume's records. Every pack of this cluster has only committed
// records, whether or not its upload was accepted, so any will do.
type salvage struct {
	*Archive
	of history.ArchivedShard
	// index is the volume's, if that can be read.
	index *index
	// listed has the packs of that index. candidates has those first, and then the spares.
	listed, candidates []shardmap.Object
}

func (a *Archive) newSalvage(of history.ArchivedShard, v shardmap.Volume) (*salvage, error) {
	s := &salvage{Archive: a, of: of}
	if x, err := a.loadIndex(of, v); err == nil {
		s.index = x
		for _, p := range x.packs {
			s.listed = append(s.listed, p.Object)
		}
	} else if !isDamage(err) {
		return nil, err
	}
	f, err := a.Folder(of)
	s.candidates = slices.Concat(s.listed, f.sparesFor(of, v, s.listed))
	return s, err
}

// sparesFor returns the packs that have a volume's records, where they overlap it: the cluster's
// own, the fullest of each range first, and then those that another history has written in place of the listed ones.
func (f Folder) sparesFor(of history.ArchivedShard, v shardmap.Volume, listed []shardmap.Object) []shardmap.Object {
	byRange := map[record.Range]shardmap.Object{}
	for _, o := range listed {
		byRange[o.Range] = o
	}
	var own, others []shardmap.Object
	for _, o := range f.packs {
		replaced := cmp.Or(byRange[o.Range], v.Index)
		switch {
		case !of.Eras.InLine(o.Era):
			if f.tookOver(o.Era, of, replaced) {
				others = append(others, o)
			}
		case o.Change >= of.NextChange:
		case !isForeign(of, o):
			own = append(own, o)
		case o.Change > replaced.Change: // Two histories have the same records only in what was archived before they parted.
			others = append(others, o)
		}
	}
	// A clone of running machines writes under this cluster's names, so a pack that is purged may not be this cluster's.
	// One that lacks less is safe to take, since the next purge removes from it whatever is due.
	lacksMore := func(o shardmap.Object) bool {
		return slices.ContainsFunc(own, func(whole shardmap.Object) bool { return whole.Range == o.Range && whole.Size > o.Size })
	}
	fullest := slices.DeleteFunc(slices.Clone(own), lacksMore)
	rest := slices.DeleteFunc(slices.Clone(own), func(o shardmap.Object) bool { return !lacksMore(o) })
	return slices.Concat(fullest, rest, others)
}

func (s *salvage) packWith(offset record.Offset) (p checkedPack, found bool, err error) {
	for _, o := range s.candidates {
		if has(o.Range, offset) {
			if p, err = s.downloadPack(s.of, o); !isDamage(err) {
				return p, err == nil, err
			}
		}
	}
	return p, false, nil
}

// Mend implements history.Archive.
func (a *Archive) Mend(of history.ArchivedShard, damaged shardmap.Volume) (shardmap.Volume, error) {
	s, err := a.newSalvage(of, damaged)
	if err != nil {
		return shardmap.Volume{}, err
	}
	var packs []listedPack
	var tables pack.Directory
	var missing record.Ranges
	whole := damaged.Index.Range
	span := record.Range{From: whole.From, To: max(whole.From, of.Floor)}
	for span.To < whole.To {
		p, found, err := s.packWith(span.To)
		if found && !slices.Contains(s.listed, p.Object) {
			// Another node may be about to delete it as garbage, so the volume needs a copy of its own.
			p.Object = newObject(of, p.Range.Within(record.Range{From: span.To, To: whole.To}), p.Digest, len(p.contents))
			err = a.bucket.Put(nameOf(of, p.Object, packKind), p.contents)
		}
		if err != nil {
			return shardmap.Volume{}, err
		}
		if found {
			tables = append(tables, p.table)
		} else if i := slices.IndexFunc(s.listed, func(o shardmap.Object) bool { return has(o.Range, span.To) }); i >= 0 && span.To < of.Evicted {
			// It stays listed, since it may be put back. The records after it can then be uploaded again.
			p.Object, missing = s.listed[i], missing.Add(s.listed[i].Range)
		} else {
			break
		}
		packs, span.To = append(packs, listedPack{Object: p.Object}), min(p.Range.To, whole.To)
	}
	if len(missing) > 0 {
		tables = append(tables, s.index.table.Without(missing.Gaps(whole)))
	}
	if len(packs) == 0 {
		return shardmap.Volume{Index: newObject(of, span, 0, 0)}, nil
	}
	return a.putIndex(of, span, packs, tables)
}
