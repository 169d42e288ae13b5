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
	"reflect"
	"slices"

	"github.com/harborline/tideline/internal/pages"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Version is the version of the protocol between nodes. A node takes no link of another.
const Version = 12

const (
	// MaxEnvelopeBytes bounds an encoded envelope. The largest hold a checkpoint.
	MaxEnvelopeBytes = 256 << 20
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
	Node    shardmap.NodeID
	Boot    shardmap.Boot
	Addr    string
}

// Replica returns the name that a segment would have for the sender.
func (s Sender) Replica() shardmap.Replica { return shardmap.Replica{Node: s.Node, Boot: s.Boot} }

// An Envelope must not be modified once it is sent.
type Envelope struct {
	From Sender `cbor:"-"`

	Heartbeat *Heartbeat  `cbor:"2,keyasint,omitempty"`
	Pong      *Ping       `cbor:"20,keyasint,omitempty"`
	Loads     *LoadReport `cbor:"21,keyasint,omitempty"`
	// A RollCall is answered at once by Present. See node/rollcall.go.
	RollCall bool `cbor:"56,keyasint,omitempty"`
	Present  bool `cbor:"57,keyasint,omitempty"`
	// Thawing says that the sender has been paused, and takes no token yet.
	Thawing bool `cbor:"178,keyasint,omitempty"`
	// Hears names members that the sender has just heard, and whose link with the receiver has failed.
	Hears []shardmap.NodeID `cbor:"190,keyasint,omitempty"`
	// Lost tells a node that has just started how long members have been out of reach.
	// LostOrLater has those that the sender lost as it was cut off itself, so that they may have gone later.
	Lost        []Lost `cbor:"197,keyasint,omitempty"`
	LostOrLater []Lost `cbor:"207,keyasint,omitempty"`
	// RenewalsStuck says that the sender has renewals for the receiver, and no way to forward them.
	// StuckFor asks the receiver to say so to members that the sender can't reach.
	RenewalsStuck bool              `cbor:"59,keyasint,omitempty"`
	StuckFor      []shardmap.NodeID `cbor:"177,keyasint,omitempty"`
	Crowds        []Crowd           `cbor:"58,keyasint,omitempty"`
	Silent        []Silent          `cbor:"159,keyasint,omitempty"`

	// The epoch store.
	StatusRequest *StatusRequest `cbor:"3,keyasint,omitempty"`
	RaftStatus    *RaftStatus    `cbor:"4,keyasint,omitempty"`
	Join          *Join          `cbor:"5,keyasint,omitempty"`
	Raft          [][]byte       `cbor:"6,keyasint,omitempty"`
	Proposals     []Proposal     `cbor:"7,keyasint,omitempty"`
	// Map is for a writer that may have no way to ask for it.
	Map []byte `cbor:"29,keyasint,omitempty"`
	// Tokens comes with records and confirmations, for a node whose map may lack a revocation.
	Tokens *LiveTokens `cbor:"140,keyasint,omitempty"`

	// An open epoch. Deposed tells a writer that its epoch is sealed, and no more.
	Replicates    []Replicate    `cbor:"-"`
	Acks          []Ack          `cbor:"-"`
	ReadIndexes   []ReadIndex    `cbor:"-"`
	ReadIndexAcks []ReadIndexAck `cbor:"-"`
	Deposed       []At           `cbor:"12,keyasint,omitempty"`
	ExpiryPauses  []ExpiryPause  `cbor:"55,keyasint,omitempty"`

	// Changing the epoch.
	Seals  []At     `cbor:"13,keyasint,omitempty"`
	Sealed []Sealed `cbor:"14,keyasint,omitempty"`
	Copies []Copy   `cbor:"15,keyasint,omitempty"`
	Copied []Copy   `cbor:"16,keyasint,omitempty"`
	Timers []Timers `cbor:"-"`

	// Forwarding for clients.
	Batches []Batch `cbor:"-"`

	Fetches []Fetch   `cbor:"18,keyasint,omitempty"`
	Fetched []Fetched `cbor:"19,keyasint,omitempty"`

	// HistoryAsks asks a home whether it has all that is retained before an epoch, and HistoryHeld returns it as a yes.
	HistoryAsks []HistoryAsk `cbor:"130,keyasint,omitempty"`
	HistoryHeld []HistoryAsk `cbor:"131,keyasint,omitempty"`
}

// Encode appends the envelope's bytes to dst: the packed messages, and then the
// others through the codec, if there are any.
func (e *Envelope) Encode(dst []byte) []byte {
	dst = e.pack(dst)
	others := *e
	others.From, others.Replicates, others.Acks, others.ReadIndexes, others.ReadIndexAcks, others.Batches = Sender{}, nil, nil, nil, nil, nil
	others.Timers = nil
	if reflect.ValueOf(&others).Elem().IsZero() {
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
	for _, m := range e.Replicates {
		for _, r := range m.Run.Records {
			size += len(r)
		}
	}
	for _, m := range e.Fetched {
		size += m.Page.Bytes + len(m.Checkpoint)
	}
	for _, b := range e.Batches {
		for i := range b.Messages {
			size += b.Messages[i].Weight()
		}
	}
	for _, m := range e.Raft {
		size += len(m)
	}
	return size
}

// Decode parses and checks what Encode returned. It keeps nothing of b.
func Decode(b []byte) (*Envelope, error) {
	e := new(Envelope)
	others, err := e.unpack(pages.Clone(b))
	if err == nil && len(others) > 0 {
		err = codec.Decode(others, e)
	}
	if err != nil {
		return nil, fmt.Errorf("decode envelope: %w", err)
	}
	if e.From.Node == 0 || e.From.Boot == 0 {
		return nil, errors.New("decode envelope: no sender")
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
	From    Sender
	parcels []parcel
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
	o.parcels = append(o.parcels, parcel{addr, lane, new(Envelope)})
	return o.parcels[len(o.parcels)-1].envelope
}

// Flush passes each envelope to send, which may put more in the outbox.
func (o *Outbox) Flush(send func(addr string, lane Lane, e *Envelope)) {
	parcels := o.parcels
	o.parcels = nil
	for _, p := range parcels {
		if p.addr != "" {
			p.envelope.From = o.From
			send(p.addr, p.lane, p.envelope)
		}
	}
}
