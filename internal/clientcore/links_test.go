package clientcore

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

func TestOneSeedIsEnoughToStayInTouchWithTwoNodes(t *testing.T) {
	s := newStory(t)
	s.silent["a"] = true
	s.pass(time.Minute)
	equal(t, "the number of healthy links", s.healthyLinks(), 2)
}

func TestAnIdleSessionRarelyWakes(t *testing.T) {
	s := newStory(t)
	s.pass(time.Second)
	wakes := 0
	for end := s.now + time.Minute; s.now < end; wakes++ {
		s.pass(s.Next() - s.now)
	}
	if perLink := wakes / len(s.links); perLink > 2*int(time.Minute/probeIdle) {
		t.Errorf("each link woke it %d times in a minute", perLink)
	}
}

func TestANodeThatComesBackIsDialledAfreshWhenRoutesNameIt(t *testing.T) {
	s := newStory(t)
	s.silent["a"] = true
	stuck := s.open("a")[0]
	s.append(time.Minute)
	s.failOver("b")
	s.say(s.take("b"), api.Code_OK)

	// Nothing waits on the link any more, but its bytes were never acknowledged.
	s.pass(dropAfter)
	equal(t, "whether the silent link is closed", stuck.closed, true)

	s.silent["a"] = false
	s.failOver("a")
	s.append(time.Minute)
	equal(t, "the node that took the write", s.take("a").wire.addr, "a")
}

func TestASlowAnswerOnALiveLinkIsNotAFault(t *testing.T) {
	s := newStory(t)
	e := s.append(time.Minute)
	r := s.take("a")
	s.pass(30 * time.Second)
	s.takeN("a", 0)
	s.say(r, api.Code_OK)
	s.ended(e)
}

func TestAFrozenNodeKeepsTheLinkThatItsWorkIsQueuedOn(t *testing.T) {
	s := newStory(t)
	e := s.append(time.Minute)
	r := s.take("a")
	s.silent["a"] = true
	s.pass(30 * time.Second)
	s.say(r, api.Code_OK)
	s.ended(e)
}

func TestAWriteOutlastsAFreezeThatEndsItsLink(t *testing.T) {
	s := newStory(t)
	e := s.append(time.Hour)
	s.take("a")
	s.silent["a"] = true
	s.pass(2 * longestSilence)
	s.silent["a"] = false
	s.say(s.take("a"), api.Code_OK)
	s.ended(e)
}

func TestALinkThatAProxyHasLostIsReplaced(t *testing.T) {
	s := newStory(t)
	e := s.append(time.Minute)
	for _, addr := range s.nodes {
		s.silent[addr] = true
	}
	stuck := s.open("a")[0]
	s.pass(retryAllSilent + pingAfter)
	equal(t, "whether the link is closed", stuck.closed, true)
	clear(s.silent)
	s.say(s.await("a", redialMin), api.Code_OK)
	s.ended(e)
}

func TestOurOwnPauseIsNotBlamedOnTheLink(t *testing.T) {
	s := newStory(t)
	e := s.append(time.Minute)
	r := s.take("a")
	s.now += 20 * time.Second
	s.Tick() // The timers run before the answer is read.
	equal(t, "whether a is suspect", s.node("a").link.state == suspect, false)
	s.say(r, api.Code_OK)
	s.ended(e)
}

func TestAStaleReadLeavesASilentReplica(t *testing.T) {
	s := newStory(t)
	var e ending
	s.Lookup(0, &api.Lookup{MaxStalenessUs: 1e6}, s.now+time.Minute, e.record)
	asked := func() received {
		for _, addr := range s.nodes {
			for _, r := range s.takeAll(addr) {
				if r.Lookup != nil {
					return r
				}
			}
		}
		t.Fatal("no replica was asked")
		return received{}
	}
	s.silent[asked().wire.addr] = true
	s.pass(pingAfter)
	r := asked()
	equal(t, "whether it asked the silent one again", s.silent[r.wire.addr], false)
	s.say(r, api.Code_OK)
	s.ended(&e)
}

func TestAnotherClustersNodeIsSentNothing(t *testing.T) {
	s := newStory(t)
	s.silent["a"] = true
	s.disconnect("a")
	e := s.append(time.Second)
	foreign := s.routes()
	foreign.Cluster++
	hello := s.await("a", time.Second)
	s.answer(hello, &api.Response{Routes: foreign})
	equal(t, "whether the link is closed", hello.wire.closed, true)
	equal(t, "whether it says why", strings.Contains(s.Trouble().Error(), "belongs to cluster"), true)
	s.pass(time.Second)
	s.ended(e, ErrRefused, ErrTimeout)
}

func TestMalformedRoutesCostOnlyTheLink(t *testing.T) {
	s := newStory(t)
	w := s.open("b")[0]
	routes := s.routes()
	routes.Shards = []*api.Route{{Epoch: 9, Replicas: []uint32{7}}}
	s.Receive(w.id, &api.Response{Routes: routes})
	equal(t, "whether the link is closed", w.closed, true)
	s.append(time.Minute)
	s.take("a")
}

func TestANodeWithNoClusterYetStillAnswersAnOperator(t *testing.T) {
	s := newUnconnectedStory(t)
	s.silent["a"] = true // The test answers for it.
	var e ending
	s.Admin("a", &api.Admin{Status: true}, s.now+time.Minute, e.record)
	s.say(s.take("a"), api.Code_RETRY)
	s.say(s.take("a"), api.Code_OK)
	s.ended(&e)
	equal(t, "the number of shards", s.Shards(), 0)

	s.silent["a"] = false
	s.pass(probeStarting)
	equal(t, "the number of shards", s.Shards(), 1)
}

func TestAnAdminCallToADeadNodeFailsEarly(t *testing.T) {
	s := newStory(t)
	s.silent["d"] = true
	var e ending
	s.Admin("d", &api.Admin{Status: true}, s.now+time.Minute, e.record)
	s.disconnect("d")
	s.pass(redialMin)
	s.disconnect("d")
	s.ended(&e, io.EOF)
}

// newLargeStory has work waiting on each of many nodes.
func newLargeStory(t *testing.T) *story {
	s := newUnconnectedStory(t)
	for i := range 20 {
		s.nodes = append(s.nodes, fmt.Sprint("node-", i))
	}
	s.pass(ms)
	for _, addr := range s.nodes {
		s.Admin(addr, &api.Admin{Status: true}, s.now+time.Hour, func(Result) {})
	}
	s.pass(ms)
	return s
}

func TestOnlyAFewLinksHearOfRoutes(t *testing.T) {
	s := newLargeStory(t)
	count := 0
	for _, n := range s.members {
		if n.link.informant {
			count++
		}
	}
	equal(t, "the number of informants", count, informants)
}

func TestASlowClusterIsSentFewNewConnections(t *testing.T) {
	s := newLargeStory(t)
	for _, addr := range s.nodes {
		s.silent[addr] = true
	}
	before := len(s.wires)
	s.pass(retryAllSilent - ms)
	equal(t, "the number of new connections", len(s.wires)-before, 0)
	s.pass(2*retryAllSilent + ms)
	kept := slices.DeleteFunc(slices.Clone(s.wires[:before]), func(w *wire) bool { return w.closed })
	if replaced := before - len(kept); replaced > 4 {
		t.Errorf("%d links were replaced", replaced)
	}
}

func TestALinkThatLosesRequestsIsReplacedThoughItsNodeIsHeard(t *testing.T) {
	for _, gap := range []time.Duration{100 * ms, 700 * ms} {
		s := newStory(t)
		stuck := s.open("a")[0]
		stuck.resending = true
		var e ending
		s.Renew(&api.Renew{Service: "billing"}, s.now+time.Minute, e.record)
		for end := s.now + 2*pingAfter; s.now < end; s.pass(gap) {
			s.Receive(stuck.id, &api.Response{Routes: s.routes()})
		}
		equal(t, "whether the link is closed", stuck.closed, true)
		s.say(s.takeLateRenewal("a"), api.Code_OK)
		s.ended(&e)
	}
}

func TestAWriterThatRestartsIsDialledAfresh(t *testing.T) {
	s := newStory(t)
	s.silent["a"] = true
	s.append(time.Minute)
	for range 5 {
		s.disconnect("a")
		s.pass(redialMax)
	}
	s.open("a")[0].resending = true // TCP is backing off.
	s.takeAll("a")                  // The scouts get no answer.

	s.silent["a"] = false
	s.failOver("a")
	equal(t, "the node that took the write", s.take("a").wire.addr, "a")
}

func TestALinkThatReachesAnotherMemberIsDialledAgain(t *testing.T) {
	s := newUnconnectedStory(t)
	s.answersAt = map[string]string{"a": "b"}
	s.pass(ms)
	equal(t, "the number of shards, as the wrong node gave it", s.Shards(), 1)
	equal(t, "the connections to a's name", len(s.open("a")), 0)

	s.answersAt = nil
	s.pass(time.Second)
	s.append(time.Minute)
	equal(t, "the way of a's write", s.await("a", time.Second).wire.addr, "a")
}

// The new epoch makes the session dial its writer afresh, which closes the link that has brought it.
func TestALinkThatReachesAnotherMemberWithNewRoutesIsClosedOnce(t *testing.T) {
	s := newStory(t)
	closeWire, closed := s.world.Close, map[LinkID]bool{}
	s.world.Close = func(id LinkID) {
		if closed[id] {
			t.Errorf("link %d was closed twice, which crashes the client", id)
		}
		closed[id] = true
		closeWire(id)
	}
	s.answersAt = map[string]string{"a": "b"}
	s.epoch++
	s.disconnect("a")
	s.append(time.Minute)
	s.pass(time.Second)
	equal(t, "the epoch, as the wrong node gave it", s.shards[0].epoch, s.epoch)

	s.answersAt = nil
	s.pass(5 * time.Second)
	equal(t, "the connections to a's name", len(s.open("a")), 1)
}
