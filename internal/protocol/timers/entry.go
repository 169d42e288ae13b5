package timers

import (
	"encoding/binary"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// An entry is a timer in one string.
// Entries sort by stream and then by id. Checkpoints have them as they are, so the layout is fixed:
//
//	stream | " " | id | 0 | doubts (1 byte) | uvarints: time, revision, tenant, length of headers | headers | payload
//
// The empty entry is no timer.
type entry string

// doubts says which unsure records have been about a timer since it was last set by a sure one.
type doubts uint8

const (
	// unsureChange is its setting, a cancellation or its stream's deletion.
	unsureChange doubts = 1 << iota
	unsureEvent
)

// A Timer is a decoded entry. It shares that one's memory.
type Timer struct {
	Stream, ID string
	AtMs       int64
	// Headers are encoded, and lack api.TimerHeader.
	Headers, Data string
	// Tenant is charged for it.
	Tenant access.Tenant

	revision uint64
	doubts   doubts
}

func (c change) entry(stream string, offset record.Offset) entry {
	return Timer{
		Stream: stream, ID: c.ID, AtMs: c.AtMs, Headers: string(c.Headers), Data: string(c.Data),
		Tenant: c.Tenant, revision: machine.Revision(offset), doubts: c.Doubts,
	}.encode()
}

func (t Timer) encode() entry {
	var room [2 + 4*binary.MaxVarintLen64]byte
	numbers := append(room[:0], 0, byte(t.doubts))
	for _, n := range [...]uint64{uint64(t.AtMs), t.revision, uint64(t.Tenant), uint64(len(t.Headers))} {
		numbers = binary.AppendUvarint(numbers, n)
	}
	return entry(t.Stream + " " + t.ID + string(numbers) + t.Headers + t.Data)
}

// key returns its api.TimerKey.
func (e entry) key() string {
	key, _, _ := strings.Cut(string(e), "\x00")
	return key
}

// decode is for an entry that is well formed, or empty.
func (e entry) decode() Timer {
	t, _ := e.parse()
	return t
}

func (e entry) parse() (t Timer, ok bool) {
	key, rest, _ := strings.Cut(string(e), "\x00")
	t.Stream, t.ID, ok = strings.Cut(key, " ")
	if !ok || rest == "" {
		return Timer{}, false
	}
	t.doubts, rest = doubts(rest[0]), rest[1:]
	var numbers [4]uint64
	for i := range numbers {
		n, size := binary.Uvarint([]byte(rest[:min(len(rest), binary.MaxVarintLen64)]))
		if size <= 0 {
			return Timer{}, false
		}
		numbers[i], rest = n, rest[size:]
	}
	if numbers[3] > uint64(len(rest)) {
		return Timer{}, false
	}
	t.AtMs = int64(numbers[0])
	t.revision = numbers[1]
	t.Tenant = access.Tenant(numbers[2])
	t.Headers, t.Data = rest[:numbers[3]], rest[numbers[3]:]
	return t, true
}

func chargeFor(names, headers, data int) int { return api.TimerEntryBytes + names + headers + data }

func (t Timer) charge() machine.Charge {
	return machine.Charge{Tenant: t.Tenant, Bytes: chargeFor(len(t.Stream)+len(t.ID), len(t.Headers), len(t.Data))}
}

func (e entry) charge() machine.Charge {
	if e == "" {
		return machine.Charge{}
	}
	return e.decode().charge()
}

// EventHeaders returns the encoded headers of its event.
func (t Timer) EventHeaders() []byte { return api.WithHeader([]byte(t.Headers), api.TimerHeader, t.ID) }
