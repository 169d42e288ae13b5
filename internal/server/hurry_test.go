package server

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestNewsHurriesOnlyASmallShareOfTheTurns(t *testing.T) {
	const length = 10 * hurryEvery
	var h hurry
	if h.follow(0, time.Hour) {
		t.Error("a turn is hurried without news")
	}
	var hurried time.Duration
	for at := time.Hour; at < time.Hour+length; at += time.Millisecond {
		if h.follow(at, at) { // A member's health changes all the time.
			hurried += time.Millisecond
		}
	}
	if hurried != 10*hurryFor {
		t.Errorf("turns were hurried for %v of %v, want %v", hurried, length, 10*hurryFor)
	}
}

func TestAHurriedTurnStillServesClientsButBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, inputs := newInbox(noWake), &turnInputs{hurried: true}
		b.offer(replication, input{call: func() { time.Sleep(4 * time.Millisecond) }}, 1)
		for range 200 {
			b.offer(reads, input{call: func() { time.Sleep(hurriedSlice / 2) }}, 1)
		}
		inputs.handle(b, now(), func(in *input) { in.call() })
		if got := inputs.spentOnClients(); got != hurriedSlice {
			t.Errorf("clients got %v, want %v", got, hurriedSlice)
		}
	})
}
