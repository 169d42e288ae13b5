package salvage

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/archive"
)

var errNoSnapshot = errors.New("the archive has no sound snapshot of that cluster")

// A listing is what an archive has of all the histories of a cluster.
type listing struct {
	folders []archive.Folder
	begun   []archive.Beginning
	// lines has what the newest sound snapshot of each era says of the eras.
	lines map[shardmap.EraID]shardmap.Eras
}

func list(a *archive.Archive, cluster uint64, shards int) (l listing, err error) {
	const listingsAtOnce = 16
	var group errgroup.Group
	group.SetLimit(listingsAtOnce)
	l.folders, l.lines = make([]archive.Folder, shards), map[shardmap.EraID]shardmap.Eras{}
	if l.begun, err = a.Begun(cluster); err != nil {
		return l, err
	}
	for id := range l.folders {
		group.Go(func() (err error) {
			l.folders[id], err = a.Folder(history.ArchivedShard{Cluster: cluster, Shard: record.ShardID(id)})
			return err
		})
	}
	err = group.Wait()
	versions := map[shardmap.EraID]uint64{}
	for _, f := range l.folders {
		for id, s := range f.Snapshots {
			if s.MapVersion >= versions[id] {
				l.lines[id], versions[id] = s.Eras, s.MapVersion
			}
		}
	}
	return l, err
}

func (l listing) begunBy(shard record.ShardID) (eras []shardmap.EraID) {
	for _, b := range l.begun {
		if b.Shard == shard {
			eras = append(eras, b.Era)
		}
	}
	return eras
}

// chooseEra returns the line of the era that is wanted or, if that is 0, of the only one that no other has followed.
// If copies of a cluster have gone separate ways, only the operator knows which was the real one. A claim
// doesn't settle that, since it may have been made in a drill.
func (l listing) chooseEra(want shardmap.EraID) (shardmap.Eras, error) {
	if len(l.lines) == 0 {
		return shardmap.Eras{}, errNoSnapshot
	}
	lines := l.withGuesses()
	ids, problem := slices.Sorted(maps.Keys(lines)), "the archive has no such era"
	if line, found := lines[want]; found {
		return line, nil
	} else if want == 0 {
		if last := l.lastOf(lines); len(last) == 1 {
			return lines[last[0]], nil
		} else if len(last) > 1 {
			ids = last
		}
		problem = "several histories of that cluster have written to the archive"
	}
	var choices []string
	for _, id := range ids {
		choices = append(choices, describeEra(lines[id].Line))
	}
	return shardmap.Eras{}, askForEra(problem, choices)
}

func askForEra(problem string, choices []string) error {
	return fmt.Errorf("%s: name the one that you want with --era: %s", problem, strings.Join(choices, ", or "))
}

// lastOf returns the eras that no other has followed, or that went on all the same.
func (l listing) lastOf(lines map[shardmap.EraID]shardmap.Eras) []shardmap.EraID {
	ids := slices.Sorted(maps.Keys(lines))
	return slices.DeleteFunc(slices.Clone(ids), func(id shardmap.EraID) bool {
		return slices.ContainsFunc(ids, func(later shardmap.EraID) bool {
			return later != id && lines[later].InLine(id) && !slices.ContainsFunc(l.folders, func(f archive.Folder) bool { return f.WentOn(id, lines[later]) })
		})
	})
}

// withGuesses adds a line for each era that has left objects, and that no sound snapshot knows. It follows the last
// known one if it can. Such a line is always in Doubt and lacks a snapshot, so it serves only to save what is sound.
func (l listing) withGuesses() map[shardmap.EraID]shardmap.Eras {
	strays := map[shardmap.EraID]bool{}
	for _, b := range l.begun {
		strays[b.Era] = true
	}
	for _, known := range l.lines { // A copy's objects may have been removed without these markers.
		maps.DeleteFunc(strays, func(id shardmap.EraID, _ bool) bool { return known.IsCopy(id) })
	}
	for _, f := range l.folders {
		for _, id := range f.Eras() {
			strays[id] = true
		}
	}
	for _, known := range l.lines {
		maps.DeleteFunc(strays, func(id shardmap.EraID, _ bool) bool { return known.InLine(id) })
	}
	lines, last := maps.Clone(l.lines), l.lastOf(l.lines)
	for id := range strays {
		var before []shardmap.Era
		if len(last) == 1 && !slices.ContainsFunc(l.folders, func(f archive.Folder) bool { return !f.MayFollow(id, l.lines[last[0]]) }) {
			before = l.lines[last[0]].Line
		}
		lines[id] = shardmap.Eras{Line: append(slices.Clip(before), shardmap.Era{ID: id})}
	}
	// An era that went on beside a later one is a choice too, even if its own snapshots are lost.
	for _, known := range l.lines {
		for i, era := range known.Line {
			if _, found := lines[era.ID]; !found && slices.ContainsFunc(l.folders, func(f archive.Folder) bool { return f.WentOn(era.ID, known) }) {
				lines[era.ID] = shardmap.Eras{Line: known.Line[:i+1]}
			}
		}
	}
	return lines
}

func describeEra(line []shardmap.Era) string {
	era := line[len(line)-1]
	if era.UnixSeconds == 0 {
		return fmt.Sprintf("%016x (started at an unknown time)", era.ID)
	}
	return fmt.Sprintf("%016x (started at %s)", era.ID, time.Unix(era.UnixSeconds, 0).UTC().Format(time.RFC3339))
}

// Era returns the last of an archive's remains.
func (r *Remains) Era() shardmap.EraID { return r.known.Eras.Present() }

// Doubt says that the remains are of an era which nobody has claimed, and so may be a copy's. Otherwise it returns nil.
func (r *Remains) Doubt() error {
	line := r.known.Eras.Line
	choices := []string{describeEra(line)}
	for i := len(line) - 1; i > 0 && !line[i-1].Claimed; i-- {
		choices = append(choices, describeEra(line[:i]))
	}
	if len(choices) == 1 {
		return nil
	}
	return askForEra("the archive has not been claimed since the whole cluster last started, so its newest era, which is listed first, may be a drill's on a copy", choices)
}

// Leftovers returns the objects that another history has left in an era, beside those of a cluster that is in its present one.
func Leftovers(a *archive.Archive, cluster uint64, shards int, present, era shardmap.EraID) (left archive.Leftovers, _ error) {
	l, err := list(a, cluster, shards)
	line, found := l.lines[present]
	switch {
	case era == present:
		return left, errors.New("that is the cluster's own era")
	case err != nil:
		return left, err
	case !found:
		return left, errors.New("the cluster has archived nothing at that URL since it last started")
	}
	for id, f := range l.folders {
		if err := a.AddLeftovers(&left, history.ArchivedShard{Cluster: cluster, Shard: record.ShardID(id), Eras: line}, f, era); err != nil {
			return left, err
		}
	}
	for _, b := range l.begun {
		if b.Era == era && !line.InLine(era) {
			left.Names = append(left.Names, b.Name)
		}
	}
	return left, nil
}
