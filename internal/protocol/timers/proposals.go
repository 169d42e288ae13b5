package timers

import (
	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// proposals is what the writer knows of its own epoch. The zero value knows nothing.
type proposals struct {
	// changes has each timer's last uncommitted record, and deletions each stream's.
	changes   map[string]proposal
	deletions map[string]record.Offset
	// firing is the weight of the events among those changes.
	firing int
	ends   ends
}

// A proposal leaves a timer as an entry, which is "" if it ends it. Only an event has a weight.
type proposal struct {
	offset record.Offset
	entry  entry
	weight int
}

// begin comes before each of the epoch's proposals, with its offset.
func (p *proposals) begin(offset record.Offset) {
	if p.changes == nil {
		p.changes = map[string]proposal{}
		p.deletions = map[string]record.Offset{}
		p.ends.forgotten = uint64(offset) // Any timer may have ended under an earlier writer.
	}
}

// of returns a timer as the uncommitted records leave it, if they change it.
func (p *proposals) of(stream, key string) (_ entry, changed bool) {
	last, changed := p.changes[key]
	if deletion, deleted := p.deletions[stream]; deleted && (!changed || last.offset < deletion) {
		return "", true
	}
	return last.entry, changed
}

func (p *proposals) put(key string, next proposal) {
	p.firing += next.weight - p.changes[key].weight
	p.changes[key] = next
}

func (p *proposals) set(e entry, offset record.Offset) {
	p.put(e.key(), proposal{offset: offset, entry: e})
}

func (p *proposals) end(key string, offset record.Offset, weight int) {
	p.put(key, proposal{offset: offset, weight: weight})
	p.ends.add(key, offset)
}

func (p *proposals) delete(stream string, offset record.Offset) {
	p.deletions[stream] = offset
	p.ends.add(stream, offset)
}

func (p *proposals) applied(key string, offset record.Offset) {
	if last, ok := p.changes[key]; ok && last.offset == offset {
		p.firing -= last.weight
		delete(p.changes, key)
	}
}

func (p *proposals) deleted(stream string, offset record.Offset) {
	if last, ok := p.deletions[stream]; ok && last == offset {
		delete(p.deletions, stream)
	}
}

// endsKept is the fewest of its latest ends that a writer remembers one by one.
const endsKept = 4096

// ends keeps a late setting from bringing back a timer that has ended. It has the revisions of the latest ends, by
// the hash of the timer's key or of the deleted stream. Any other timer counts as ended at forgotten. That costs
// a setting one more try if its client had not seen so far, and never lets a late one through.
type ends struct {
	newer, older map[uint64]uint64
	// olderUpTo is the last revision in older.
	olderUpTo, forgotten uint64
}

func (e *ends) add(name string, offset record.Offset) {
	if len(e.newer) >= endsKept {
		e.forgotten = max(e.forgotten, e.olderUpTo)
		e.olderUpTo = uint64(offset)
		e.newer, e.older = e.older, e.newer
		clear(e.newer)
	}
	if e.newer == nil {
		e.newer = map[uint64]uint64{}
	}
	e.newer[xxhash.Sum64String(name)] = machine.Revision(offset)
}

// recall returns the revision of a name's last end, or 0 if that is not among the latest.
func (e *ends) recall(name string) uint64 {
	hash := xxhash.Sum64String(name)
	return max(e.newer[hash], e.older[hash])
}
