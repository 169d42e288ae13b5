package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// The kinds of op.
const (
	kindCluster  = "cluster"   // The first op. It has the retention, and the time of day.
	kindFault    = "fault"     // Nodes may have been dead, frozen or cut off from Sent to Got.
	kindOutage   = "outage"    // No two nodes could talk from Sent to Got.
	kindLoss     = "loss"      // An operator accepted a loss, from Sent to Got.
	kindWrite    = "write"     // An append, registration, update or deregistration.
	kindRepeat   = "repeat"    // Another call with the idempotency key and events of a write.
	kindRenew    = "renew"     // One renewal.
	kindLetGo    = "let-go"    // A holder stops renewing.
	kindRead     = "read"      // One page.
	kindReadBack = "read-back" // One page of the last read of every shard.
	kindLookUp   = "look-up"   // A listing.
	kindWatch    = "watch"     // A watcher opens, or resumes.
	kindEntry    = "entry"     // A watcher is given a record.
	kindSnapshot = "snapshot"
	kindResync   = "resync"
	kindProgress = "progress"
	kindSave     = "save-cursor" // The entry has the name, and the cursor as its ID.
	kindLoad     = "load-cursor"
	kindGrant    = "create-token"
	kindRevoke   = "revoke-token"

	// Only the conformance suite has these.
	kindDelivery = "delivery" // A group's member had the event in hand from Sent to Got.
	kindHeld     = "held"     // At some time from Sent to Got, a client held the lock.
	kindGet      = "get"      // The entry has the key, and the value as its ID.
	kindPut      = "put"      // The empty value is a deletion.
	kindBreach   = "breach"   // The load has seen for itself that a promise is broken.
)

// An op is one line of a record: what a client sent, and what it got. Times are
// on one monotonic clock. Sent is read before the call, and Got after it.
type op struct {
	Kind      string
	Sent, Got time.Duration `json:",omitempty"`
	// Error is empty if the call succeeded. Refused says it will never take effect.
	Error   string `json:",omitempty"`
	Refused bool   `json:",omitempty"`
	Cause   string `json:",omitempty"`

	Filter  filter `json:",omitzero"`
	Watcher int    `json:",omitempty"`
	// Entries are what a write sent, with positions if it was acknowledged; the
	// lease that a renewal names; or what a reader got.
	Entries []entry `json:",omitempty"`
	// Spans say which part of each shard an answer stands for.
	Spans []span `json:",omitempty"`

	// Client is the language of the client, in the conformance suite. Promise is the one that a breach breaks.
	Client, Promise string `json:",omitempty"`
	// Fence is the token of a lock's holder.
	Fence uint64 `json:",omitempty"`
	// TellsNoAttempt is set for a member of release 0.4.0, which has none.
	TellsNoAttempt bool `json:",omitempty"`
	// Attempt is what a group's member was told, and RetryAfter the delay that it asked for when it failed.
	Attempt    uint64        `json:",omitempty"`
	RetryAfter time.Duration `json:",omitempty"`
	// Timer is the id of a timer, and Delay what it was set for.
	Timer string        `json:",omitempty"`
	Delay time.Duration `json:",omitempty"`
	// IfValue is the value whose revision a put names.
	IfValue *string `json:",omitempty"`

	Token     string `json:",omitempty"` // Its name.
	Writer    string `json:",omitempty"`
	Pipelined bool   `json:",omitempty"`
	Partial   bool   `json:",omitempty"`
	IfAbsent  bool   `json:",omitempty"`
	Key       string `json:",omitempty"` // An idempotency key.
	// Reused says that the key belongs to other events, and Resent that a producer sent the write on several calls.
	Reused, Resent bool `json:",omitempty"`
	// Split says that a fault left a minority that could serve clients.
	Split bool `json:",omitempty"`
	// Absent says that a fault put a node out of the others' reach.
	Absent bool `json:",omitempty"`
	// Planned says that the node was stopped cleanly or drained, which excuses no change of writer.
	Planned bool `json:",omitempty"`
	// Complete says that a look-up asked for the unheard too.
	Complete bool `json:",omitempty"`
	// Held is the reason that a listing gave, if it warned that it may list the dead.
	Held api.HoldReason `json:",omitempty"`
	// IfNext is the offset after the event that an append must follow, or 0 for none.
	IfNext       *uint64        `json:",omitempty"`
	TTL          time.Duration  `json:",omitempty"`
	Linger       *time.Duration `json:",omitempty"`
	MaxStaleness time.Duration  `json:",omitempty"`
	Retention    time.Duration  `json:",omitempty"`
	Start        time.Time      `json:",omitzero"` // When the record's clock read 0.
}

// An entry is a record of the log, or an instance in a listing.
type entry struct {
	Type          client.EventType `json:",omitempty"`
	Shard         uint32           `json:",omitempty"`
	Epoch, Offset uint64           `json:",omitempty"`
	Name          string
	// ID is unique to one write. It begins an event's payload, and is an
	// instance's endpoint. The ending of a lease has none.
	ID          string `json:",omitempty"`
	Sum         uint32 `json:",omitempty"`
	Instance    string `json:",omitempty"`
	Incarnation uint64 `json:",omitempty"`
	standing
}

// A standing says whether an instance may be offered. The answer to a write doesn't have it.
type standing struct {
	Unheard, Lock, Draining bool `json:",omitempty"`
}

// A span is the offsets [From, Next) of a shard that then held [Horizon, End).
type span struct {
	Shard                    uint32
	From, Next, End, Horizon uint64        `json:",omitempty"`
	Staleness                time.Duration `json:",omitempty"`
}

// A filter selects a stream, a service, a prefix of services or, if empty, everything.
type filter struct {
	Stream, Service, Prefix string `json:",omitempty"`
}

func (f filter) isRegistry() bool { return f.Service != "" || f.Prefix != "" }

func (f filter) matches(e entry) bool {
	switch event := e.Type == client.Appended; {
	case f.Stream != "":
		return event && e.Name == f.Stream
	case f.Service != "":
		return !event && e.Name == f.Service
	case f.Prefix != "":
		return !event && strings.HasPrefix(e.Name, f.Prefix)
	}
	return true
}

func (e entry) isEnding() bool { return e.Type == client.Deregistered || e.Type == client.Expired }

func (o *op) ok() bool { return o.Error == "" }

func (o *op) failedWith(cause error) bool { return o.Cause == cause.Error() }

func eventEntry(stream string, payload []byte) entry {
	id, _, _ := bytes.Cut(payload, []byte(" "))
	return entry{Name: stream, ID: string(id), Sum: crc32.ChecksumIEEE(payload)}
}

func instanceEntry(t client.EventType, in client.Instance) entry {
	e := entry{Type: t, Name: in.Service, Instance: in.Name, Incarnation: in.Incarnation}
	if !e.isEnding() {
		e.ID = in.Endpoint
		e.Sum = crc32.ChecksumIEEE(fmt.Append(nil, in.Meta, in.Draining, in.TTL))
		e.standing = standing{in.Unheard, in.Lock, in.Draining}
	}
	return e
}

func observedEntry(ev client.Event) entry {
	e := eventEntry(ev.Name, ev.Data)
	if ev.Type != client.Appended {
		e = instanceEntry(ev.Type, *ev.Instance)
	}
	e.Shard, e.Epoch, e.Offset = ev.Shard, ev.Epoch, ev.Offset
	return e
}

// A recorder writes ops to a file, one JSON object a line, from any goroutine.
type recorder struct {
	start time.Time
	file  *os.File

	mu  sync.Mutex
	out *bufio.Writer // It keeps its first error for close.
}

func newRecorder(path string) (*recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &recorder{start: time.Now(), file: file, out: bufio.NewWriterSize(file, 1<<20)}, nil
}

func (r *recorder) now() time.Duration { return time.Since(r.start) }

// finish records an op that has just ended with err.
func (r *recorder) finish(o op, err error) {
	o.Got = r.now()
	if err != nil {
		o.Error, o.Refused = err.Error(), errors.Is(err, client.ErrRefused)
		for _, cause := range []error{client.ErrConflict, client.ErrNoLease, client.ErrReplaced, client.ErrTrimmed, client.ErrLost, client.ErrBadCursor, client.ErrDenied, client.ErrNoTimer, errPartial, errUnplaced, errHandlerFailed} {
			if errors.Is(err, cause) {
				o.Cause = cause.Error()
			}
		}
	}
	line, _ := json.Marshal(o) // An op has nothing that can't be encoded.
	r.mu.Lock()
	defer r.mu.Unlock()
	r.out.Write(append(line, '\n'))
}

// finishWrite is finish for a write, whose entries get their acknowledged positions.
func (r *recorder) finishWrite(o op, ack client.Ack, err error) {
	o.Kind = kindWrite
	r.finishAs(o, ack, err)
}

// finishAs is finishWrite for an op that has its kind.
func (r *recorder) finishAs(o op, ack client.Ack, err error) {
	if ack.Writer != "" { // A repeat lacks it once its epoch is trimmed.
		o.Writer = fmt.Sprintf("%s/%d", ack.Writer, ack.WriterBoot)
	}
	if err == nil {
		for i := range o.Entries {
			e := &o.Entries[i]
			e.Shard, e.Epoch, e.Offset = ack.Shard, ack.Epoch, ack.Offset+uint64(i)
			if e.Type == client.Registered {
				e.Incarnation = ack.Incarnation()
			}
		}
	}
	r.finish(o, err)
}

func (r *recorder) close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.out.Flush(), r.file.Close())
}

func readRecord(path string) ([]op, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var ops []op
	for in := json.NewDecoder(bufio.NewReader(file)); ; {
		var o op
		if err := in.Decode(&o); err == io.EOF {
			return ops, nil
		} else if err != nil {
			return nil, fmt.Errorf("line %d of %s: %w", len(ops)+1, path, err)
		}
		ops = append(ops, o)
	}
}

// addFaults adds those that someone else injected. Each line of the file has the
// beginning and end of one, in Unix seconds by the recording machine's clock,
// and perhaps the word "absent" or "split".
func addFaults(ops []op, path string) ([]op, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	first := slices.IndexFunc(ops, func(o op) bool { return o.Kind == kindCluster })
	if first < 0 {
		return nil, errors.New("the record doesn't say when it starts")
	}
	since := func(unix float64) time.Duration { return time.UnixMilli(int64(unix * 1000)).Sub(ops[first].Start) }
	for line := range strings.Lines(string(text)) {
		var began, ended float64
		if _, err := fmt.Sscan(line, &began, &ended); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", path, line, err)
		}
		split := strings.Contains(line, "split")
		ops = append(ops, op{Kind: kindFault, Sent: since(began), Got: since(ended), Split: split, Absent: split || strings.Contains(line, "absent")})
	}
	return ops, nil
}
