package clientcore

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// route begins a new epoch on these replicas, and every node that can pushes the route.
func (s *story) route(replicas ...uint32) {
	s.epoch, s.replicas = s.epoch+1, replicas
	for _, w := range s.wires {
		if s.works(w) {
			s.Receive(w.id, &api.Response{Routes: s.routes()})
		}
	}
	s.pass(0)
}

func TestStuckWorkLooksBeyondTheNodesThatItHearsFrom(t *testing.T) {
	for _, writerIsSilent := range []bool{false, true} {
		s := newUnconnectedStory(t)
		s.nodes = append(s.nodes, "d", "e", "f", "g")
		s.pass(ms)
		// The nodes that the session knows are cut off from the rest, and never hear of the new epoch.
		stranger := slices.IndexFunc(s.nodes, func(addr string) bool { return len(s.open(addr)) == 0 })
		s.epoch, s.replicas = 2, []uint32{uint32(stranger)}
		s.silent["a"] = writerIsSilent

		s.append(time.Minute)
		for end := s.now + 2*time.Second; s.now < end; s.pass(10 * ms) {
			if !writerIsSilent {
				for _, r := range s.takeAll("a") {
					s.say(r, api.Code_RETRY)
				}
			}
		}
		s.take(s.nodes[stranger])
	}
}

func TestANodeThatIsBackAsAFollowerIsDialledBeforeItWrites(t *testing.T) {
	s := newStory(t)
	s.append(time.Minute)
	s.route(1, 2)
	s.say(s.take("b"), api.Code_OK)
	s.disconnect("a")
	s.pass(time.Second)
	equal(t, "the number of connections while it is away", len(s.open("a")), 0)

	s.route(1, 2, 0)
	equal(t, "the number of connections once it is back", len(s.open("a")), 1)
}

func TestANodeThatWasAwayIsNotPacedAsIfItWereOverloaded(t *testing.T) {
	s := newStory(t)
	s.silent["a"] = true
	s.append(time.Minute)
	s.pass(2 * pingAfter)
	s.failOver("b")
	s.say(s.take("b"), api.Code_OK)

	s.silent["a"] = false
	s.pass(time.Second)
	s.takeAll("a")
	s.failOver("a")
	for range 64 {
		s.append(time.Minute)
	}
	s.takeN("a", 64)
}

func TestADeadProcessIsNotScoutedForDuringAFailover(t *testing.T) {
	s := newStory(t)
	s.silent["a"] = true
	s.append(time.Minute)
	for end := s.now + pingAfter - ms; s.now < end; s.pass(ms) {
		s.disconnect("a")
	}
	equal(t, "the number of scouts", len(s.node("a").scouts), 0)
}

func TestTheFirstAnswerAfterACutOffHasEveryNodeDialledAfresh(t *testing.T) {
	s := newStory(t)
	for _, addr := range s.nodes {
		s.silent[addr] = true
		s.disconnect(addr)
	}
	s.append(time.Minute)
	s.pass(20 * time.Second)
	for len(s.open("a")) == 0 || len(s.open("b")) == 0 {
		s.pass(ms)
	}
	s.open("a")[0].resending = true // TCP is still backing off.
	clear(s.silent)
	s.pass(ms)
	equal(t, "whether the write is sent", s.take("a").Write != nil, true)
}
