package peer

import (
	"os"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// Keepalives keeps the promise of Heartbeat.Streaming, by sending an empty envelope on the control lane
// whenever nothing else has been sent for a moment.
// The driver runs it outside the node's turns, so that a long turn isn't taken for a
// failure. A node whose turns have stopped for good falls silent after timing.KeepaliveFor.
type Keepalives struct{ promises []promise }

type promise struct {
	addr               string
	empty              *Envelope
	gap, sentAt, until time.Duration
}

// KeepaliveGap returns the longest gap that the heartbeat's sender leaves in its stream.
func (h *Heartbeat) KeepaliveGap() time.Duration {
	const nearlyAll = 0.9
	if h.Use > nearlyAll {
		return timing.FullKeepaliveGap
	}
	return timing.KeepaliveGap
}

// Note takes an envelope that the node has sent. It reports whether Send, which had nothing more to do, must be called again.
func (k *Keepalives) Note(now time.Duration, addr string, e *Envelope) (wake bool) {
	i := slices.IndexFunc(k.promises, func(p promise) bool { return p.addr == addr })
	if e.Heartbeat == nil || !e.Heartbeat.Streaming {
		if i >= 0 {
			k.promises[i].sentAt = now
		}
		return false
	}
	wake = len(k.promises) == 0
	if i < 0 {
		i, k.promises = len(k.promises), append(k.promises, promise{addr: addr})
	}
	p := &k.promises[i]
	if p.empty == nil || p.empty.From != e.From {
		p.empty = &Envelope{From: e.From}
	}
	p.gap, p.sentAt, p.until = trialGap, now, now+timing.KeepaliveFor
	return wake
}

// Send sends the keepalives that are due. It returns when to call it again, or 0.
func (k *Keepalives) Send(now time.Duration, send func(addr string, e *Envelope)) (next time.Duration) {
	k.promises = slices.DeleteFunc(k.promises, func(p promise) bool { return now > p.until })
	for i := range k.promises {
		p := &k.promises[i]
		if now-p.sentAt > p.gap*3/4 { // Those that are nearly due share the wake-up.
			p.sentAt = now
			send(p.addr, p.empty)
		}
		if due := p.sentAt + p.gap; next == 0 || due < next {
			next = due
		}
	}
	return next
}

var trialGap, _ = time.ParseDuration(os.Getenv("KGAP"))
