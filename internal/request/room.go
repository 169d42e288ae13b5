package request

import (
	"errors"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// A node's gateway must not hold more for a caller than that caller's budget allows.
// Other callers have no Room, and are charged nothing.

// A Room is what the caller of a node's gateway has left for the answers to one call.
// Its methods never block.
type Room interface {
	// Take takes so many bytes, or nothing. The answer must then be dropped.
	Take(bytes int) bool
	Give(bytes int)
}

// A Meter is told of each change in the bytes of the events that a group's member holds, which it can't drop.
// The calls come one at a time, and must not block.
type Meter interface{ Add(bytes int) }

// A MeterFunc is a function as a Meter.
type MeterFunc func(bytes int)

// Add calls f.
func (f MeterFunc) Add(bytes int) { f(bytes) }

const (
	// An answer is held as it arrived, and twice more while it is passed on.
	answerCopies = 3
	// itemBytes is about what decoding takes for an instance or an event, however short.
	itemBytes = 512
	// headerBytes is about what a header takes in a map, beside its text.
	headerBytes = 64
)

// ErrNoRoom is the error of a call whose answer has been dropped.
var ErrNoRoom = errors.New("the caller has no room for the answer")

// MemoryFor returns about what passing on a whole answer takes.
func MemoryFor(r *api.Response) (bytes int) {
	for _, e := range r.Entries {
		bytes += answerCopies*(len(e.Data)+len(e.Headers)) + itemBytes
		if len(e.Headers) > 0 {
			bytes += itemBytes + min(len(e.Headers)/3, api.MaxHeaders)*headerBytes // None is shorter than three bytes.
		}
	}
	for _, piece := range r.Snapshot {
		bytes += answerCopies * len(piece)
	}
	for _, f := range r.Fences {
		bytes += answerCopies*f.SizeVT() + itemBytes
	}
	bytes += answerCopies * (len(r.Cursor) + len(r.Result) + r.Status.SizeVT() + r.Namespaces.SizeVT())
	return bytes + itemBytes*(CountItems(r.Snapshot...)+CountItems(r.Result)+len(r.Status.GetShards())+len(r.Namespaces.GetNamespaces()))
}

// CountItems returns how many elements some encoded lists have.
func CountItems(pieces ...[]byte) (items int) {
	for _, rest := range pieces {
		for ; len(rest) > 0; items++ {
			_, _, length := protowire.ConsumeField(rest)
			if length < 0 {
				break // Decoding will report it.
			}
			rest = rest[length:]
		}
	}
	return items
}

// Charged returns r, or an error in its place if the caller has no room for it.
func (o Origin) Charged(r clientcore.Result) clientcore.Result {
	if r.Response == nil || o.Room == nil {
		return r
	}
	if err := o.TakeRoom(MemoryFor(r.Response)); err != nil {
		return clientcore.Result{Shard: r.Shard, Err: err}
	}
	return r
}

// TakeRoom always has room for nothing, such as the answer to a write.
func (o Origin) TakeRoom(bytes int) error {
	if o.Room != nil && bytes > 0 && !o.Room.Take(bytes) {
		return ErrNoRoom
	}
	return nil
}

// A loan is a room that knows how much has been taken through it.
type loan struct {
	room  Room
	taken atomic.Int64
}

func (l *loan) Take(bytes int) bool {
	fits := l.room.Take(bytes)
	if fits {
		l.taken.Add(int64(bytes))
	}
	return fits
}

func (l *loan) Give(bytes int) {
	l.taken.Add(-int64(bytes))
	l.room.Give(bytes)
}

// Borrowing returns the origin for a step whose answers the call doesn't keep.
func (o Origin) Borrowing() (_ Origin, giveBack func()) {
	if o.Room == nil {
		return o, func() {}
	}
	l := &loan{room: o.Room}
	o.Room = l
	return o, func() { l.Give(int(l.taken.Load())) }
}
