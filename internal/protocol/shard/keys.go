package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/dedup"
	"github.com/harborline/tideline/internal/protocol/record"
)

// This file turns a write's idempotency key into the form that the log keeps. Every
// node must compute the same hashes for ever: otherwise a retry after a failover would
// be stored twice, or refused.

// keyOf returns the key of a write that has one.
//
// It is private to the token and to the stream or service. The hash is cryptographic,
// so that no one can work out a key that meets another token's.
func keyOf(token access.TokenID, w *api.Write) *record.Key {
	var scratch [16 + api.MaxNameBytes + api.MaxKeyBytes]byte
	scope := binary.LittleEndian.AppendUint64(scratch[:0], uint64(token))
	scope = append(scope, bit(w.Register != nil), byte(len(w.Name)))
	scope = append(append(scope, w.Name...), w.IdempotencyKey...)
	sum := sha256.Sum256(scope)
	return new(record.NewKey(record.KeyID(sum[:]), hashContents(w)))
}

// hashContents covers what the caller asked for. It leaves out an instance's holder,
// which differs when a call is repeated through another API, and the fence, so that
// a lock's next holder can repeat what the last one may have written.
func hashContents(w *api.Write) uint64 {
	var h contentsHash
	h.Reset()
	if in := w.Register; in != nil {
		h.number(uint64(bit(w.IfAbsent)))
		h.number(uint64(bit(in.Draining)))
		h.number(uint64(in.TtlMs))
		h.text(in.Instance)
		h.text(in.Endpoint)
		for _, name := range slices.Sorted(maps.Keys(in.Meta)) {
			h.text(name)
			h.text(in.Meta[name])
		}
		if in.LingerMs != nil { // Keys in the log from before there were lingers keep their hash.
			h.number(uint64(*in.LingerMs))
		}
		if w.Replaces != nil {
			h.text("replaces")
			h.number(*w.Replaces)
		}
		return h.Sum64()
	}
	h.number(uint64(bit(w.IfNext != nil)))
	h.number(w.GetIfNext())
	for _, event := range w.Events {
		h.number(uint64(len(event)))
		_, _ = h.Write(event)
	}
	if len(w.Headers) > 0 { // Keys from before there were headers keep their hash.
		h.number(math.MaxUint64) // No event is so long.
		_, _ = h.Write(w.Headers)
	}
	return h.Sum64()
}

// A contentsHash never fails to write.
type contentsHash struct{ xxhash.Digest }

func (h *contentsHash) number(n uint64) {
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], n)
	_, _ = h.Write(b[:])
}

func (h *contentsHash) text(s string) {
	h.number(uint64(len(s)))
	_, _ = h.WriteString(s)
}

// answerRepeats returns answer for a write with a key: a repeat gets the first outcome.
// in is the instance that the write registers, or nil.
func (s *shard) answerRepeats(session *Session, key *record.Key, in *api.Instance, arrived time.Duration, answer func(dedup.Outcome)) func(dedup.Outcome) {
	// Only the names are kept. The write may be refused, and then nobody is charged for the rest.
	service, instance := in.GetService(), in.GetInstance()
	return func(o dedup.Outcome) {
		if o.Refusal != dedup.Repeated {
			answer(o)
			return
		}
		first := s.FirstOutcome(*key)
		if instance != "" && first.Status == dedup.Committed && api.Code(first.Refusal) == api.Code_OK {
			s.renewRepeat(session, service, instance, arrived, first, answer)
		} else {
			answer(first)
		}
	}
}

// renewRepeat answers a repeated registration as a renewal of the incarnation that the
// first one began. Its caller counts the TTL from the repeat, and may not know that it is one.
func (s *shard) renewRepeat(session *Session, service, instance string, arrived time.Duration, first dedup.Outcome, answer func(dedup.Outcome)) {
	renewal := &api.Renew{Service: service, Instance: instance, Incarnation: uint64(first.Offset) + 1}
	s.renewAndConfirm(session, renewal, arrived, func(code api.Code) {
		if code == api.Code_RETRY {
			// To a write, RETRY says that it was not numbered, and the repeat was.
			answer(dedup.Outcome{Status: dedup.Interrupted})
			return
		}
		first.Refusal = byte(code)
		answer(first)
	})
}

// checkKey refuses a write whose idempotency key is not new, or has no room.
func (s *shard) checkKey(w *write) verdict {
	if w.key == nil {
		return admitted
	}
	switch s.Dedup().CheckKey(*w.key, dedup.KeyDates{Mark: w.KeyMark, Known: w.KeyKnown}, w.session.Tenant(), len(w.Events), s.Info().Lost) {
	case dedup.KeyRepeated:
		w.repeatsStored = true
		return verdict{refusal: dedup.Repeated}
	case dedup.KeyRefused:
		return verdict{refusal: dedup.Repeated}
	case dedup.KeyReused:
		return refuse(api.Code_KEY_REUSED)
	case dedup.KeyOutdated:
		return verdict{code: api.Code_KEY_OUTDATED, message: keyOutdatedReason, then: sayNext}
	case dedup.KeyWithoutRoom:
		if w.WaitForKey {
			return turnAway(api.Code_AWAIT_KEY, "the shard has no room for more idempotency keys")
		}
		return refuse(api.Code_KEYS_FULL)
	}
	return admitted
}

// decidesKey reports whether a write's outcome is that of every later write with its key. Any other
// refusal leaves the key free, so that a repeat can succeed once there is room, or with a later fence.
func decidesKey(refusal byte) bool {
	code := api.Code(refusal)
	return code == api.Code_OK || code == api.Code_CONFLICT || code == api.Code_TRIMMED
}

const keyOutdatedReason = "keys from after the call's mark have expired, so this call stored nothing, and nor will a repeat:" +
	" look whether an earlier one did, and go on with a new key and a new mark"

func (t *Tuning) keysFullReason() string {
	return fmt.Sprintf("a shard keeps %d of them for about %v, and a tenant gets half of what others leave:"+
		" try again with the same key, and put more events in each append", t.MaxKeys, api.KeysKeptFor)
}

// bit returns 1 for true, and 0 for false.
func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}
