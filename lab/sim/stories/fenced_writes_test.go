package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/lab/sim"
)

func fenced(w *api.Write, token uint64) *api.Write {
	w.Fence = &api.Fence{Lock: "job", Token: token}
	return w
}

func fencedAppend(event string, token uint64) *api.Write {
	return fenced(&api.Write{Name: orders, Events: [][]byte{[]byte(event)}}, token)
}

func TestAnAppendThatOutlivesItsLockOnTheWayIsFenced(t *testing.T) {
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	former := s.NewGatewayOf(forwarder)
	former.Write(fencedAppend("first", 1)).Must()
	delayed := s.Hold(all(from(forwarder), inLane(peer.ForwardedWrites)))
	late := former.Write(fencedAppend("late", 1))
	s.client.Write(fencedAppend("next", 2)).Must()
	delayed.Release()
	s.expectError(late, clientcore.ErrRefused, clientcore.ErrFenced)
	s.end("first", "next")
}

func TestAFenceOutlivesItsRecordAndEveryProcess(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	save := func(token uint64) *api.Write {
		return fenced(&api.Write{Name: "reader", Cursor: []byte("here")}, token)
	}
	s.client.Write(fencedAppend("next", 2)).Must()
	s.client.Write(save(2)).Must()
	s.untilTrimmed()
	for _, n := range s.Nodes {
		n.Crash()
	}
	s.end()
	s.expectError(s.client.Write(fencedAppend("late", 1)), clientcore.ErrRefused, clientcore.ErrFenced)
	s.expectError(s.client.Write(save(1)), clientcore.ErrRefused, clientcore.ErrFenced)
}

func TestTheNextHolderCanRepeatAKeyThatTheLastOneUsedOrWasRefused(t *testing.T) {
	s := begin(t, sim.Config{})
	first := s.client.Write(fenced(keyedAppend("a", "stored"), 1)).Must()
	s.expectSamePosition(first, s.client.Write(fenced(keyedAppend("a", "stored"), 2)))
	s.expectError(s.client.Write(fenced(keyedAppend("b", "once"), 1)), clientcore.ErrRefused, clientcore.ErrFenced)
	s.client.Write(fenced(keyedAppend("b", "once"), 2)).Must()
	s.end("stored", "once")
}
