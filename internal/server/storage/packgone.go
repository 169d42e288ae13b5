package storage

import (
	"path"
	"slices"
	"strings"
)

// A start takes a pack that is listed and missing for lost. So on a disk with no room for a manifest, a pack that
// is no longer needed leaves a tombstone: it is renamed and emptied, which takes no room, and goes after the next save.

// tombstonePrefix comes before all of the pack's name, since an earlier release knows no tombstones, and may give its id to another.
const tombstonePrefix = "gone-"

// bury frees the room of doomed packs that the manifest may still list, and returns the doomed files that may be deleted.
// It needs the work lock.
func (p *packs) bury(doomed []string) (deletable []string) {
	var tombstones, folders []string
	for _, name := range doomed {
		// A table that is missing is only made again.
		if f, isPack := parsePackName(path.Base(name)); isPack {
			tombstone := tombstonePrefix + f.base()
			if p.failure() != nil || p.dir.fs.Rename(p.dir.join(name), p.dir.join(tombstone)) != nil {
				continue // It waits for the manifest.
			}
			tombstones, folders = append(tombstones, tombstone), append(folders, f.id.folder())
		}
		deletable = append(deletable, name)
	}
	p.flags = append(p.flags, tombstones...)
	if len(tombstones) == 0 {
		return deletable
	}
	// An empty file must not come back under the pack's name.
	for _, folder := range append([]string{"."}, slices.Compact(folders)...) {
		if err := p.dir.sub(folder).sync(); isNoDescriptor(err) {
			return nil
		} else if err != nil {
			p.fail(err)
			return nil
		}
	}
	for _, name := range tombstones {
		_ = p.dir.truncate(name, 0) // Otherwise its room is free after the next save.
	}
	return deletable
}

// forgetBuried is for Open, which has found these names among the folders. It returns the ids of their tombstones.
func (p *packs) forgetBuried(names []string) (buried map[packID]bool) {
	buried = make(map[packID]bool)
	for _, name := range names {
		base, isTombstone := strings.CutPrefix(name, tombstonePrefix)
		f, ok := parsePackName(base)
		if !isTombstone || !ok {
			continue
		}
		buried[f.id], p.flags, p.unsaved = true, append(p.flags, name), true
		if info, listed := p.info(f); listed {
			p.inspect(f.shard, func(s *shardPacks) { s.remove(info) })
		}
	}
	return buried
}
