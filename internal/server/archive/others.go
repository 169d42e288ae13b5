package archive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Another history of a cluster is that of a copy, of the original if this is the copy, or the one that a recovery gave up.
// It has written in an era that is not in the cluster's line, or has gone on in one after the cluster left it. Its objects
// may be the last copy of its events. While any are there, the cluster deletes neither those nor what the two may share.

// isForeign reports whether an object of an earlier era was uploaded after this cluster had left that era.
func isForeign(of history.ArchivedShard, o shardmap.Object) bool {
	return of.Foreign.Has(record.Offset(o.Change))
}

// mayBeShared reports whether another history, if there is one, may need an object.
func mayBeShared(of history.ArchivedShard, o shardmap.Object, k kind) bool {
	return o.Era != of.Eras.Present() || k != snapshotKind && o.Change < of.Shared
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

// WentOn reports whether some cluster went on in an era after a line had left it.
func (f Folder) WentOn(era shardmap.EraID, line shardmap.Eras) bool {
	of := history.ArchivedShard{Eras: line}
	if left := f.lastSnapshot(line); left != nil {
		of.Archive = left.Shard.Archive
	}
	return f.wentOn(era, of)
}

// wentOn goes by whether that cluster has found this one, or finished a change.
func (f Folder) wentOn(era shardmap.EraID, of history.ArchivedShard) bool {
	var changes []uint64
	if s := f.Snapshots[era]; s != nil {
		if slices.ContainsFunc(s.Eras.Copies, func(e shardmap.Era) bool { return of.Eras.InLine(e.ID) }) {
			return true
		}
		changes = append(changes, s.Shard.Archive.NextChange)
	}
	for _, o := range f.packs {
		if o.Era == era {
			changes = append(changes, o.Change)
		}
	}
	return of.WentOn(changes)
}

// tookOver reports whether an era outside the line has claimed an object, in a history that this cluster has since given up.
// It may then have replaced that. Any other copy's packs are no use: they lack what only the copy has removed.
func (f Folder) tookOver(era shardmap.EraID, of history.ArchivedShard, o shardmap.Object) bool {
	for _, s := range f.Snapshots {
		claimed := slices.ContainsFunc(s.Eras.Line, func(e shardmap.Era) bool { return e.ID == o.Era && e.Claimed })
		theirs := shardmap.Map{Histories: s.Histories}
		if claimed && s.Eras.InLine(era) && !s.Shard.Archive.Foreign.Has(record.Offset(o.Change)) && !theirs.Includes(of.History) {
			return true
		}
	}
	return false
}

// hasLostState reports whether an era's snapshot has the effects of records that the cluster has since gone on without.
func (f Folder) hasLostState(era shardmap.EraID, of history.ArchivedShard) bool {
	s := f.Snapshots[era]
	if s == nil || s.Shard.Fork == of.Fork {
		return false
	}
	return slices.ContainsFunc(s.Shard.Void().Gaps(record.Range{To: min(s.State.Next, of.Fork.At)}), of.Lost.Overlaps)
}

// awaitsState reports whether the shard has yet to save, in the present era, a state that has come as far as an earlier era's.
// Until then it may turn out to have lost that state, which makes the earlier era another history.
func (f Folder) awaitsState(of history.ArchivedShard) bool {
	earlier := f.lastSnapshot(of.Eras)
	return earlier != nil && !slices.ContainsFunc(newestFirst(f.sizes, snapshotKind), func(o shardmap.Object) bool {
		return o.Era == of.Eras.Present() && o.Range.To >= earlier.State.Next
	})
}

// errUnsettled ends a survey at a shard that awaits its state.
var errUnsettled = errors.New("a shard may yet show another history")

// A survey is a search of the shards' folders for another history.
type survey struct {
	// era and copies tell the hold that it followed.
	era    shardmap.EraID
	copies int
	// It stopped at a shard, unless all were clear.
	shard int
	clear bool
}

// othersElsewhere returns the other histories of the first shard that shows any. Each needs its objects in every shard, also
// where it has added none. Once no shard shows any, only a new era or a new copy can bring one, and those begin a new hold.
func (c *collection) othersElsewhere() (others []shardmap.EraID, err error) {
	s := survey{era: c.of.Eras.Present(), copies: len(c.of.Eras.Copies)}
	if last := c.lastSurvey.Load(); last != nil && last.era == s.era && last.copies == s.copies {
		s = *last
	}
	if s.clear || len(c.of.Eras.Line)+s.copies <= 1 {
		return nil, nil
	}
	defer c.lastSurvey.Store(&s)
	for range c.of.All {
		there := collection{Archive: c.Archive, of: c.of.All[s.shard], folder: c.folder}
		if there.of.Shard != c.of.Shard {
			if there.folder, err = c.Folder(there.of); err == nil {
				others, err = there.otherHistories()
			}
			if err != nil || len(others) > 0 {
				return others, err
			}
		}
		if there.folder.awaitsState(there.of) {
			return nil, errUnsettled
		}
		s.shard = (s.shard + 1) % len(c.of.All)
	}
	s.clear = true
	return nil, nil
}

// otherHistories returns the eras in which any has left objects.
func (c *collection) otherHistories() (others []shardmap.EraID, _ error) {
	f := c.folder
	for _, era := range f.Eras() {
		isOther := !c.of.Eras.InLine(era) || f.unread[era] != "" || f.wentOn(era, c.of) || f.hasLostState(era, c.of)
		for _, o := range f.packs {
			if !isOther && o.Era == era && isForeign(c.of, o) {
				spare, err := c.addsNothing(o)
				if isOther = !spare; c.note(err) != nil {
					return nil, err
				}
			}
		}
		if isOther {
			others = append(others, era)
		}
	}
	return others, nil
}

// addsNothing reports whether each record of a pack that no volume names has expired, or is in a sound pack of the cluster's, or was
// removed from that. Only this tells an upload that a power cut broke off from the one upload of another history.
func (c *collection) addsNothing(o shardmap.Object) (bool, error) {
	if o.Range.To <= c.of.Horizon {
		return true, nil
	}
	entries, _, err := c.Entries(c.of, o)
	if isDamage(err) {
		return !isForeign(c.of, o), nil
	}
	var own checkedPack
	var kept []record.Entry
	for _, e := range entries {
		if e.Offset < c.of.Horizon || history.IsRemoved(e) {
			continue
		}
		if found := has(own.Range, e.Offset); !found {
			if own, found, err = c.downloadNamed(e.Offset); !found {
				// Rejected uploads must not pile up. The disks keep their records until a volume has them.
				return err == nil && c.of.Failing > 0 && !isForeign(c.of, o), err
			} else if kept, err = own.opened.Entries(); err != nil {
				return false, err
			}
		}
		for len(kept) > 0 && kept[0].Offset < e.Offset {
			kept = kept[1:]
		}
		sameEpoch := slices.ContainsFunc(own.opened.Stretches, func(s record.Stretch) bool { return s.Epoch == e.Epoch && has(s.Range, e.Offset) })
		removed := len(kept) == 0 || kept[0].Offset > e.Offset || history.IsRemoved(kept[0])
		differs := !removed && !bytes.Equal(kept[0].Record, e.Record)
		if differs && o.Era == c.of.Eras.Present() {
			c.hasClone = true
		}
		if differs || !sameEpoch {
			return false, nil
		}
	}
	return err == nil, err
}

// Leftovers are another history's objects.
type Leftovers struct {
	// Names has each shard's snapshots after its packs, since they say whose those are.
	Names []string
	Packs int
	Bytes int64
	// unclaimed says that the cluster may itself be the copy.
	unclaimed bool
}

// AddLeftovers adds those of an era in a shard's folder. It fails if the cluster, whose eras are in of, may need any to mend its own.
func (a *Archive) AddLeftovers(l *Leftovers, of history.ArchivedShard, f Folder, era shardmap.EraID) error {
	own := f.Remains(of.Eras)
	l.unclaimed = of.Eras.Held
	if own.Snapshot != nil {
		of.Archive, of.Floor = own.Snapshot.Shard.Archive, own.Snapshot.Shard.ArchiveFloor()
	}
	if !slices.Contains(f.Eras(), era) {
		return nil
	} else if of.Eras.InLine(era) && (f.Snapshots[of.Eras.Present()] == nil || !own.reachesSnapshotOf(of.Eras.Present())) {
		return fmt.Errorf("shard %d has yet to save a snapshot in the present era, and the records up to it: try again soon", of.Shard)
	}
	var theirs, covered record.Ranges
	for _, k := range []kind{indexKind, packKind, snapshotKind} {
		for _, o := range newestFirst(f.sizes, k) {
			if o.Era == era && (k == snapshotKind || !of.Eras.InLine(era) || isForeign(of, o)) {
				if l.Names, l.Bytes = append(l.Names, nameOf(of, o, k)), l.Bytes+o.Size; k == packKind {
					l.Packs, theirs = l.Packs+1, theirs.Add(o.Range)
				}
			}
		}
	}
	for _, o := range own.Packs {
		if theirs.Overlaps(o.Range) && o.Range.From < of.Evicted {
			if _, err := a.downloadPack(of, o); err == nil {
				covered = covered.Add(o.Range)
			} else if !isDamage(err) {
				return err
			}
		}
	}
	for _, gap := range covered.Gaps(record.Range{From: of.Floor, To: of.Evicted}) {
		if theirs.Overlaps(gap) {
			return fmt.Errorf("the archive of shard %d is damaged from offset %d on, and that era may have the last copy: see `tideline status`", of.Shard, gap.From)
		}
	}
	return nil
}

// reachesSnapshotOf reports whether a restore could replay from one of an era.
func (r Remains) reachesSnapshotOf(era shardmap.EraID) bool {
	end := r.Snapshot.Shard.Horizon
	for _, o := range r.Packs {
		end = max(end, o.Range.To)
	}
	return slices.ContainsFunc(r.Snapshots, func(o shardmap.Object) bool { return o.Era == era && o.Range.To <= r.Snapshot.Shard.PastVoid(end) })
}

// Discard deletes them.
func (a *Archive) Discard(l Leftovers) error {
	if l.unclaimed {
		return errors.New("nothing was deleted, since this cluster may be a copy: if it is the real one, run `tideline archive claim`, and try again a few seconds later")
	}
	for _, name := range l.Names {
		if err := a.bucket.Delete(name); err != nil {
			return fmt.Errorf("deleting %s: %w", name, err)
		}
	}
	return nil
}
