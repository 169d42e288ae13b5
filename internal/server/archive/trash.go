package archive

import (
	"fmt"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A cluster can't always tell that it is a copy, so a pack that it no longer needs is first put in the trash, where it stays
// readable under its own name. A copy that is stopped in that time has deleted nothing. An empty object beside the pack,
// its trash note, says since when it is there, so that a restart or a failover doesn't put off its erasure:
//
//	FROM-TO-ERA-CHANGE-NODE-DIGEST-SIZE.trash-ERA-UNIXMS
//
// A cluster heeds only the notes of its present era. It shares those with a clone of its running
// machines, and each takes back the notes of the packs that it still needs.

const trashKind kind = ".trash"

type trashNote struct {
	base  string
	pack  shardmap.Object
	era   shardmap.EraID
	since time.Time
}

func trashNoteName(pack shardmap.Object, era shardmap.EraID, since time.Time) string {
	return fmt.Sprintf("%s-%016x-%d", baseName(pack, trashKind), era, since.UnixMilli())
}

func parseTrashNote(base string) (note trashNote, ok bool) {
	numbers, rest, isNote := strings.Cut(base, string(trashKind)+"-")
	if !isNote {
		return note, false
	}
	var unixMs int64
	note.pack, _, ok = parseName(numbers + string(packKind))
	_, err := fmt.Sscanf(rest, "%x-%d", &note.era, &unixMs)
	note.base, note.since = base, time.UnixMilli(unixMs)
	return note, ok && err == nil
}

// readTrash takes up the notes in a listing, and deletes those that are void.
func (c *collection) readTrash(names []string, held bool) (failure error) {
	c.trashed = map[shardmap.Object]time.Time{}
	for _, base := range names {
		note, ok := parseTrashNote(base)
		if !ok {
			continue
		}
		_, exists := c.folder.sizes[baseName(note.pack, packKind)]
		void := !exists && !held
		if note.era == c.of.Eras.Present() {
			// A note from a clock that was far ahead would keep its pack for as long.
			void = !exists || c.needs(note.pack) || note.since.Sub(c.of.Now) > c.of.TrashTime
			if first, found := c.trashed[note.pack]; !void && (!found || note.since.Before(first)) {
				c.trashed[note.pack] = note.since
			}
		}
		if void && failure == nil {
			failure = c.bucket.Delete(folderOf(c.of) + base)
		}
	}
	return failure
}

// waitsInTrash reports whether a pack is there, and its time is not over.
func (c *collection) waitsInTrash(pack shardmap.Object) bool {
	since, found := c.trashed[pack]
	return found && c.of.Now.Sub(since) < c.of.TrashTime
}

// dispose puts a pack in the trash, unless it has been there. That and any other garbage is deleted.
func (c *collection) dispose(base string) error {
	o, k, _ := parseName(base)
	if _, found := c.trashed[o]; k == packKind && !found {
		return c.bucket.Put(folderOf(c.of)+trashNoteName(o, c.of.Eras.Present(), c.of.Now), nil)
	}
	return c.bucket.Delete(folderOf(c.of) + base)
}
