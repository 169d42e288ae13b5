package transport

import (
	"testing"

	"github.com/harborline/tideline/internal/protocol/peer"
)

func TestKeepalivesArriveWhileATurnIsStuck(t *testing.T) {
	a, b := startEndpoint(t, "127.0.0.1:0"), startEndpoint(t, "127.0.0.1:0")
	a.openLane(t, b, peer.Control)

	promise, stuck := numbered(2), make(chan struct{})
	defer close(stuck)
	promise.Heartbeat.Streaming = true
	from := promise.From
	a.turns <- func() {
		a.Peers.Send(b.addr, peer.Control, promise) // This leaves only when the turn ends.
		<-stuck
	}
	a.config.Poller.Wake()
	if e := await(t, b.received); e.Heartbeat != nil || e.From != from {
		t.Errorf("got %+v, want an empty envelope", e)
	}
}
