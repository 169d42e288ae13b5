package clientcore

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// awaitForwarded wants a write to reach a through a living node in time.
func (s *story) awaitForwarded(within time.Duration) received {
	s.t.Helper()
	for end := s.now + within; s.now <= end; s.pass(ms) {
		all := s.takeAll("a")
		if i := slices.IndexFunc(all, func(r received) bool { return r.Write != nil && r.To != "" && s.works(r.wire) }); i >= 0 {
			return all[i]
		}
	}
	s.t.Fatalf("no write was forwarded in %v", within)
	return received{}
}

func TestAWriterThatOnlyClientsCannotReachIsReachedByADetour(t *testing.T) {
	s := newStory(t)
	s.unreachable["a"] = true
	e := s.append(time.Minute)
	dialled := len(s.wires)
	s.say(s.awaitForwarded(2*pingAfter), api.Code_OK)
	s.ended(e)
	equal(t, "the number of new connections", len(s.wires)-dialled, 0)

	s.pass(time.Minute)
	s.append(time.Minute)
	s.say(s.awaitForwarded(0), api.Code_OK)

	s.unreachable["a"] = false
	s.pass(directAfter + probeIdle + dialTimeoutMax)
	s.append(time.Minute)
	equal(t, "the node that took the write", s.take("a").wire.addr, "a")
}

func TestADetourIsTakenSoonerIfPacketsAreKnownToBeLost(t *testing.T) {
	s := newStory(t)
	s.unreachable["a"], s.open("a")[0].resending = true, true
	s.append(time.Minute)
	s.awaitForwarded(pingAfter)
}

func TestANodeThatIsSilentEveryWayIsSentNothingTwice(t *testing.T) {
	s := newStory(t)
	s.append(time.Minute)
	s.take("a")
	s.silent["a"] = true
	s.pass(longestSilence - ms)
	for _, r := range s.takeAll("a") {
		equal(t, "whether it is a ping", r.Ping, true)
	}
}

func TestADetourAvoidsANodeThatFrozeUnnoticed(t *testing.T) {
	for _, frozen := range []string{"b", "c"} {
		s := newStory(t)
		s.unreachable["a"], s.silent[frozen] = true, true
		s.append(time.Minute)
		s.awaitForwarded(2 * pingAfter)
	}
}

func TestAForwarderThatFreezesIsSoonReplacedByAnother(t *testing.T) {
	// Direct dials come and go meanwhile, so try every moment among them.
	for wait := time.Duration(0); wait < 2*directAfter; wait += 250 * ms {
		s := newStory(t)
		s.unreachable["a"] = true
		s.append(time.Minute)
		first := s.awaitForwarded(2 * pingAfter)
		s.say(first, api.Code_OK)
		s.pass(wait)
		s.silent[first.wire.addr] = true
		s.append(time.Minute)
		s.awaitForwarded(pingAfter)
	}
}

func TestAWriteWhoseForwarderLostTouchIsNeverCalledRefused(t *testing.T) {
	s := newStory(t)
	s.unreachable["a"] = true
	s.append(time.Minute)
	s.say(s.awaitForwarded(2*pingAfter), api.Code_OK)

	e := s.append(time.Second)
	r := s.awaitForwarded(0)
	s.silent["a"] = true
	s.say(r, api.Code_UNREACHABLE)
	s.pass(time.Second)
	s.ended(e, ErrOutcomeUnknown, ErrTimeout)
}

func TestAWatchLeavesItsDetourOnceItsNodeCanBeReached(t *testing.T) {
	s := newStory(t)
	s.unreachable["a"] = true
	u := s.Subscribe(WatchConfig{}, func(Delivery) {})
	s.pass(2 * pingAfter)
	equal(t, "the node that the watch is forwarded to", u.forwardedTo(), "a")

	s.unreachable["a"] = false
	for range (directAfter + dialTimeoutMax) / time.Second {
		s.pass(time.Second)
		s.Receive(u.link.id, &api.Response{Id: u.id}) // A progress mark.
	}
	equal(t, "the node that the watch is forwarded to", u.forwardedTo(), "")
}

func TestAWriteLeavesAFormerForwarderThatFreezes(t *testing.T) {
	s := newStory(t)
	s.unreachable["a"] = true
	s.append(time.Minute)
	forwarded := s.awaitForwarded(2 * pingAfter)

	s.unreachable["a"], s.silent[forwarded.wire.addr] = false, true
	direct := s.node("a").link
	s.Receive(direct.id, &api.Response{Id: direct.probe.id})
	equal(t, "whether there is a detour", s.node("a").via != nil, false)
	equal(t, "the node that took the write", s.await("a", 2*pingAfter).wire.addr, "a")
}

func TestANodeIsDialledAtOnceWhenItsOnlyForwarderFreezes(t *testing.T) {
	for wait := time.Duration(0); wait < 2*directAfter; wait += 250 * ms {
		s := newStory(t)
		s.unreachable["a"] = true
		s.append(time.Minute)
		s.say(s.awaitForwarded(2*pingAfter), api.Code_OK)
		s.pass(wait)
		s.takeAll("a")
		s.disconnect("a")

		s.unreachable["a"], s.silent["b"], s.silent["c"] = false, true, true
		s.append(time.Minute)
		s.pass(2 * pingAfter)
		direct := func(r received) bool { return r.Write != nil && r.wire.addr == "a" }
		equal(t, "whether the write went directly", slices.ContainsFunc(s.takeAll("a"), direct), true)
	}
}

func TestAScoutForASilentNodeIsNotBlamedOnItsForwarder(t *testing.T) {
	s := newStory(t)
	w := s.watch(WatchConfig{Follower: true})
	r := append(s.takeAll("b"), s.takeAll("c")...)[0]
	s.answer(r, &api.Response{Next: 5})
	s.silent["a"] = true
	s.append(time.Minute)
	s.pass(dropAfter)
	equal(t, "the watch's request", w.id, r.Id)
}
