// Package peer is what nodes say to each other.
//
// Messages travel in envelopes, each holding all that one node has for another
// on one lane, whatever the shard. An envelope may be lost, late, repeated or
// overtaken, and every handler must be safe against each.
//
// On the wire, an envelope is its sender, the messages of open epochs and forwarded
// ones as varints (packed.go), and then any others as CBOR.
package peer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/tideline/internal/pages"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// This release speaks the protocol between nodes from OldestVersion to Version, and links with any
// node whose range overlaps that. Raise Version when messages are added. An older node skips those, so
// one that it must understand waits for an api.ClusterVersion. So does any change to the packed messages.
const (
	OldestVersion = 13
	Version       = 13
)

const (
	// MaxEnvelopeBytes bounds an encoded envelope. The largest hold a checkpoint.
	MaxEnvelopeBytes = 1 << 30
	// fullBulkBytes is the Weight at which an envelope of the bulk lane takes no more
	// messages. Without it, the answers of one turn could add up to more than
	// MaxEnvelopeBytes, and the receiver would refuse them all.
	fullBulkBytes = 1 << 20
	// MaxCheckpointBytes is the largest checkpoint that is sure to fit in an envelope.
	// Weight leaves out the framing of the other messages, so they get ample room.
	MaxCheckpointBytes = MaxEnvelopeBytes - 64*fullBulkBytes
)

// A Lane has a connection of its own, so that no lane waits behind another.
type Lane uint8

const (
	// Control carries small messages that must be prompt.
	Control Lane = iota
	Replication
	// Bulk carries old records and checkpoints.
	Bulk
	// These carry clients' requests that one node forwards to another, and the answers.
	ForwardedRenewals
	ForwardedWrites
	ForwardedReads
	Lanes
)

func (l Lane) String() string {
	return [Lanes]string{"control", "replication", "bulk", "forwarded renewals", "forwarded writes", "forwarded reads"}[l]
}

// An Inflow counts what a lane has brought since it last had no connection.
type Inflow struct {
	Envelopes uint64
	// Pieces counts the times that bytes came, and ended no envelope.
	Pieces uint64
}

// A Sender is who an envelope is from.
type Sender struct {
	// Cluster is 0 from a node that is in none yet.
	Cluster uint64
	// History is that of the sender's map, or 0 if it has none.
	History uint64
	Node    shardmap.NodeID
	Boot    shardmap.Boot
	Addr    string
}

// Replica returns the name that a segment would have for the sender.
func (s Sender) Replica() shardmap.Replica { return shardmap.Replica{Node: s.Node, Boot: s.Boot} }

// An Envelope has one part for each subject, in a file of its own and with its own
// CBOR keys. A receiver skips keys that it doesn't know, so a key is never reused.
// An envelope must not be modified once it is sent.
type Envelope struct {
	From Sender `cbor:"-"`

	HealthMessages  `cbor:"1,keyasint,omitempty"`
	MetaMessages    `cbor:"2,keyasint,omitempty"`
	LeaseMessages   `cbor:"3,keyasint,omitempty"`
	ShardMessages   `cbor:"4,keyasint,omitempty"`
	HistoryMessages `cbor:"5,keyasint,omitempty"`
	ForwardMessages `cbor:"6,keyasint,omitempty"`

	// records has the lists of records of all Replicates, end to end.
	records []record.Record
	// fromOutbox is set if an Outbox made it, which sends each envelope once and then forgets it.
	fromOutbox bool
}

// Encode appends the envelope's bytes to dst: the packed messages, and then the
// others through the codec, if there are any.
func (e *Envelope) Encode(dst []byte) []byte {
	dst = e.pack(dst)
	if !e.hasCodedMessages() {
		return dst
	}
	for _, m := range e.Fetched {
		if len(m.Checkpoint) > fullBulkBytes {
			dst = pages.Grow(dst, e.Weight()+fullBulkBytes) // With room for the framing.
		}
	}
	return codec.Append(dst, e)
}

// Weight returns the size of the parts of an envelope that can be large.
func (e *Envelope) Weight() (size int) {
	for i := range e.Replicates {
		for _, r := range e.Replicates[i].Run.Records {
			size += len(r)
		}
	}
	for _, m := range e.Fetched {
		size += m.Page.Bytes + len(m.Checkpoint) + len(m.Piece)
	}
	for _, b := range e.Batches {
		for i := range b.Messages {
			size += b.Messages[i].Weight()
		}
	}
	for _, run := range e.Tails {
		for _, r := range run.Records {
			size += len(r)
		}
	}
	for _, m := range e.Raft {
		size += len(m)
	}
	return size
}

// Decode parses and checks what Encode returned. It keeps nothing of b.
func Decode(b []byte) (*Envelope, error) {
	e := envelopes.Get()
	others, err := e.unpack(b)
	if err == nil && len(others) > 0 {
		err = codec.Decode(others, e)
	}
	if err != nil {
		return nil, fmt.Errorf("decode envelope: %w", err)
	}
	if e.From.Node == 0 || e.From.Boot == 0 {
		return nil, errors.New("decode envelope: no sender")
	}
	for _, run := range e.Tails {
		if slices.ContainsFunc(run.Records, func(r record.Record) bool { return r.Check() != nil }) {
			return nil, errors.New("decode envelope: malformed record in a tail")
		}
	}
	for _, f := range e.Fetched {
		if slices.ContainsFunc(f.Page.Entries, func(e record.Entry) bool { return e.Record.Check() != nil }) {
			return nil, errors.New("decode envelope: malformed record")
		}
	}
	return e, nil
}

// An Outbox gathers messages into envelopes until it is flushed.
type Outbox struct {
	// From is stamped on each envelope when it is sent.
	From Sender
	// spare is the memory of the parcels that were last flushed.
	parcels, spare []parcel
}

type parcel struct {
	addr     string
	lane     Lane
	envelope *Envelope
}

// To returns the envelope to put messages for addr in. Those for "", the
// address of a node that is no longer a member, go nowhere.
func (o *Outbox) To(addr string, lane Lane) *Envelope {
	for i := range slices.Backward(o.parcels) {
		if p := &o.parcels[i]; p.lane == lane && p.addr == addr {
			if lane == Bulk && p.envelope.Weight() >= fullBulkBytes {
				break
			}
			return p.envelope
		}
	}
	e := envelopes.Get()
	e.fromOutbox = true
	o.parcels = append(o.parcels, parcel{addr, lane, e})
	return e
}

// Flush passes each envelope to send, which may put more in the outbox.
func (o *Outbox) Flush(send func(addr string, lane Lane, e *Envelope)) {
	parcels := o.parcels
	o.parcels, o.spare = o.spare, nil
	for _, p := range parcels {
		if p.addr != "" {
			p.envelope.From = o.From
			send(p.addr, p.lane, p.envelope)
		}
	}
	clear(parcels)
	o.spare = parcels[:0]
}
