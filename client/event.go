package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/place"
)

// EventType says what an Event is.
type EventType uint8

// The first five are records of the log. The others come only from a Watcher.
const (
	// Appended is an event on a stream.
	Appended EventType = iota
	// Registered begins an incarnation, which replaces any other of that name.
	Registered
	Updated
	Deregistered
	Expired
	// Snapshot gives the live instances of one shard, at the start of a watch.
	Snapshot
	// Resync says that records of one shard were missed, because they were trimmed,
	// lost or not restored, or because the watch reached that shard only after its first event.
	// For a service or a prefix it also gives that shard's live instances.
	Resync
	// Progress says that nothing has been missed in one shard, and moves the cursor.
	Progress
	// Changed is a record of a state machine. Only WatchState yields these.
	Changed
	// ValuePut and ValueDeleted come from WatchValues. Each has one of Values.
	ValuePut
	ValueDeleted
	// StreamDeleted is a record too. It says that the stream's earlier events have been deleted, and has Name and Time.
	StreamDeleted
)

var eventTypeNames = [...]string{"event", "registered", "updated", "deregistered", "expired", "snapshot", "resync", "progress", "changed", "put", "deleted", "stream_deleted"}

func (t EventType) String() string {
	if int(t) >= len(eventTypeNames) {
		return fmt.Sprintf("EventType(%d)", uint8(t))
	}
	return eventTypeNames[t]
}

// UnknownStaleness is the staleness of something whose age has no known bound. It is
// longer than any that is known.
const UnknownStaleness = clientcore.UnknownStaleness

// An Event is one thing that a read or a watch yields. The caller owns it.
type Event struct {
	Type  EventType
	Shard uint32
	// Epoch and Offset are a record's position. A Snapshot, Resync or Progress has
	// no epoch, and stands for everything below its offset.
	Epoch  uint64
	Offset uint64
	// Name is a record's stream or service.
	Name string
	// Data is the payload of an Appended event.
	Data []byte
	// Time is when the shard's writer took an Appended event, to the millisecond and by that machine's clock.
	// It never goes back within a shard. It is zero for an event from before cluster version 2.
	Time time.Time
	// Headers are an Appended event's, or nil.
	Headers map[string]string
	// Instance is what a change to the registry is about.
	Instance *Instance
	// Unsure says that the record is among the last before a loss, and that a rebuild of the
	// epoch store could not tell whether it was committed. It may have been acknowledged. Or it
	// was refused, or stored elsewhere, and another had its offset. See [ReadOptions].
	Unsure bool
	// WasParked says that a group delivers the event again on request, out of its stream's order.
	WasParked bool
	// Attempt is set by a group: 1, and one more for each time that the event has failed.
	Attempt int
	// Instances, in a Snapshot or Resync, replace all that are known of Shard.
	Instances []Instance
	// Values is in place of Instances and Instance, for WatchValues.
	Values []Value
	// State is in place of Instances, for WatchState.
	State [][]byte
	// Staleness is set in a Snapshot, Resync or Progress. It reflects every write
	// that was acknowledged more than this long before Watcher.Next returned it.
	// It is UnknownStaleness until a resumed watch has caught up.
	Staleness time.Duration
	// AsOf is the same bound as a time, which stays true however long the event is
	// kept: it reflects every write that was acknowledged before then.
	AsOf time.Time
	// ExpiryHeld and ExpiryHeldReason are as in a Listing. They are set in a Snapshot,
	// Resync or Progress, unless the watch is of a stream.
	ExpiryHeld       bool
	ExpiryHeldReason api.HoldReason

	cluster, history uint64
	source           place.Source
	notBefore        int64
}

// Cursor returns the cursor after e, in its own shard. A watch by prefix spans all
// shards, so it resumes from Watcher.Cursor instead.
func (e Event) Cursor() Cursor {
	return cursorAt(e.cluster, e.history, e.source, e.Shard, e.next()).notBefore(e.notBefore)
}

// UnixMs returns e's Time as the gRPC service gives it, which is 0 if it has none.
func (e Event) UnixMs() int64 {
	if e.Time.IsZero() {
		return 0
	}
	return e.Time.UnixMilli()
}

func (e Event) next() uint64 {
	if e.Type >= Snapshot && e.Type <= Progress {
		return e.Offset
	}
	return e.Offset + 1
}

func (c *Client) decodeEntry(shard uint32, history uint64, entry *api.Entry) (Event, error) {
	e := Event{Type: EventType(entry.Kind), Shard: shard, Epoch: entry.Epoch, Offset: entry.Offset, Name: entry.Name, Unsure: entry.Unsure, cluster: c.cluster.ID, history: history, source: place.LogSource}
	switch {
	case entry.Kind == api.Entry_EVENT:
		e.Data = slices.Clip(entry.Data) // An append must not reach the next event.
		if e.Headers = api.DecodeHeaders(entry.Headers); entry.TimeMs != 0 {
			e.Time = time.UnixMilli(entry.TimeMs)
		}
	case entry.Kind == api.Entry_DELETED:
		e.Type, e.Time = StreamDeleted, time.UnixMilli(entry.TimeMs)
	case entry.Kind == api.Entry_COMMAND:
		e.Type, e.Data = Changed, slices.Clip(entry.Data)
	case entry.Kind == api.Entry_VALUE_PUT || entry.Kind == api.Entry_VALUE_DELETED:
		e.Type, e.Values = ValuePut+EventType(entry.Kind-api.Entry_VALUE_PUT), []Value{{Key: entry.Name, Data: slices.Clip(entry.Data), Revision: entry.Offset + 1}}
	case entry.Kind < 0 || entry.Kind > api.Entry_EXPIRED:
		return Event{}, fmt.Errorf("shard %d, offset %d: unknown kind of record %d; upgrade this client", shard, entry.Offset, entry.Kind)
	default:
		var in api.Instance
		if err := in.UnmarshalVT(entry.Data); err != nil {
			return Event{}, fmt.Errorf("shard %d, offset %d: malformed instance: %w", shard, entry.Offset, err)
		}
		e.Instance = new(instanceOf(&in))
		e.source = serviceSource(entry.Name)
	}
	return e, nil
}
