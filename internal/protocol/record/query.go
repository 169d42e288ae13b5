package record

import "github.com/harborline/tideline/api"

// Class is a set of records that a Filter can ask for.
type Class uint8

const (
	// All is every record, bookkeeping included.
	All Class = iota
	// Stream is the events, deletions and stubs of the stream with the filter's name.
	Stream
	// Service is the changes to the service with the filter's name.
	Service
	// Prefix is the changes to every service whose name starts with the filter's.
	Prefix
	// Streams is the same for every stream whose name starts with the filter's.
	Streams
	// State is the commands of the filter's machine that have its name, and StatePrefix those whose names start with it.
	State
	StatePrefix
)

// A Filter picks records of a shard. The zero Filter picks them all.
type Filter struct {
	Class Class
	Name  string
	// Machine is set for State and StatePrefix.
	Machine string `cbor:",omitempty"`
}

// Matches reports whether f picks r.
func (f Filter) Matches(r Record) bool {
	switch name := r.Name(); f.Class {
	case Stream:
		return r.IsOfStream() && string(name) == f.Name
	case Service:
		return r.Kind().IsChange() && string(name) == f.Name
	case Prefix:
		return r.Kind().IsChange() && f.isPrefixOf(name)
	case Streams:
		return r.IsOfStream() && f.isPrefixOf(name)
	case State:
		return string(name) == f.Name && r.IsCommandOf(f.Machine)
	case StatePrefix:
		return f.isPrefixOf(name) && r.IsCommandOf(f.Machine)
	default:
		return true
	}
}

func (f Filter) isPrefixOf(name []byte) bool {
	return len(name) >= len(f.Name) && string(name[:len(f.Name)]) == f.Name
}

// IsCommandOf reports whether r is a Command of the state machine with this name, or of that machine's own kind.
func (r Record) IsCommandOf(machine string) bool {
	if r.Kind() != Command {
		return r.Kind() == CursorSaved && machine == api.ValuesMachine
	}
	owner, _ := r.Fields().Get(TagMachine)
	return string(owner) == machine
}

// A Query asks for the matching records in a range of one epoch.
type Query struct {
	Shard  ShardID
	Epoch  Epoch
	Range  Range
	Filter Filter
	// Backward reads from the end of the range towards its start.
	Backward bool
	// WholeWrites keeps an unfiltered backward page from stopping inside a write,
	// so that it can become a copy.
	WholeWrites bool `cbor:",omitempty"`
	// OnlySure has the records that a rebuilt map is unsure of count as lost.
	OnlySure bool `cbor:",omitempty"`
	// NoHoles leaves out each Hole, where an unfiltered page would otherwise have a record for every offset.
	NoHoles bool `cbor:",omitempty"`
	// Unpurged has a read of one stream find its trimmed events for as long as they are on the disk, as other reads do.
	// It has an unfiltered one give a record for every offset, also below the horizon.
	Unpurged bool `cbor:",omitempty"`
	// A page is full once it has MaxRecords or MaxBytes. Both are positive.
	MaxRecords, MaxBytes int
	// Urgent says that writes may be waiting behind this, so it fails rather than wait for an archive that hangs.
	Urgent bool `cbor:"-"`
}

// Matches reports whether q asks for r.
func (q *Query) Matches(r Record) bool {
	return q.Filter.Matches(r) && (!q.NoHoles || r.Kind() != Removed || r.IsStub())
}

// Start returns the edge of the range at which reading begins.
func (q Query) Start() Offset {
	if q.Backward {
		return q.Range.To
	}
	return q.Range.From
}

// End returns the edge of the range at which reading ends.
func (q Query) End() Offset {
	if q.Backward {
		return q.Range.From
	}
	return q.Range.To
}

// First returns the offset that is read first. For an empty range, it is outside it.
func (q Query) First() Offset {
	if q.Backward {
		return q.Range.To - 1
	}
	return q.Range.From
}

// Rest returns the same query about what is left once reading has reached next.
func (q Query) Rest(next Offset) Query {
	if q.Backward {
		q.Range.To = next
	} else {
		q.Range.From = next
	}
	return q
}

// A Stretch is a range of one epoch, in which a search may go on.
type Stretch struct {
	_     struct{} `cbor:",toarray"`
	Epoch Epoch
	Range Range
}

// AppendStretch appends s to stretches, as part of the last if it goes on from that.
func AppendStretch(stretches []Stretch, s Stretch) []Stretch {
	if n := len(stretches) - 1; n >= 0 && stretches[n].Epoch == s.Epoch && stretches[n].Range.To == s.Range.From {
		stretches[n].Range.To = s.Range.To
		return stretches
	}
	return append(stretches, s)
}

// In returns the same query about a stretch.
func (q Query) In(s Stretch) Query {
	q.Epoch, q.Range = s.Epoch, s.Range
	return q
}

// A Page answers a Query with every matching record between the query's Start
// and Next, in the order of reading. It stops when it is full, at the far edge
// of the range, or at a record that the source lacks. A filtered one may also stop
// sooner, once it has got somewhere. So Next equals Start only if the source lacks
// the very first record.
type Page struct {
	Entries []Entry
	Next    Offset
	// Bytes is the size of the entries' records.
	Bytes int
}

// Add appends e to the page.
func (p *Page) Add(e Entry) {
	p.Entries = append(p.Entries, e)
	p.Bytes += len(e.Record)
}

// RulesOut reports whether p shows that nothing in q's whole range matches.
func (p *Page) RulesOut(q Query) bool { return len(p.Entries) == 0 && p.Next == q.End() }

// Full reports whether p should take no more records for q. An unfiltered
// forward page may become a copy, so it is never full in the middle of a write.
func (p *Page) Full(q Query) bool {
	n := len(p.Entries)
	if n > 0 && q.Filter.Class == All && !q.Backward && p.Entries[n-1].Record.More() {
		return false
	}
	if n > 0 && q.Backward && q.WholeWrites && !p.Entries[n-1].Record.BeginsWrite() {
		return false
	}
	return n >= q.MaxRecords || p.Bytes >= q.MaxBytes
}
