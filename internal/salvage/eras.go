package salvage

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/archive"
)

var errNoSnapshot = errors.New("the archive has no sound snapshot of that cluster")

// chooseEra returns the line of the era that is wanted or, if that is 0, of the only one that no other has followed.
// If copies of a cluster have gone separate ways, only the operator knows which was the real one.
func chooseEra(folders []archive.Folder, want shardmap.EraID) (shardmap.Eras, error) {
	newest := map[shardmap.EraID]*archive.Snapshot{}
	for _, f := range folders {
		for id, s := range f.Snapshots {
			if newest[id] == nil || s.MapVersion > newest[id].MapVersion {
				newest[id] = s
			}
		}
	}
	ids, problem := slices.Sorted(maps.Keys(newest)), "the archive has no such era"
	switch {
	case len(ids) == 0:
		return shardmap.Eras{}, errNoSnapshot
	case newest[want] != nil:
		return newest[want].Eras, nil
	case want == 0:
		last := slices.DeleteFunc(slices.Clone(ids), func(id shardmap.EraID) bool {
			return slices.ContainsFunc(ids, func(later shardmap.EraID) bool {
				return later != id && follows(newest[later].Eras, newest[id].Eras, folders)
			})
		})
		if len(last) == 1 {
			return newest[last[0]].Eras, nil
		} else if len(last) > 1 {
			ids = last
		}
		problem = "several copies of that cluster have written to the archive"
	}
	var choices []string
	for _, id := range ids {
		choices = append(choices, describeEra(newest[id].Eras))
	}
	return shardmap.Eras{}, fmt.Errorf("%s: name the one that you want with --era: %s", problem, strings.Join(choices, ", or "))
}

// follows reports whether an era has taken an earlier one's place, by an operator's claim or with no sign that both went on.
func follows(later, earlier shardmap.Eras, folders []archive.Folder) bool {
	id := earlier.Present()
	if slices.ContainsFunc(slices.Concat(later.Line, later.Copies), func(e shardmap.Era) bool { return e.ID == id && e.Claimed }) {
		return true
	}
	return later.InLine(id) &&
		!slices.ContainsFunc(earlier.Copies, func(e shardmap.Era) bool { return later.InLine(e.ID) }) &&
		!slices.ContainsFunc(folders, func(f archive.Folder) bool { return f.WentOn(id, later) })
}

func describeEra(e shardmap.Eras) string {
	era := e.Line[len(e.Line)-1]
	return fmt.Sprintf("%016x (started at %s)", era.ID, time.Unix(era.UnixSeconds, 0).UTC().Format(time.RFC3339))
}

// Doubt says that the remains are of an era which nobody has claimed, and so may be a copy's. Otherwise it returns "".
func (r *Remains) Doubt() string {
	e := r.known.Eras
	var earlier []string
	for i := len(e.Line) - 1; i > 0 && !e.Line[i-1].Claimed; i-- {
		earlier = append(earlier, describeEra(shardmap.Eras{Line: e.Line[:i]}))
	}
	if len(earlier) == 0 {
		return ""
	}
	return fmt.Sprintf("Reading era %s. If that was a copy of the cluster, as in a drill, name an earlier one with --era: %s.", describeEra(e), strings.Join(earlier, ", or "))
}
