package clientcore

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// newHedgingStory is newStory with routes that name b as the successor.
func newHedgingStory(t *testing.T) *story {
	s := newUnconnectedStory(t)
	s.successor = 1
	s.pass(ms)
	return s
}

// hedgedAppend returns an append, its attempt at the writer, and its hedge.
func (s *story) hedgedAppend(within time.Duration) (e *ending, first, hedge received) {
	s.t.Helper()
	e, first = s.append(within), s.take("a")
	hedge = s.await("b", longestPatience)
	equal(s.t, "the hedge's flag", hedge.Hedge, true)
	equal(s.t, "the hedge's sequence", hedge.Write.Sequence, first.Write.Sequence)
	return e, first, hedge
}

func TestAWriteThatIsAnsweredInTimeIsNotHedged(t *testing.T) {
	s := newHedgingStory(t)
	e := s.append(time.Second)
	s.pass(shortestPatience - ms)
	s.say(s.take("a"), api.Code_OK)
	s.pass(time.Second)
	s.ended(e)
	s.takeN("b", 0)
}

func TestAWriterThatIsSlowButNotSilentGetsNoHedge(t *testing.T) {
	s := newHedgingStory(t)
	for range 20 {
		s.append(time.Second)
	}
	for _, r := range s.takeN("a", 20) {
		s.pass(10 * ms)
		s.say(r, api.Code_OK)
	}
	s.takeN("b", 0)
}

func TestTheSuccessorsAnswerEndsAWriteWithoutANewRoute(t *testing.T) {
	s := newHedgingStory(t)
	e, _, hedge := s.hedgedAppend(time.Second)
	s.say(hedge, api.Code_OK)
	s.ended(e)
}

func TestWritesAreHedgedInOrderAndAtOnceWhileTheWriterIsSilent(t *testing.T) {
	s := newHedgingStory(t)
	s.hedgedAppend(time.Second)
	s.append(time.Second)
	s.append(time.Second)
	for i, r := range s.takeN("b", 2) {
		equal(t, "the sequence", r.Write.Sequence, uint64(i+2))
		equal(t, "the write that it follows", r.Write.After, uint64(i+1))
	}
}

func TestAWriteIsHedgedAtOnceWhenItsConnectionBreaks(t *testing.T) {
	s := newHedgingStory(t)
	s.append(time.Second)
	s.silent["a"] = true
	s.disconnect("a")
	s.append(time.Second)
	equal(t, "the write that the second follows", s.takeN("b", 2)[1].Write.After, 1)
}

func TestAHedgeAfterABrokenConnectionWaitsForNoInquiry(t *testing.T) {
	s := newHedgingStory(t)
	s.append(time.Second)
	s.silent["a"], s.silent["b"] = true, true
	s.disconnect("a")
	equal(t, "whether the successor's first request is the write", s.take("b").Write != nil, true)
}

func TestAHedgeIsNotSentAgainWhenItsNodeTakesOver(t *testing.T) {
	s := newHedgingStory(t)
	e, _, hedge := s.hedgedAppend(time.Second)
	s.failOver("b")
	s.takeN("b", 0)
	s.say(hedge, api.Code_RETRY) // It had been turned away just before.
	s.say(s.take("b"), api.Code_OK)
	s.ended(e)
}

func TestAWriteGoesToAnotherNodeThatTakesOver(t *testing.T) {
	s := newHedgingStory(t)
	e, _, _ := s.hedgedAppend(time.Second)
	s.failOver("c")
	s.say(s.take("c"), api.Code_OK)
	s.ended(e)
}

func TestARefusedHedgeCausesNothing(t *testing.T) {
	for _, code := range []api.Code{api.Code_RETRY, api.Code_BUSY, api.Code_MOVED, api.Code_FULL, api.Code_DENIED, api.Code_FORGOTTEN} {
		s := newHedgingStory(t)
		e, first, hedge := s.hedgedAppend(time.Second)
		s.say(hedge, code)
		s.pass(300 * ms)
		s.takeN("a", 0)
		s.takeN("b", 0)
		s.say(first, api.Code_INVALID)
		s.ended(e, ErrRefused, ErrInvalid)
	}
}

func TestAWriteIsNotRefusedWhileItsHedgeIsParked(t *testing.T) {
	for code, cause := range map[api.Code]error{api.Code_FULL: ErrFull, api.Code_DENIED: ErrDenied} {
		s := newHedgingStory(t)
		e, first, hedge := s.hedgedAppend(time.Second)
		s.say(first, code)
		equal(t, "endings", e.times, 0)
		s.say(hedge, api.Code_RETRY)
		s.say(s.await("a", busyMax), code)
		s.ended(e, ErrRefused, cause)
	}

	s := newHedgingStory(t)
	e, first, _ := s.hedgedAppend(firstPatience + 2*ms)
	s.say(first, api.Code_BUSY)
	s.pass(4 * ms)
	s.ended(e, ErrOutcomeUnknown, ErrTimeout)
}

func TestNoAppendIsHedgedToOrFromANodeThatRations(t *testing.T) {
	for _, addr := range []string{"a", "b"} {
		s := newHedgingStory(t)
		s.append(time.Second)
		s.Receive(s.open(addr)[0].id, &api.Response{RationedBy: addr})
		s.pass(300 * ms)
		s.takeN("b", 0)
	}
}

func TestHedgesAreASmallPartOfTheWritesHoweverOftenTheWriterIsSilent(t *testing.T) {
	const writes, size = 400, 8 << 10
	s, hedges := newHedgingStory(t), 0
	for range writes / 10 {
		for range 10 {
			s.Write(&api.Write{Name: "orders", Events: [][]byte{make([]byte, size)}}, s.now+time.Second, func(Result) {})
		}
		s.pass(longestPatience + ms)
		for _, r := range s.takeAll("b") {
			hedges++
			s.say(r, api.Code_RETRY)
		}
		for _, r := range s.takeN("a", 10) {
			s.say(r, api.Code_OK)
		}
	}
	if hedges < writes/hedgeShare/2 || hedges > writes/hedgeShare+2*leastHedgeBudget/size {
		t.Fatalf("%d of %d writes were hedged", hedges, writes)
	}
}

func TestABusyClusterIsSentNoHedgeUntilItHasRoomAgain(t *testing.T) {
	s := newHedgingStory(t)
	_, _, hedge := s.hedgedAppend(time.Minute)
	s.say(hedge, api.Code_BUSY)
	s.silent["a"] = true
	s.append(time.Minute)
	s.pass(hedgeWelcome)
	s.takeN("b", 0)
	s.silent["b"] = true // The test answers its pings.
	s.append(time.Minute)
	inquiry := s.take("b")
	equal(t, "whether it is asked first", inquiry.Ping && inquiry.Hedge, true)
	s.say(inquiry, api.Code_OK)
	s.takeN("b", 2)
}

func TestOneLateInquiryDoesNotKeepTheNextFailoverFromBeingHedged(t *testing.T) {
	s := newHedgingStory(t)
	s.silent["b"] = true // The test answers its pings.
	s.append(time.Minute)
	first, inquiry := s.take("a"), s.await("b", longestPatience)
	s.pass(firstPatience)
	s.say(first, api.Code_OK)
	s.say(inquiry, api.Code_OK)
	s.silent["b"] = false
	s.pass(200 * ms)
	s.hedgedAppend(time.Second)
}

func TestInquiriesThatGetNoAnswerBecomeRare(t *testing.T) {
	s := newHedgingStory(t)
	s.silent["b"] = true
	s.append(time.Minute)
	s.pass(pingAfter - 10*ms)
	s.takeN("b", 3)
}

func TestANewWriterThatIsSlowInTheRushIsHedgedOnlyLater(t *testing.T) {
	s := newHedgingStory(t)
	s.failOver("b")
	s.append(time.Second)
	s.pass(rushPatiences*firstPatience - ms)
	s.takeN("c", 0)
	equal(t, "the hedge's flag", s.await("c", 2*ms).Hedge, true)
}

func TestASilentNodeIsSentItsCancellationsOnceItSpeaks(t *testing.T) {
	s := newHedgingStory(t)
	s.Subscribe(WatchConfig{Filter: new(api.Filter)}, func(Delivery) {})
	s.say(s.take("a"), api.Code_OK)
	_, first, _ := s.hedgedAppend(time.Second)
	s.silent["a"] = true
	s.failOver("b")
	s.pass(watchesFollow)
	s.takeN("a", 0)
	s.say(first, api.Code_MOVED)
	equal(t, "whether it is a cancellation", s.take("a").Cancel, true)
}

func TestAFarClientLearnsNotToHedge(t *testing.T) {
	s, hedges := newHedgingStory(t), 0
	for range 500 {
		s.append(time.Second)
		s.pass(80 * ms)
		hedges += len(s.takeAll("b"))
		s.say(s.take("a"), api.Code_OK)
	}
	if hedges > 25 {
		t.Fatalf("%d of 500 writes were hedged", hedges)
	}
}

func TestARenewalCountsFromWhenItsHedgeWasSent(t *testing.T) {
	s, e := newHedgingStory(t), new(ending)
	s.Renew(&api.Renew{Service: "billing"}, s.now+time.Second, e.record)
	hedge, sent := s.await("b", longestPatience), s.now
	s.pass(30 * ms)
	s.failOver("b")
	s.takeN("b", 0)
	s.say(hedge, api.Code_OK)
	s.ended(e)
	equal(t, "the time of sending", e.Sent, sent)
}

func TestARenewalIsNotRefusedWhileItsHedgeIsParked(t *testing.T) {
	s, e := newHedgingStory(t), new(ending)
	s.Renew(&api.Renew{Service: "billing"}, s.now+time.Second, e.record)
	s.await("b", longestPatience)
	s.say(s.take("a"), api.Code_DENIED)
	s.ended(e, ErrOutcomeUnknown, ErrDenied)
}
