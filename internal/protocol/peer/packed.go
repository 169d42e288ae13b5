package peer

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/pages"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/reuse"
)

// The messages of an open epoch are sent about once for each record or renewal,
// so they are packed as plain varints instead of going through the codec's reflection.
// So are leases' timers, which come by the thousand and hold up the heartbeats behind them.

var errPacked = errors.New("malformed packed messages")

func (e *Envelope) pack(b []byte) []byte {
	b = pack(b, e.From.Cluster, e.From.History, uint64(e.From.Node), uint64(e.From.Boot), uint64(len(e.From.Addr)))
	b = pack(append(b, e.From.Addr...), uint64(len(e.Replicates)))
	for i := range e.Replicates {
		m := &e.Replicates[i]
		b = pack(b, uint64(m.Run.Shard), uint64(m.Run.Epoch), uint64(m.Run.First), uint64(m.Commit), bit(m.Poll), uint64(len(m.Run.Records)))
		for _, r := range m.Run.Records {
			b = append(pack(b, uint64(len(r))), r...)
		}
	}
	b = pack(b, uint64(len(e.Acks)))
	for _, m := range e.Acks {
		b = pack(b, uint64(m.At.Shard), uint64(m.At.Epoch), uint64(m.Synced), bit(m.Gap), uint64(m.Tail))
	}
	b = pack(b, uint64(len(e.ReadIndexes)))
	for _, m := range e.ReadIndexes {
		b = m.pack(b)
	}
	b = pack(b, uint64(len(e.ReadIndexAcks)))
	for _, m := range e.ReadIndexAcks {
		b = pack(m.ReadIndex.pack(b), uint64(m.Applied), uint64(m.Saved), bit(m.Ready), uint64(m.ForkedIn))
	}
	b = pack(b, uint64(len(e.Batches)))
	for i := range e.Batches {
		b = e.Batches[i].pack(b)
	}
	b = pack(b, uint64(len(e.Timers)))
	for _, m := range e.Timers {
		b = m.pack(b)
	}
	return b
}

func (m Timers) pack(b []byte) []byte {
	b = pack(b, uint64(m.At.Shard), uint64(m.At.Epoch), uint64(m.Age), m.Before, m.After, uint64(len(m.DelayedBy)))
	b = pack(append(b, m.DelayedBy...), uint64(len(m.Leases)))
	for _, t := range m.Leases {
		s := t.Silence
		b = pack(b, t.Incarnation, uint64(t.Lapse.Left), uint64(t.Lapse.Graced), uint64(t.Expiry.Left), uint64(t.Expiry.Graced), uint64(t.Among))
		b = pack(b, uint64(s.Length), uint64(s.Held), uint64(s.CutOff), bit(s.NeverRenewed), bit(s.Guessed), bit(s.InCrowd))
	}
	b = pack(b, uint64(len(m.Usual)))
	for _, usual := range m.Usual {
		b = pack(b, uint64(usual.Tenant), usual.Thousandths)
	}
	return b
}

func (u *unpacker) timers() Timers {
	return Timers{At: u.at(), Age: u.duration(), Before: u.number(), After: u.number(), DelayedBy: string(u.bytes()), Leases: list(u, (*unpacker).timer), Usual: list(u, (*unpacker).usual)}
}

func (u *unpacker) usual() Usual {
	return Usual{Tenant: access.Tenant(u.number()), Thousandths: u.number()}
}

func (u *unpacker) countdown() Countdown { return Countdown{Left: u.duration(), Graced: u.duration()} }

func (u *unpacker) timer() Timer {
	return Timer{Incarnation: u.number(), Lapse: u.countdown(), Expiry: u.countdown(), Among: uint32(u.number()), Silence: Silence{
		Length: u.duration(), Held: u.duration(), CutOff: u.duration(),
		NeverRenewed: u.number() != 0, Guessed: u.number() != 0, InCrowd: u.number() != 0,
	}}
}

func (m ReadIndex) pack(b []byte) []byte {
	return pack(b, uint64(m.At.Shard), uint64(m.At.Epoch), uint64(m.Stamp))
}

// unpack returns what follows the packed messages. Neither points into b: the records all point into one copy of it.
func (e *Envelope) unpack(b []byte) (rest []byte, err error) {
	u := unpackers.Get()
	u.rest, u.err, u.owned = b, nil, false
	e.From = Sender{Cluster: u.number(), History: u.number(), Node: shardmap.NodeID(u.number()), Boot: shardmap.Boot(u.number()), Addr: u.addr()}
	for range u.count() {
		e.unpackReplicate(u)
	}
	for range u.count() {
		e.Acks = append(e.Acks, Ack{At: u.at(), Synced: u.offset(), Gap: u.number() != 0, Tail: u.offset()})
	}
	for range u.count() {
		e.ReadIndexes = append(e.ReadIndexes, u.probe())
	}
	for range u.count() {
		ack := ReadIndexAck{ReadIndex: u.probe(), Applied: u.offset(), Saved: u.offset(), Ready: u.number() != 0, ForkedIn: record.Epoch(u.number())}
		e.ReadIndexAcks = append(e.ReadIndexAcks, ack)
	}
	e.Batches = list(u, (*unpacker).batch)
	e.Timers = list(u, (*unpacker).timers)
	if len(u.rest) > 0 {
		u.own()
	}
	rest, err, u.rest = u.rest, u.err, nil
	unpackers.Put(u)
	return rest, err
}

func (e *Envelope) unpackReplicate(u *unpacker) {
	at, first := u.at(), len(e.records)
	m := Replicate{Run: record.Run{Shard: at.Shard, Epoch: at.Epoch, First: u.offset()}, Commit: u.offset(), Poll: u.number() != 0}
	for left := u.count(); left > 0; left-- {
		r := record.Record(u.bytes())
		if r.Check() != nil || left == 1 && r.More() {
			u.rest, u.err = nil, errPacked
			return
		}
		e.records = append(e.records, r)
	}
	if end := len(e.records); end > first {
		m.Run.Records = e.records[first:end:end]
	}
	e.Replicates = append(e.Replicates, m)
}

func (u *unpacker) probe() ReadIndex        { return ReadIndex{At: u.at(), Stamp: u.duration()} }
func (u *unpacker) duration() time.Duration { return time.Duration(u.number()) }
func (u *unpacker) offset() record.Offset   { return record.Offset(u.number()) }

func (u *unpacker) at() At {
	return At{Shard: record.ShardID(u.number()), Epoch: record.Epoch(u.number())}
}

// list reads a count and that many items. It is nil if there are none.
func list[T any](u *unpacker, item func(*unpacker) T) (items []T) {
	if n := u.count(); n > 0 {
		items = make([]T, n)
	}
	for i := range items {
		items[i] = item(u)
	}
	return items
}

func pack(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// An unpacker returns zeros once it has met an error.
type unpacker struct {
	rest []byte
	err  error
	// owned is set once rest is a copy, which messages may point into.
	owned bool
	// addrs has the last few senders' addresses, of which oldest is replaced next.
	addrs  [16]string
	oldest int
	// appends keeps those that are forwarded.
	appends flat.Decoder
}

var unpackers reuse.Pool[unpacker]

func (u *unpacker) number() uint64 {
	n, size := binary.Uvarint(u.rest)
	if size <= 0 {
		u.rest, u.err = nil, errPacked
		return 0
	}
	u.rest = u.rest[size:]
	return n
}

// count reads how many things follow, each of which takes at least a byte.
func (u *unpacker) count() int {
	n := u.number()
	if n > uint64(len(u.rest)) {
		u.rest, u.err = nil, errPacked
		return 0
	}
	return int(n)
}

func (u *unpacker) addr() string {
	addr := u.borrow()
	for i := range u.addrs {
		if u.addrs[i] == string(addr) {
			return u.addrs[i]
		}
	}
	known := string(addr)
	u.addrs[u.oldest], u.oldest = known, (u.oldest+1)%len(u.addrs)
	return known
}

func (u *unpacker) own() {
	if !u.owned {
		u.rest, u.owned = pages.Clone(u.rest), true
	}
}

// bytes reads a length and that many bytes, which the caller may keep.
func (u *unpacker) bytes() []byte {
	u.own()
	return u.borrow()
}

// borrow is bytes for a caller that keeps nothing.
func (u *unpacker) borrow() []byte {
	n := u.count()
	b := u.rest[:n:n]
	u.rest = u.rest[n:]
	return b
}
