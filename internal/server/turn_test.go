package server

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

func TestPeersOvertakeWhatALongTurnHasDeferred(t *testing.T) {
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
