package server

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
)

func TestPeersOvertakeWhatALongTurnHasDeferred(t *testing.T) { synctest.Test(t, peersOvertake) }

func peersOvertake(t *testing.T) {
	const requests, heartbeat = 5, 100
	b, inputs := newInbox(noWake), new(turnInputs)
	for id := range uint64(requests) {
		b.offer(reads, input{request: &api.Request{Id: id}}, 1)
	}
	var order []uint64
	costly := func(in *input) {
		order = append(order, in.request.Id)
		time.Sleep(turnSlice)
	}
	for range requests {
		b.offer(control, input{request: &api.Request{Id: heartbeat}}, 1)
		inputs.handle(b, now(), costly)
	}
	if want := []uint64{heartbeat, 0, heartbeat, 1, heartbeat, 2, heartbeat, 3, heartbeat, 4}; !slices.Equal(order, want) {
		t.Errorf("the inputs were handled in the order %v", order)
	}
	if said := inputs.describe(); !strings.Contains(said, "control (1)") || !strings.Contains(said, "reads (1)") {
		t.Errorf("the last turn is described as %q", said)
	}
}

func TestClientsGetAsLongAsOtherWorkHasTaken(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ betweenTurns, peers, want time.Duration }{
		{0, 0, turnSlice}, {0, 4 * ms, 4 * ms}, {3 * ms, 4 * ms, 7 * ms}, {time.Second, 0, longestShare},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, inputs := newInbox(noWake), new(turnInputs)
			for range 200 {
				b.offer(reads, input{call: func() { time.Sleep(ms / 10) }}, 1)
			}
			call := func(in *input) { in.call() }
			inputs.handle(b, now(), call)
			time.Sleep(c.betweenTurns)
			b.offer(replication, input{call: func() { time.Sleep(c.peers) }}, 1)
			if inputs.handle(b, now(), call); inputs.spentOnClients() != c.want {
				t.Errorf("after %v between turns and %v for peers, clients got %v, want %v", c.betweenTurns, c.peers, inputs.spentOnClients(), c.want)
			}
		})
	}
}
