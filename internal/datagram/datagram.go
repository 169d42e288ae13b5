// Package datagram seals and opens the datagrams that travel beside a session.
//
//	| session id, 8 bytes | number, 8 bytes | message, and any padding | tag, 16 bytes |
//	 \-------------- authenticated ---------/ \------- encrypted ------/
//
// The cipher is AES-128-GCM, with a key for each direction, and the nonce is the number.
// A client numbers its requests from 1. An answer has its request's number, and a node
// takes each number once (Window), so no nonce is used twice under either key.
//
// With TLS the keys are exported from the connection. Without, the node sends them in the
// clear. They then keep out only those who can't see the connection, as TCP's own numbers do.
package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"

	"github.com/harborline/tideline/internal/frame"
)

const (
	// MaxBytes fits the least MTU of IPv6, with room for a tunnel's headers.
	MaxBytes = 1200
	// SecretBytes is the size of both keys together.
	SecretBytes = 2 * keyBytes

	keyBytes    = 16
	headerBytes = 16
	// overhead has the header, the tag and the message's length.
	overhead = headerBytes + 16 + 2

	exportLabel = "EXPORTER-tideline-datagrams"
)

var errForged = errors.New("the datagram is not this session's")

// Size returns the length of a datagram without padding, given that of its message.
func Size(messageBytes int) int { return messageBytes + overhead }

// Export returns the secret of a connection that has TLS, or nil if it has none.
func Export(conn net.Conn) ([]byte, error) {
	secured, ok := conn.(*tls.Conn)
	if !ok {
		return nil, nil
	}
	state := secured.ConnectionState()
	return state.ExportKeyingMaterial(exportLabel, nil, SecretBytes)
}

// Keys are one end's keys for one session. They are safe for concurrent use.
type Keys struct {
	session       uint64
	send, receive cipher.AEAD
}

// ClientKeys returns the keys of the end that sends requests.
func ClientKeys(session uint64, secret *[SecretBytes]byte) *Keys {
	return &Keys{session, newAEAD(secret[:keyBytes]), newAEAD(secret[keyBytes:])}
}

// NodeKeys returns the keys of the end that sends answers.
func NodeKeys(session uint64, secret *[SecretBytes]byte) *Keys {
	k := ClientKeys(session, secret)
	k.send, k.receive = k.receive, k.send
	return k
}

func newAEAD(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key)  // It fails only for a key of the wrong size.
	aead, _ := cipher.NewGCM(block) // It fails only for another cipher.
	return aead
}

// Seal appends a datagram to dst, padded to at least so many bytes.
func (k *Keys) Seal(dst []byte, number uint64, m frame.Message, least int) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint64(dst, k.session)
	dst = binary.LittleEndian.AppendUint64(dst, number)
	dst = frame.Marshal(append(dst, 0, 0), m)
	size := len(dst) - start - headerBytes - 2
	binary.LittleEndian.PutUint16(dst[start+headerBytes:], uint16(size))
	dst = append(dst, make([]byte, max(least-Size(size), 0))...)
	header, body := dst[start:start+headerBytes], dst[start+headerBytes:]
	return k.send.Seal(dst[:start+headerBytes], nonce(header), body, header)
}

// nonce is the number, after four bytes of the session's id.
func nonce(header []byte) []byte { return header[4:headerBytes] }

// SessionOf returns the id of the session that a datagram claims to be of, or 0.
func SessionOf(b []byte) uint64 {
	if len(b) < overhead || len(b) > MaxBytes {
		return 0
	}
	return binary.LittleEndian.Uint64(b)
}

// Open decrypts a datagram in place, and returns its message, unless it is forged or seen has had it.
func (k *Keys) Open(b []byte, seen *Window) (number uint64, message []byte, err error) {
	if SessionOf(b) == 0 || SessionOf(b) != k.session {
		return 0, nil, errForged
	}
	header, sealed := b[:headerBytes], b[headerBytes:]
	body, err := k.receive.Open(sealed[:0], nonce(header), sealed, header)
	if err != nil {
		return 0, nil, errForged
	}
	size := int(binary.LittleEndian.Uint16(body))
	if size > len(body)-2 {
		return 0, nil, errForged
	}
	number = binary.LittleEndian.Uint64(header[8:])
	if err := seen.take(number); err != nil {
		return 0, nil, err
	}
	return number, body[2 : 2+size], nil
}

var errReplayed = errors.New("the datagram is a repeat, or too old to tell")

// A Window remembers which of the latest 64 numbers have been seen. The zero Window has seen none.
type Window struct {
	highest uint64
	// seen has bit i set if highest-i has been.
	seen uint64
}

func (w *Window) take(number uint64) error {
	if number > w.highest {
		w.seen, w.highest = w.seen<<(number-w.highest)|1, number
		return nil
	}
	age := w.highest - number
	if age >= 64 || w.seen&(1<<age) != 0 {
		return errReplayed
	}
	w.seen |= 1 << age
	return nil
}
