package machine

import (
	"github.com/harborline/tideline/internal/protocol/record"
)

// Pending has each key's value as its last uncommitted record leaves it. A writer looks
// here first, and then in the committed state. The zero Pending is empty.
type Pending[Key comparable, Value any] struct {
	latest map[Key]pendingValue[Value]
}

type pendingValue[Value any] struct {
	offset record.Offset
	value  Value
}

// Get returns a key's value, if an uncommitted record changes it.
func (p *Pending[Key, Value]) Get(key Key) (value Value, ok bool) {
	latest, ok := p.latest[key]
	return latest.value, ok
}

// Set notes that the record at offset gives a key this value.
func (p *Pending[Key, Value]) Set(key Key, offset record.Offset, value Value) {
	if p.latest == nil {
		p.latest = map[Key]pendingValue[Value]{}
	}
	p.latest[key] = pendingValue[Value]{offset, value}
}

// Applied notes that the committed state now has the key's record at offset.
func (p *Pending[Key, Value]) Applied(key Key, offset record.Offset) {
	if latest, ok := p.latest[key]; ok && latest.offset == offset {
		delete(p.latest, key)
	}
}

// Clear forgets every value.
func (p *Pending[Key, Value]) Clear() { p.latest = nil }
