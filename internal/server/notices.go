package server

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/certs"
)

// Two histories of a cluster may be out of each other's reach, while a client reaches both. That client carries
// api.NoticeExchange to and fro between a node of each, and the superseded one stops. It needs no token, since a
// recovery revokes them all, and so it is not trusted:
//
//   - A notice counts only if a node has signed it whose link would be accepted. Nobody can make one up, and a
//     drill with another authority stops nothing. Without TLS there is no such proof, and no notice.
//   - It must answer a challenge that this boot has made within challengeLasts. Otherwise a notice that
//     was kept could stop a history that an operator has chosen since.
//
// lab/model/histories has a model of that. Change it first.

const (
	challengeLasts = 10 * time.Second
	// A challenge is the time at which it was made, on the node's own clock, and a MAC of that.
	challengeBytes = 8 + sha256.Size
)

// A notary is a boot's side of exchanges of notices. It is safe for concurrent use.
type notary struct {
	// identity is nil without TLS.
	identity *certs.Identity
	addr     string
	secret   []byte
	// current is the node's map as of its last turn, or nil.
	current atomic.Pointer[shardmap.Map]
	// heed passes a true notice on to the node, without waiting.
	heed func(shardmap.Notice)
}

func newNotary(identity *certs.Identity, addr string, heed func(shardmap.Notice)) *notary {
	return &notary{identity: identity, addr: addr, secret: []byte(rand.Text()), heed: heed}
}

// follow takes the node's map after a turn. It writes only a new one, since other threads read it.
func (n *notary) follow(m *shardmap.Map) {
	if n.current.Load() != m {
		n.current.Store(m)
	}
}

// history returns the id of the node's history, or 0.
func (n *notary) history() uint64 {
	if m := n.current.Load(); m != nil {
		return m.History()
	}
	return 0
}

// answer takes what another node has said, and returns what is to be carried back, or nil.
// It costs about as much as a TLS handshake, so a caller without a node's certificate gets one for a connection.
func (n *notary) answer(theirs *api.NoticeExchange, at time.Duration) *api.NoticeExchange {
	m := n.current.Load()
	if n.identity == nil || m == nil || theirs.Cluster != m.Cluster {
		return nil
	}
	if n.isTrue(theirs, at) {
		if notice, err := shardmap.DecodeNotice(theirs.Notice); err == nil {
			n.heed(notice)
		}
	}
	own := &api.NoticeExchange{Cluster: m.Cluster, Challenge: n.challenge(at)}
	if len(theirs.Challenge) != challengeBytes {
		return own
	}
	own.Answered, own.Notice = theirs.Challenge, m.Notice(n.addr).Encode()
	signature, err := n.identity.Sign(slices.Concat(own.Answered, own.Notice))
	if err != nil {
		return nil
	}
	own.Certificates, own.Signature = signature.Chain, signature.Bytes
	return own
}

func (n *notary) challenge(at time.Duration) []byte {
	made := binary.BigEndian.AppendUint64(nil, uint64(at))
	mac := hmac.New(sha256.New, n.secret)
	mac.Write(made)
	return mac.Sum(made)
}

// isTrue reports whether a node has made theirs in answer to a recent challenge of this boot's.
func (n *notary) isTrue(theirs *api.NoticeExchange, at time.Duration) bool {
	if len(theirs.Answered) != challengeBytes {
		return false
	}
	made := time.Duration(binary.BigEndian.Uint64(theirs.Answered))
	if !hmac.Equal(theirs.Answered, n.challenge(made)) || at-made > challengeLasts {
		return false
	}
	signature := certs.Signature{Chain: theirs.Certificates, Bytes: theirs.Signature}
	return n.identity.Verify(slices.Concat(theirs.Answered, theirs.Notice), signature) == nil
}
