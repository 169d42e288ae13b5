package clientcore

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// ration has a node say that it rations.
func (s *story) ration(addr string) {
	s.rationing[addr] = true
	s.Receive(s.open(addr)[0].id, &api.Response{RationedBy: addr})
}

// grantOne grants the least that a node is asked for, and acknowledges the one write that this lets through.
func (s *story) grantOne(addr string) *api.Write {
	s.t.Helper()
	want := s.take(addr)
	s.answer(want, &api.Response{Granted: &want.Want.Least})
	w := s.open(addr)[0]
	r := received{w.unread[0], w}
	w.unread = w.unread[1:]
	s.say(r, api.Code_OK)
	return r.Write
}

func (s *story) appendBytes(bytes int, within time.Duration) *ending {
	e := new(ending)
	s.Write(&api.Write{Name: "orders", Events: [][]byte{make([]byte, bytes)}}, s.now+within, e.record)
	return e
}

// takeWritesAndWant returns the writes that a node has been sent, and the Want that must follow them.
func (s *story) takeWritesAndWant(addr string) (writes []received, want received) {
	s.t.Helper()
	all := slices.DeleteFunc(s.takeAll(addr), func(r received) bool { return r.Ping })
	if len(all) == 0 || all[len(all)-1].Want == nil {
		s.t.Fatalf("%s got no Want after %d writes", addr, len(all))
	}
	return all[:len(all)-1], all[len(all)-1]
}

func TestAppendsWaitForCreditAndNothingElseDoes(t *testing.T) {
	const cost = 1000
	s := newUnconnectedStory(t)
	s.shardCount = 16
	s.pass(ms)
	s.ration("a")
	for range 10 {
		s.appendBytes(cost-api.WriteOverhead, time.Minute)
	}
	s.answer(s.take("a"), &api.Response{Granted: new(uint32(0))})
	want := s.take("a")
	equal(t, "what it wants", [2]uint32{want.Want.Least, want.Want.Most}, [2]uint32{cost, 10 * cost})

	s.Renew(&api.Renew{Service: "billing"}, s.now+time.Minute, func(Result) {})
	s.Write(&api.Write{Name: "billing", Register: &api.Instance{}}, s.now+time.Minute, func(Result) {})
	s.takeN("a", 2)

	s.answer(want, &api.Response{Granted: new(uint32(3*cost + cost/2))})
	writes, want := s.takeWritesAndWant("a")
	equal(t, "the writes that were paid for", len(writes), 3)
	equal(t, "what the next one lacks", want.Want.Least, cost/2)

	s.say(want, api.Code_OK) // The node has room again.
	s.takeN("a", 7)
	s.append(time.Minute)
	equal(t, "whether the next append goes at once", s.take("a").Write != nil, true)
}

func TestWritesWaitInTheClientWhileANodeReadsSlowly(t *testing.T) {
	const cost = 4 << 10
	s := newStory(t)
	s.rationing["a"] = true
	for range 1000 {
		s.appendBytes(cost-api.WriteOverhead, time.Hour)
	}
	queued, want := s.takeWritesAndWant("a")
	equal(t, "the writes that go at first", len(queued), firstAllowance/cost)
	for range 5 {
		s.pass(slowAnswer)
		s.say(want, api.Code_OK)
		queued, want = s.takeWritesAndWant("a")
	}
	equal(t, "the writes in the socket", len(queued), leastAllowance/cost)
	s.Renew(&api.Renew{Service: "billing"}, s.now+time.Minute, func(Result) {})
	equal(t, "whether the renewal passed the rest", s.take("a").Renew != nil, true)

	s.say(want, api.Code_OK) // The node has recovered.
	queued, _ = s.takeWritesAndWant("a")
	equal(t, "the writes after a prompt answer", len(queued), 2*leastAllowance/cost)
}

func TestAWriteThatWaitsForCreditUntilItIsTooLateIsRefused(t *testing.T) {
	s := newStory(t)
	s.ration("a")
	late := s.append(20 * time.Second)
	want := s.take("a")
	s.pass(10 * time.Second)
	s.append(20 * time.Second)
	s.pass(10*time.Second - lastCall/2)
	s.answer(want, &api.Response{Granted: &want.Want.Least})
	equal(t, "the sequence that is sent", s.take("a").Write.GetSequence(), 2)
	s.ended(late, ErrRefused, ErrTimeout)
}

func TestAnAppendThatTimesOutInLineNamesTheOverload(t *testing.T) {
	s := newStory(t)
	s.ration("a")
	late := s.append(100 * ms)
	s.pass(101 * ms)
	s.ended(late, ErrRefused, ErrTimeout)
	equal(t, "the detail", late.Err.(*Error).Detail, "a is overloaded, and the append was still waiting for its turn")
}

func TestAFailoverWaitsForNoCreditOfTheOldWriter(t *testing.T) {
	s := newStory(t)
	s.ration("a")
	e := s.append(time.Minute)
	s.silent["a"] = true
	s.failOver("b")
	s.say(s.take("b"), api.Code_OK)
	s.ended(e)
	s.pass(2 * dropAfter)
	equal(t, "whether the first connection to the old writer is closed", s.wires[0].closed, true)
}

func TestAWantOnADeadLinkFindsADetour(t *testing.T) {
	s := newStory(t)
	s.ration("a")
	s.pass(probeIdle / 2)
	s.unreachable["a"] = true
	s.append(time.Minute)
	s.pass(probeSubscribed + 2*pingAfter)
	if !slices.ContainsFunc(s.takeAll("a"), func(r received) bool { return r.Want != nil && r.To == "a" }) {
		t.Error("no other node was asked to forward it")
	}
}

func TestAWantThatIsLostWithItsLinkIsSentAgain(t *testing.T) {
	s := newStory(t)
	s.ration("a")
	e := s.append(time.Minute)
	s.take("a")
	s.disconnect("a")
	s.pass(redialMin)
	s.grantOne("a")
	s.ended(e)
}

func TestALargeRetryIsOfferedWithoutItsPayload(t *testing.T) {
	s := newStory(t)
	first, second := s.appendBytes(worthOffering, time.Minute), s.appendBytes(worthOffering, time.Minute)
	for _, r := range s.takeN("a", 2) {
		s.say(r, api.Code_RETRY)
	}
	for range 10 {
		s.pass(retryMax)
		r := s.take("a")
		equal(t, "the sequence that is offered", r.Offer.GetSequence(), 1)
		s.say(r, api.Code_RETRY)
	}
	s.say(s.await("a", retryMax), api.Code_SEND)
	for _, r := range s.takeN("a", 2) {
		equal(t, "the payload", len(r.Write.Events[0]), worthOffering)
		s.say(r, api.Code_OK)
	}
	s.ended(first)
	s.ended(second)
}

func TestAnOfferFindsAWriteThatWasStored(t *testing.T) {
	s := newStory(t)
	e := s.appendBytes(worthOffering, time.Minute)
	s.say(s.take("a"), api.Code_INTERRUPTED)
	r := s.await("a", retryMax)
	equal(t, "whether it is an offer", r.Offer != nil, true)
	s.answer(r, &api.Response{Offset: 7})
	s.ended(e)
	equal(t, "its offset", e.Response.Offset, 7)
}

func TestAnOfferLeavesNoDoubt(t *testing.T) {
	s := newStory(t)
	e := s.appendBytes(worthOffering, time.Second)
	s.say(s.take("a"), api.Code_RETRY)
	s.await("a", retryMax)
	s.disconnect("a")
	s.pass(time.Second)
	s.ended(e, ErrRefused, ErrTimeout)
}

func TestAFailoverCostsNoOffer(t *testing.T) {
	s := newStory(t)
	s.appendBytes(worthOffering, time.Minute)
	s.say(s.take("a"), api.Code_RETRY)
	s.await("a", retryMax)
	s.failOver("b")
	equal(t, "whether the write goes whole", s.take("b").Write != nil, true)
}
