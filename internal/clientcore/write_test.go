package clientcore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// numbers are a write's sequence, floor, after and known.
type numbers [4]uint64

func numbersOf(r received) numbers {
	return numbers{r.Write.Sequence, r.Write.Floor, r.Write.After, r.Write.Known}
}

func TestWritesGoToTheNewWriterAtOnceAndInOrder(t *testing.T) {
	s := newStory(t)
	first := s.append(time.Minute)
	s.answer(s.take("a"), &api.Response{Next: 10})
	s.ended(first)

	second, third, fourth := s.append(time.Minute), s.append(time.Minute), s.append(time.Minute)
	old := s.takeN("a", 3)
	s.answer(old[0], &api.Response{Next: 20})
	s.ended(second)
	s.silent["a"] = true
	s.failOver("b")

	// No time has passed. Floor and after have moved up, and known has not.
	resent := s.takeN("b", 2)
	equal(t, "the third", numbersOf(resent[0]), numbers{3, 3, 0, 10})
	equal(t, "the fourth", numbersOf(resent[1]), numbers{4, 3, 3, 10})
	equal(t, "the attempt that a may still be reading", numbersOf(old[1]), numbers{3, 2, 2, 10})

	s.say(resent[0], api.Code_OK)
	s.say(resent[1], api.Code_OK)
	s.say(old[1], api.Code_OK) // The old writer wakes up.
	s.ended(third)
	s.ended(fourth)
}

func TestAnOlderRouteIsIgnored(t *testing.T) {
	s := newStory(t)
	old := s.routes()
	s.failOver("b")
	s.Receive(s.open("a")[0].id, &api.Response{Routes: old})
	s.append(time.Minute)
	equal(t, "the epoch", s.take("b").Epoch, 2)
}

func TestANewEpochWithTheSameWriterResendsOnlyWhatItInterrupted(t *testing.T) {
	s := newStory(t)
	s.append(time.Minute)
	r := s.take("a")
	s.failOver("a")
	s.takeN("a", 0)
	s.say(r, api.Code_INTERRUPTED)
	equal(t, "the sequence", s.take("a").Write.Sequence, 1)
}

func TestNothingIsSentBehindAWriteThatIsAboutToBeTurnedAway(t *testing.T) {
	s := newStory(t)
	s.append(time.Minute)
	s.append(time.Minute)
	old := s.takeN("a", 2)
	s.say(old[0], api.Code_BUSY)
	s.append(time.Minute)
	s.takeN("a", 0)
	s.pass(busyStep)
	equal(t, "the sequence", s.take("a").Write.Sequence, 1)

	s.say(old[1], api.Code_RETRY)
	rest := s.takeN("a", 2)
	equal(t, "the second", numbersOf(rest[0]), numbers{2, 1, 1, 0})
	equal(t, "the third", numbersOf(rest[1]), numbers{3, 1, 2, 0})
}

func TestABusyWriterIsNotSentTheWholeBacklogAgain(t *testing.T) {
	s := newStory(t)
	for range api.MaxWritesInFlight + 10 {
		s.append(time.Minute)
	}
	for _, r := range s.takeN("a", api.MaxWritesInFlight) {
		s.say(r, api.Code_BUSY)
	}
	s.pass(busyStep)
	for _, r := range s.takeN("a", windowAfterStall) {
		s.say(r, api.Code_OK)
	}
	s.takeN("a", 2*windowAfterStall)
}

func TestABusyNodeIsSparedForAllItsShards(t *testing.T) {
	spareABusyNode(t, true, int(2*time.Second/busyMax))
}

// A full inbox admits by weight, so a Want may pass where writes don't.
func TestANodeThatRefusesOnlyWritesIsSparedForAllItsShards(t *testing.T) {
	spareABusyNode(t, false, 4*int(2*time.Second/busyMax))
}

func spareABusyNode(t *testing.T, refusesWants bool, mostInASecond int) {
	t.Helper()
	s := newUnconnectedStory(t)
	s.shardCount = 50
	s.pass(ms)
	for i := range 1000 {
		s.Write(&api.Write{Name: fmt.Sprint(i), Events: [][]byte{nil}}, s.now+time.Minute, func(Result) {})
	}
	refuse := func(d time.Duration) (count int) {
		for end := s.now + d; s.now < end; s.pass(ms) {
			for _, r := range s.takeAll("a") {
				s.say(r, api.Code_BUSY)
				count++
			}
		}
		return count
	}
	s.rationing["a"] = refusesWants
	refuse(2 * time.Second)
	if count := refuse(time.Second); count == 0 || count > mostInASecond {
		t.Errorf("it was sent %d requests in a second", count)
	}

	s.rationing["a"] = false
	s.pass(busyMax)
	stored := 0
	for range 20 { // Round trips.
		for _, r := range s.takeAll("a") {
			s.say(r, api.Code_OK)
			stored++
		}
	}
	equal(t, "the number stored once it recovers", stored, 1000)
}

func TestAWriteThatFailsDoesNotHoldUpThoseBehindIt(t *testing.T) {
	s := newStory(t)
	s.append(time.Minute)
	full := s.append(time.Minute)
	s.append(time.Minute)
	sent := s.takeN("a", 3)
	s.say(sent[1], api.Code_FULL)
	s.say(sent[2], api.Code_RETRY)
	s.ended(full, ErrRefused, ErrFull)
	equal(t, "the third", numbersOf(s.await("a", retryStep)), numbers{3, 1, 1, 0})
}

func TestAWriteIsRefusedOnlyIfNoAttemptCanHaveBeenNumbered(t *testing.T) {
	const (
		hangUp  api.Code = -1 // The connection breaks.
		silence api.Code = -2
	)
	for name, c := range map[string]struct {
		fates []api.Code // of its attempts; then the deadline passes
		want  []error
	}{
		"always turned away":       {[]api.Code{api.Code_MOVED, api.Code_RETRY, api.Code_BUSY}, []error{ErrRefused, ErrTimeout}},
		"never answered":           {[]api.Code{api.Code_RETRY, silence}, []error{ErrOutcomeUnknown, ErrTimeout}},
		"interrupted":              {[]api.Code{api.Code_INTERRUPTED, api.Code_RETRY}, []error{ErrOutcomeUnknown, ErrTimeout}},
		"invalid":                  {[]api.Code{api.Code_INVALID}, []error{ErrRefused, ErrInvalid}},
		"full, after a lost try":   {[]api.Code{hangUp, api.Code_FULL}, []error{ErrOutcomeUnknown, ErrFull}},
		"final, after a lost try":  {[]api.Code{hangUp, api.Code_CONFLICT}, []error{ErrRefused, ErrConflict}},
		"forgotten, after a try":   {[]api.Code{hangUp, api.Code_FORGOTTEN}, []error{ErrOutcomeUnknown}},
		"forgotten, at first try":  {[]api.Code{api.Code_FORGOTTEN, api.Code_OK}, nil},
		"stored, after a lost try": {[]api.Code{hangUp, api.Code_OK}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			e := s.append(time.Minute)
			for _, fate := range c.fates {
				switch r := s.await("a", time.Second); fate {
				case hangUp:
					s.disconnect("a")
				case silence:
				default:
					s.say(r, fate)
				}
			}
			if e.times == 0 {
				s.silent["a"] = true
				s.disconnect("a")
				s.pass(time.Minute)
			}
			s.ended(e, c.want...)
		})
	}
}

func TestAForgottenWriteIsSentAgainWithWhatTheShardKnows(t *testing.T) {
	s := newStory(t)
	s.append(time.Minute)
	s.answer(s.take("a"), &api.Response{Code: api.Code_FORGOTTEN, Next: 500})
	equal(t, "the retry", numbersOf(s.take("a")), numbers{1, 1, 0, 500})
}

func TestTheOldWritersLateAnswerSettlesAForgottenWrite(t *testing.T) {
	for _, late := range []api.Code{api.Code_MOVED, api.Code_INTERRUPTED} {
		s := newStory(t)
		e := s.append(time.Minute)
		old := s.take("a")
		s.failOver("b")
		forgotten := &api.Response{Code: api.Code_FORGOTTEN, Next: 500}
		s.answer(s.take("b"), forgotten)
		s.say(old, late)

		retry := s.await("b", time.Second)
		if late == api.Code_MOVED {
			equal(t, "the retry of a write that a never numbered", numbersOf(retry), numbers{1, 1, 0, 500})
			continue
		}
		equal(t, "the retry of a write that a did number", numbersOf(retry), numbers{1, 1, 0, 0})
		s.answer(retry, forgotten)
		s.ended(e, ErrOutcomeUnknown)
	}
}

func TestTheOldWritersLateAnswerSettlesAWriteThatFindsTheDisksFull(t *testing.T) {
	for late, want := range map[api.Code]error{api.Code_MOVED: ErrRefused, api.Code_FULL: ErrRefused, api.Code_INTERRUPTED: ErrOutcomeUnknown} {
		s := newStory(t)
		e := s.append(time.Minute)
		old := s.take("a")
		s.failOver("b")
		s.say(s.take("b"), api.Code_FULL)
		equal(t, "the times that it has ended", e.times, 0)
		s.say(old, late)
		s.say(s.await("b", time.Second), api.Code_FULL)
		s.ended(e, want, ErrFull)
	}
}

func TestCloseEndsEverything(t *testing.T) {
	s := newStory(t)
	sent := s.append(time.Minute)
	lease := s.keep()
	watch := s.watch(WatchConfig{})
	s.Close()
	s.ended(sent, ErrOutcomeUnknown, ErrClosed)
	equal(t, "the lease", lease.Status().State, Ended)
	equal(t, "the watch", (*watch.deliveries)[0].Err, ErrClosed)
}

func TestPacedWritesGoInTheOrderOfTheCalls(t *testing.T) {
	s := newUnconnectedStory(t)
	s.shardCount = 16
	s.pass(ms)
	s.ration("a")
	names := []string{"hot", "hot", "hot", "hot", "cold", "hot", "colder"}
	for _, name := range names {
		s.Write(&api.Write{Name: name, Events: [][]byte{{1}}}, s.now+time.Minute, func(Result) {})
	}
	for _, name := range names {
		equal(t, "the next write's stream", s.grantOne("a").Name, name)
	}
}

// A gateway's callers share one session.
func TestAFloodOfOneShardDoesNotHoldUpAnother(t *testing.T) {
	const flood, most = 1000, 100
	s := newUnconnectedStory(t)
	s.shardCount = 16
	s.pass(ms)
	s.ration("a")
	for _, name := range append(slices.Repeat([]string{"hot"}, flood), "cold") {
		s.Write(&api.Write{Name: name, Events: [][]byte{{1}}}, s.now+time.Minute, func(Result) {})
	}
	for range most {
		if s.grantOne("a").Name == "cold" {
			return
		}
	}
	t.Errorf("the other shard's write is still waiting after %d of the flood", most)
}

// An answer to a write that is out of turn also says how far the log has come.
func TestARegistrationThatWasOnlyOutOfTurnStillGivesWay(t *testing.T) {
	s := newStory(t)
	s.append(time.Minute)
	s.Write(Replacing(&api.Write{Name: "billing", Register: &api.Instance{}}), s.now+time.Minute, func(Result) {})
	for next := range uint64(6) {
		sent := s.takeN("a", 2)
		if sent[1].Write.MaxRevision == nil {
			t.Fatalf("attempt %d would replace its caller's retry", next+1)
		}
		s.say(sent[0], api.Code_BUSY)
		s.answer(sent[1], &api.Response{Code: api.Code_RETRY, Next: next + 1})
		s.pass(busyMax)
	}
}
