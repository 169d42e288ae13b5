package cursors

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// deletionsKept is how many of a shard's latest deletions are remembered one by one.
const deletionsKept = 1024

// maxDeletionsInDoubt is how many names may be deleted while a loss has the shard in doubt. Only its deletion
// tells such a value from one that the loss has taken, so all are remembered, though nobody is charged for them.
const maxDeletionsInDoubt = 16_384

// deletions keeps a late save from bringing a deleted cursor back. Any name that is not among
// the latest counts as deleted at the newest revision that has been forgotten. That costs a
// save one more try if its client had not seen so far, and never lets a late one through.
type deletions struct {
	latest    []deletion // oldest first
	forgotten uint64
}

// A deletion has the hash of a name, since nobody is charged for it.
type deletion struct{ name, revision, producer uint64 }

func (d *deletions) add(name string, c cursor, isUnsure func(revision uint64) bool) {
	hash, inDoubt := xxhash.Sum64String(name), isUnsure(0)
	if inDoubt {
		d.latest = slices.DeleteFunc(d.latest, func(earlier deletion) bool { return earlier.name == hash })
	}
	for len(d.latest) >= deletionsKept && (!inDoubt || isUnsure(d.latest[0].revision)) {
		d.forgotten, d.latest = d.latest[0].revision, d.latest[1:]
	}
	d.latest = append(d.latest, deletion{hash, c.revision, c.producer})
}

// find returns what stands for an absent cursor.
func (d *deletions) find(name string) cursor {
	if c, ok := d.recall(name); ok {
		return c
	}
	return cursor{revision: d.forgotten}
}

// recall returns a name's last deletion, if that is among the latest.
func (d *deletions) recall(name string) (cursor, bool) {
	hash := xxhash.Sum64String(name)
	for _, deleted := range slices.Backward(d.latest) {
		if deleted.name == hash {
			return cursor{revision: deleted.revision, producer: deleted.producer}, true
		}
	}
	return cursor{}, false
}

// since returns the latest deletions after the last that is unsure, as a checkpoint has them.
func (d *deletions) since(isUnsure func(revision uint64) bool) (sure []savedDeletion) {
	for _, deleted := range d.latest {
		if sure = append(sure, savedDeletion{Name: deleted.name, Revision: deleted.revision}); isUnsure(deleted.revision) {
			sure = sure[:0]
		}
	}
	return sure
}

// newest returns the revision of the last deletion, or 0.
func (d *deletions) newest() uint64 {
	if len(d.latest) == 0 {
		return d.forgotten
	}
	return d.latest[len(d.latest)-1].revision
}
