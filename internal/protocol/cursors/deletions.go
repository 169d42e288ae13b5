package cursors

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// deletionsKept is how many of a shard's latest deletions are remembered one by one.
const deletionsKept = 1024

// deletions keeps a late save from bringing a deleted cursor back. Any name that is not among
// the latest counts as deleted at the newest revision that has been forgotten. That costs a
// save one more try if its client had not seen so far, and never lets a late one through.
type deletions struct {
	latest    []deletion // oldest first
	forgotten uint64
}

// A deletion has the hash of a name, since nobody is charged for it.
type deletion struct{ name, revision, producer uint64 }

func (d *deletions) add(name string, c cursor) {
	if len(d.latest) == deletionsKept {
		d.forgotten, d.latest = d.latest[0].revision, d.latest[1:]
	}
	d.latest = append(d.latest, deletion{xxhash.Sum64String(name), c.revision, c.producer})
}

// find returns what stands for an absent cursor.
func (d *deletions) find(name string) cursor {
	hash := xxhash.Sum64String(name)
	for _, deleted := range slices.Backward(d.latest) {
		if deleted.name == hash {
			return cursor{revision: deleted.revision, producer: deleted.producer}
		}
	}
	return cursor{revision: d.forgotten}
}

// newest returns the revision of the last deletion, or 0.
func (d *deletions) newest() uint64 {
	if len(d.latest) == 0 {
		return d.forgotten
	}
	return d.latest[len(d.latest)-1].revision
}
