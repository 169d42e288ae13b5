package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A collection is one look at a shard's folder.
type collection struct {
	*Archive
	of     history.ArchivedShard
	folder Folder
	// named has the volumes' objects. unknown has the ranges of the volumes whose packs can't be told from garbage.
	named   map[shardmap.Object]bool
	unknown record.Ranges
	damage  []*history.ArchiveDamage
	// hasClone is set once a pack of the present era has shown other records than this cluster's.
	hasClone bool
	// last is the named pack that was read last.
	last checkedPack
	// trashed says since when each pack is in the trash.
	trashed map[shardmap.Object]time.Time
}

// Collect implements history.Archive.
func (a *Archive) Collect(of history.ArchivedShard, suspects []shardmap.Object) (result history.Collected, err error) {
	c := collection{Archive: a, of: of, named: map[shardmap.Object]bool{}}
	if c.folder, err = a.Folder(of); err != nil {
		return result, err
	}
	names := slices.Sorted(maps.Keys(c.folder.sizes))
	if found := findCopy(of, names); found != nil {
		return history.Collected{Found: found}, nil
	}
	if err := c.findNamed(suspects); err != nil {
		return result, err
	}
	if !of.Eras.Held {
		if result.Others, err = c.otherHistories(); err != nil {
			return result, err
		}
	}
	var unsurveyed error
	if !of.Eras.Held && !of.Unnoticed && len(result.Others) == 0 {
		result.Others, unsurveyed = c.othersElsewhere()
	}
	held := of.Eras.Held || of.Unnoticed || unsurveyed != nil || len(result.Others) > 0
	spared := func(base string) bool {
		o, k, ours := parseName(base)
		return !ours || held && mayBeShared(of, o, k)
	}
	result.Undeleted = c.readTrash(names, held)
	result.Undeleted = cmp.Or(c.deleteGarbage(slices.DeleteFunc(names, spared)), result.Undeleted)
	if c.hasClone { // The map knows a clone by a change that it has yet to reach.
		return history.Collected{Found: &shardmap.Object{Era: of.Eras.Present(), Change: math.MaxUint64}}, nil
	}
	result.Undeleted = cmp.Or(result.Undeleted, c.deleteUploads(spared))
	if result.Unsettled = errors.Is(unsurveyed, errUnsettled); !result.Unsettled {
		result.Undeleted = cmp.Or(result.Undeleted, unsurveyed)
	}
	for _, d := range c.damage {
		if slices.Contains(suspects, d.Object) && !slices.Contains(result.Suspects, d.Object) {
			result.Suspects = append(result.Suspects, d.Object)
		}
	}
	result.Damage, err = c.mostUrgentDamage()
	return result, err
}

// note keeps an error that is blamed on an object, and returns any other.
func (c *collection) note(err error) error {
	if d, blamed := errors.AsType[*history.ArchiveDamage](err); blamed {
		c.damage = append(c.damage, d)
		return nil
	}
	return err
}

// findNamed checks the volumes' objects by their sizes, and reads those that are suspect.
func (c *collection) findNamed(suspects []shardmap.Object) error {
	for _, v := range c.of.Volumes {
		expect := func(o shardmap.Object, k kind) (err error) {
			c.named[o] = true
			if size, listed := c.folder.sizes[baseName(o, k)]; !listed {
				err = fs.ErrNotExist
			} else if size != o.Size {
				err = errOtherContents
			} else if slices.Contains(suspects, o) {
				_, err = c.downloadPack(c.of, o)
			}
			return c.note(blame(err, c.of, v, o, k))
		}
		var packs []listedPack
		err := cmp.Or(expect(v.Index, indexKind), c.useIndex(c.of, v, func(x *index) error {
			packs = x.packs
			return nil
		}))
		if isDamage(err) {
			c.unknown, err = c.unknown.Add(v.Index.Range), c.note(blame(err, c.of, v, v.Index, indexKind))
		}
		for _, o := range packs {
			if err == nil && o.Range.To > c.of.Floor {
				err = expect(o.Object, packKind)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteGarbage goes on after a failure, and returns the first. Only a bucket that doesn't answer stops it.
func (c *collection) deleteGarbage(names []string) error {
	garbage, failure := c.findGarbage(names)
	if c.hasClone {
		return nil
	}
	for _, base := range garbage {
		err := c.dispose(base)
		if failure = cmp.Or(failure, err); errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	return failure
}

// deleteUploads removes the unfinished packs and indexes that no change can still name, since they may hold
// records that have been removed. It doesn't go by their age, or a slow upload might never finish.
func (c *collection) deleteUploads(spared func(base string) bool) error {
	keeper, ok := c.bucket.(uploadKeeper)
	if !ok {
		return nil
	}
	return keeper.DeleteUploads(folderOf(c.of), func(base string) bool {
		o, k, _ := parseName(base)
		return !spared(base) && k != snapshotKind && c.of.Eras.InLine(o.Era) && (o.Change < c.of.NextChange || k == packKind && o.Range.To <= c.of.Floor)
	})
}

func (c *collection) findGarbage(names []string) (garbage []string, failure error) {
	of, snapshots := c.of, inLine(c.of.Eras, newestFirst(c.folder.sizes, snapshotKind))
	for _, base := range names {
		o, k, _ := parseName(base)
		wanted := o.Change >= of.NextChange || c.needs(o) || k == packKind && c.waitsInTrash(o)
		var err error
		if k == snapshotKind {
			wanted = needsSnapshot(snapshots, o, of.End)
		} else if k == packKind && !wanted {
			wanted, err = c.mayBeLastCopy(o)
		}
		if err == nil && !wanted {
			if !of.Eras.InLine(o.Era) {
				panic("archive: about to delete another history's object " + base)
			}
			garbage = append(garbage, base)
		}
		if failure = cmp.Or(failure, err); errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	return garbage, failure
}

// needs reports whether a volume may name a pack or an index, and that has records which are still wanted.
func (c *collection) needs(o shardmap.Object) bool {
	return o.Range.To > c.of.Floor && (c.named[o] || c.unknown.Overlaps(o.Range))
}

// mayBeLastCopy reads the packs that have replaced one, and reports whether any is damaged, or lacks one of
// its records. That is so of this cluster's own only until it uploads them again, but the pack may be a clone's.
func (c *collection) mayBeLastCopy(old shardmap.Object) (bool, error) {
	for next := max(old.Range.From, c.of.Floor); next < old.Range.To; {
		p, found, err := c.downloadNamed(next)
		if err != nil {
			return true, c.note(err)
		} else if !found {
			break
		}
		next = p.Range.To
	}
	spare, err := c.addsNothing(old)
	return !spare, c.note(err)
}

func (c *collection) downloadNamed(offset record.Offset) (p checkedPack, found bool, _ error) {
	v, o, found, err := c.namedPack(c.of, offset)
	if !found {
		return p, false, blame(err, c.of, v, v.Index, indexKind)
	}
	if c.last.Object != o {
		if p, err = c.downloadPack(c.of, o); err != nil {
			return p, false, blame(err, c.of, v, o, packKind)
		}
		c.last = p
	}
	return c.last, true, nil
}

// mostUrgentDamage returns the newest, if the disks may still have those
// records. Otherwise it prefers a pack for which the bucket has a sound spare.
func (c *collection) mostUrgentDamage() (*history.ArchiveDamage, error) {
	if len(c.damage) == 0 {
		return nil, nil
	}
	slices.SortStableFunc(c.damage, func(a, b *history.ArchiveDamage) int { return cmp.Compare(a.Object.Range.From, b.Object.Range.From) })
	newest := c.damage[len(c.damage)-1]
	if max(newest.Object.Range.From, c.of.Floor) >= c.of.Evicted {
		return newest, nil
	}
	unnamed := c.folder
	unnamed.packs = slices.DeleteFunc(slices.Clone(unnamed.packs), func(o shardmap.Object) bool { return c.named[o] })
	for _, d := range slices.Backward(c.damage) {
		if d.InIndex {
			continue
		}
		search := salvage{Archive: c.Archive, of: c.of, candidates: unnamed.sparesFor(c.of, d.Volume, []shardmap.Object{d.Object})}
		if _, found, err := search.packWith(max(d.Object.Range.From, c.of.Floor)); found || err != nil {
			d.HasSpare = found
			return d, err
		}
	}
	return newest, nil
}
