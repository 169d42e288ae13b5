package peer

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/flat"
)

// forwardedOverhead is added to a forwarded message's size, so that small ones are bounded too.
const forwardedOverhead = 256

// ForwardMessages is the part of an envelope that carries clients' requests, and their answers.
type ForwardMessages struct {
	Batches []Batch `cbor:"-"`
}

// A Batch is what one end of a forwarding channel sends in one turn. See package relay.
type Batch struct {
	Lane Lane
	// From and To are the ids that the two ends chose. To is 0 in a request to open a channel.
	From, To uint64
	// Reset says that the sender has no such channel. The fields below are then unset.
	Reset bool
	// Number counts the sender's batches on the channel, from 0.
	Number uint64
	// Received is the total Weight of the messages that the sender has had on the channel.
	Received uint64
	// SentAt is on the sender's clock.
	SentAt   time.Duration
	Messages []Forwarded
}

// A Forwarded message belongs to one client's stream. It has a request, an answer, Read or Close.
type Forwarded struct {
	Stream uint64
	// Bytes is the encoded size of the request or the answer.
	Bytes int

	// Request comes with the serial and the tenant of the client's token. Any other
	// message has the Tenant too, but only while it is queued at its sender.
	Request *api.Request
	// Append takes the place of Request, unless it is zero.
	Append flat.Append
	Token  access.TokenID
	Tenant access.Tenant
	// An answer is sent as Answer or Flat, and arrives as Encoded. It comes with a time on the relay's clock that it was made after.
	Answer    *api.Response
	Flat      flat.Answer
	Encoded   []byte
	MadeAfter time.Duration
	// Read is the Weight of further answers that the client's connection has had room for.
	// For stream 0 it states a spacing instead: see relay/spacing.go.
	Read int
	// Close ends the stream. From a target, it asks the relay to.
	Close bool
}

// IsRequest reports whether m has one, in either form.
func (m *Forwarded) IsRequest() bool { return m.Request != nil || m.Append.Encoded != nil }

// relayBit is set in the id of a relay's end of a channel, so that a node's driver can tell whom a batch is for.
// Only the node that has chosen an id reads anything into it.
const relayBit = 2

// RelaysID makes the id of a relay's end from a random number.
func RelaysID(random uint64) uint64 { return random | relayBit }

// TargetsID makes the id of a target's end from a random number.
func TargetsID(random uint64) uint64 { return random&^relayBit | 1 }

// TakeAnswers removes the batches that are for the receiver's relay, and returns them. The rest are for its node.
func (m *ForwardMessages) TakeAnswers() (answers []Batch) {
	m.Batches = slices.DeleteFunc(m.Batches, func(b Batch) bool {
		if b.To&relayBit != 0 {
			answers = append(answers, b)
		}
		return b.To&relayBit != 0
	})
	return answers
}

// Weight returns what the message counts for in windows and queues.
func (m *Forwarded) Weight() int { return m.Bytes + forwardedOverhead }

// The kinds of Forwarded on the wire.
const (
	forwardedRequest = iota
	forwardedAnswer
	forwardedRead
	forwardedClose
)

func (m *Batch) pack(b []byte) []byte {
	b = pack(b, uint64(m.Lane), m.From, m.To, bit(m.Reset), m.Number, m.Received, uint64(m.SentAt), uint64(len(m.Messages)))
	for i := range m.Messages {
		b = m.Messages[i].pack(b)
	}
	return b
}

func (m *Forwarded) pack(b []byte) []byte {
	switch {
	case m.Request != nil:
		return packMessage(pack(b, m.Stream, forwardedRequest, uint64(m.Token), uint64(m.Tenant)), m.Request)
	case m.Append.Encoded != nil:
		return append(pack(b, m.Stream, forwardedRequest, uint64(m.Token), uint64(m.Tenant), uint64(m.Bytes)), m.Append.Encoded...)
	case m.Flat != nil:
		return m.Flat.Encode(pack(b, m.Stream, forwardedAnswer, uint64(m.MadeAfter), uint64(m.Bytes)))
	case m.Encoded != nil:
		return append(pack(b, m.Stream, forwardedAnswer, uint64(m.MadeAfter), uint64(m.Bytes)), m.Encoded...)
	case m.Answer != nil:
		return packMessage(pack(b, m.Stream, forwardedAnswer, uint64(m.MadeAfter)), m.Answer)
	case m.Close:
		return pack(b, m.Stream, forwardedClose)
	}
	return pack(b, m.Stream, forwardedRead, uint64(m.Read))
}

type protoMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func packMessage(b []byte, m protoMessage) []byte {
	size := m.SizeVT()
	b = slices.Grow(pack(b, uint64(size)), size)
	_, _ = m.MarshalToSizedBufferVT(b[len(b) : len(b)+size]) // The generated code never fails.
	return b[:len(b)+size]
}

func (u *unpacker) batch() Batch {
	return Batch{
		Lane: Lane(u.number()), From: u.number(), To: u.number(), Reset: u.number() != 0,
		Number: u.number(), Received: u.number(), SentAt: time.Duration(u.number()),
		Messages: list(u, (*unpacker).forwarded),
	}
}

func (u *unpacker) forwarded() Forwarded {
	m := Forwarded{Stream: u.number()}
	var err error
	switch u.number() {
	case forwardedRequest:
		m.Token, m.Tenant = access.TokenID(u.number()), access.Tenant(u.number())
		encoded := u.borrow()
		m.Bytes = len(encoded)
		if u.appends.Decode(encoded) != nil {
			m.Append = u.appends.Copy(encoded)
		} else {
			m.Request = new(api.Request)
			err = m.Request.UnmarshalVT(encoded)
		}
	case forwardedAnswer:
		m.MadeAfter = time.Duration(u.number())
		m.Encoded = u.bytes()
		m.Bytes = len(m.Encoded)
	case forwardedRead:
		m.Read = int(u.number())
	case forwardedClose:
		m.Close = true
	default:
		err = errPacked
	}
	if err != nil {
		u.rest, u.err = nil, errPacked
	}
	return m
}
