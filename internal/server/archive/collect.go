package archive

import (
	"io/fs"
	"maps"
	"slices"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// isForeign reports whether an object of an earlier era was uploaded after this cluster had left that era.
func isForeign(of history.ArchivedShard, o shardmap.Object) bool {
	return of.Foreign.Has(record.Offset(o.Change))
}

// isHeld reports whether a copy of the cluster may need an object, so that it must stay whatever this one's map says.
func isHeld(of history.ArchivedShard, o shardmap.Object, k kind) bool {
	return of.Eras.Held && (o.Era != of.Eras.Present() || k != snapshotKind && o.Change < of.Shared)
}

// findCopy returns an object of a copy that the map doesn't know, or nil.
func findCopy(of history.ArchivedShard, names []string) *shardmap.Object {
	for _, base := range names {
		o, k, ours := parseName(base)
		if k == snapshotKind {
			o.Change = 0 // It is a version of the map.
		}
		if ours && of.Eras.IsNews(o, of.Archive) {
			return &o
		}
	}
	return nil
}

// Collect implements history.Archive.
func (a *Archive) Collect(of history.ArchivedShard) (*shardmap.Object, error) {
	sizes, err := a.bucket.List(folderOf(of))
	if err != nil {
		return nil, err
	}
	names := slices.Sorted(maps.Keys(sizes))
	if found := findCopy(of, names); found != nil {
		return found, nil
	}
	// unknown has the ranges of the volumes whose packs can't be told from garbage. damage is the
	// newest, since the disks may still have those records.
	named, unknown, damage := map[shardmap.Object]bool{}, record.Ranges{}, error(nil)
	for _, v := range of.Volumes {
		expect := func(o shardmap.Object, k kind) {
			named[o] = true
			if size, listed := sizes[baseName(o, k)]; !listed {
				damage = blame(fs.ErrNotExist, of, v, o, k)
			} else if size != o.Size {
				damage = blame(errOtherContents, of, v, o, k)
			}
		}
		expect(v.Index, indexKind)
		err := a.useIndex(of, v, func(x *index) error {
			for _, o := range x.packs {
				if o.Range.To > of.Floor {
					expect(o.Object, packKind)
				}
			}
			return nil
		})
		if isDamage(err) {
			damage, unknown = err, unknown.Add(v.Index.Range)
		} else if err != nil {
			return nil, err
		}
	}
	snapshots := inLine(of.Eras, newestFirst(sizes, snapshotKind))
	for _, base := range names {
		o, k, ours := parseName(base)
		// Mending may need a foreign pack, if that has replaced one of this cluster's.
		wanted := o.Change >= of.NextChange || o.Range.To > of.Floor && (named[o] || unknown.Overlaps(o.Range) || damage != nil && isForeign(of, o))
		if k == snapshotKind {
			wanted = slices.Index(snapshots, o) < snapshotsKept
		}
		if wanted = wanted && of.Eras.InLine(o.Era) || isHeld(of, o, k); ours && !wanted {
			if err := a.bucket.Delete(folderOf(of) + base); err != nil {
				return nil, err
			}
		}
	}
	return nil, damage
}

// A salvage looks for sound packs with a damaged volume's records. Every pack of this cluster has only committed
// records, whether or not its upload was accepted, so any will do.
type salvage struct {
	*Archive
	of history.ArchivedShard
	// index is the volume's, if that can be read.
	index *index
	// listed has the packs of that index. candidates has those first, and then the rest, from the newest.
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
	sizes, err := a.bucket.List(folderOf(of))
	// Another history has the same records only in the volumes from before the two parted.
	differs := func(o shardmap.Object) bool {
		return !of.Eras.InLine(o.Era) || isForeign(of, o) && o.Change < v.Index.Change || o.Change >= of.NextChange
	}
	s.candidates = slices.Concat(s.listed, slices.DeleteFunc(newestFirst(sizes, packKind), differs))
	return s, err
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
