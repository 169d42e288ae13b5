package clientcore

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

const ttl = 9 * time.Second

func (s *story) keep() *Lease {
	renew := &api.Renew{Service: "billing", Instance: "7", Incarnation: 1}
	return s.Keep(LeaseConfig{Renew: renew, TTL: ttl, Sent: s.now}, func(LeaseStatus) {})
}

func TestALeaseCountsFromWhenItsRenewalWasSent(t *testing.T) {
	s := newStory(t)
	lease := s.keep()
	r := s.await("a", ttl/3)
	sent := s.now
	s.pass(2 * time.Second)
	s.say(r, api.Code_OK)
	equal(t, "the time of renewal", lease.Status().Renewed, sent)

	s.silent["a"] = true
	s.pass(sent + ttl*9/10 - s.now)
	equal(t, "the state", lease.Status().State, Held)
	s.pass(sent + ttl - s.now)
	equal(t, "the state", lease.Status().State, AtRisk)
}

func TestARenewalCountsIfItIsAnsweredWithinHalfTheTTL(t *testing.T) {
	s := newStory(t)
	lease := s.keep()
	r := s.await("a", ttl/3)
	sent := s.now
	s.pass(ttl * 2 / 5)
	s.say(r, api.Code_OK)
	equal(t, "the time of renewal", lease.Status().Renewed, sent)
}

func TestARenewalCountsThoughItHasBeenSentAnotherWay(t *testing.T) {
	s := newStory(t)
	lease := s.keep()
	r := s.await("a", ttl/3)
	sent := s.now
	s.pass(100 * ms)
	s.failOver("c")
	s.take("c")
	s.say(r, api.Code_OK)
	equal(t, "the time of renewal", lease.Status().Renewed, sent)
}

func TestALeaseRemembersOnlyAFewUnansweredRenewals(t *testing.T) {
	s := newStory(t)
	s.keep()
	most := 0
	for range 100 {
		s.pass(ttl / 10)
		most = max(most, len(s.overdue))
	}
	equal(t, "their greatest number", most, maxOverdue)
}

func TestALeaseIsHeldThoughEveryTryTimesOut(t *testing.T) {
	for _, interval := range []time.Duration{ttl / 3, ttl / 9} {
		s := newStory(t)
		renew := &api.Renew{Service: "billing", Instance: "7", Incarnation: 1}
		lease := s.Keep(LeaseConfig{Renew: renew, TTL: ttl, Interval: interval, Sent: s.now}, func(status LeaseStatus) {
			if status.State == AtRisk {
				t.Fatalf("renewing every %v, it was at risk at %v", interval, s.now)
			}
		})
		var answers []func()
		var due []time.Duration
		for end := s.now + 5*ttl; s.now < end; s.pass(10 * ms) {
			for _, r := range s.takeAll("a") {
				answers, due = append(answers, func() { s.say(r, api.Code_OK) }), append(due, s.now+ttl*9/20)
			}
			for ; len(due) > 0 && due[0] <= s.now; answers, due = answers[1:], due[1:] {
				answers[0]()
			}
		}
		lease.Stop()
		equal(t, "the number of renewals that are remembered", len(s.overdue), 0)
	}
}

// holdFromAfar keeps a lease for ten TTLs while every answer takes a round trip, those to pings and dials too.
func holdFromAfar(t *testing.T, lasts, roundTrip time.Duration) {
	s := newStory(t)
	renew := &api.Renew{Service: "billing", Instance: "7", Incarnation: 1}
	lease := s.Keep(LeaseConfig{Renew: renew, TTL: lasts, Sent: s.now}, func(LeaseStatus) {})
	s.silent = map[string]bool{"a": true, "b": true, "c": true}
	var underWay []received
	var due []time.Duration
	for end := s.now + 10*lasts; s.now < end; s.pass(10 * ms) {
		for _, addr := range s.nodes {
			for _, r := range s.takeAll(addr) {
				underWay, due = append(underWay, r), append(due, s.now+roundTrip)
			}
		}
		for ; len(due) > 0 && due[0] <= s.now; underWay, due = underWay[1:], due[1:] {
			answer := new(api.Response)
			if underWay[0].Hello != nil {
				answer.Routes = s.routes()
			}
			s.answer(underWay[0], answer)
		}
		equal(t, "the state", lease.Status().State, Held)
	}
}

func TestALeaseIsHeldWithRoundTripsOfOverAThirdOfAShortTTL(t *testing.T) {
	holdFromAfar(t, 3*time.Second, 1200*ms)
}

func TestALeaseIsHeldWithRoundTripsOfSeveralSeconds(t *testing.T) {
	holdFromAfar(t, 30*time.Second, 4*time.Second)
}

func TestOnlyAnAcknowledgementThatIsNewsCountsOnceItsTryIsOver(t *testing.T) {
	for name, answer := range map[string]func(*story, *Lease) api.Code{
		"a refusal": func(*story, *Lease) api.Code { return api.Code_RETRY },
		"overtaken": func(s *story, _ *Lease) api.Code { s.say(s.takeAll("a")[0], api.Code_OK); return api.Code_OK },
		"stopped":   func(_ *story, l *Lease) api.Code { l.Stop(); return api.Code_OK },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			lease := s.keep()
			r := s.await("a", ttl/3)
			s.pass(ttl * 2 / 5)
			code := answer(s, lease)
			before := lease.Status()
			s.say(r, code)
			equal(t, "the status", lease.Status(), before)
		})
	}
}

// renewalTimes answers every renewal for a while, and returns how many came at each time.
func (s *story) renewalTimes(d time.Duration) map[time.Duration]int {
	times := map[time.Duration]int{}
	for end := s.now + d; s.now < end; {
		s.pass(min(s.Next(), end) - s.now)
		for _, r := range s.takeAll("a") {
			times[s.now]++
			s.say(r, api.Code_OK)
		}
	}
	return times
}

func TestLeasesRenewInBatchesThatAreSpreadOverTheInterval(t *testing.T) {
	s := newStory(t)
	const batches = 8
	for range batches * leaseBatch {
		s.keep()
		s.renewalTimes(7 * ms)
	}
	times := s.renewalTimes(ttl / 3)
	equal(t, "the number of batches", len(times), batches)
	for at, count := range times {
		equal(t, "the size of a batch", count, leaseBatch)
		for other := range times {
			if other > at && other-at < ttl/3/batches/2 {
				t.Errorf("two batches are only %v apart", other-at)
			}
		}
	}
}

func TestALeaseKeepsItsPhaseThroughAnOutage(t *testing.T) {
	s := newStory(t)
	s.keep()
	s.say(s.await("a", ttl/3), api.Code_OK)
	before := s.now

	s.silent["a"] = true
	s.pass(ttl - 700*ms)
	s.failOver("c")
	s.say(s.takeLateRenewal("c"), api.Code_OK)
	s.await("c", ttl/3)
	equal(t, "the time between renewals before and after", s.now-before, ttl)
}

func TestNoRenewalIsLaterThanAnIntervalAsLeasesChangeBatches(t *testing.T) {
	s := newStory(t)
	var leases []*Lease
	for range 3 * leaseBatch {
		leases = append(leases, s.keep())
	}
	for len(leases) > 0 {
		leases[0].Stop()
		leases = leases[1:]
		s.renewalTimes(170 * ms)
		for _, l := range leases {
			if age := s.now - l.Status().Renewed; age > ttl/3 {
				t.Fatalf("a lease was last renewed %v ago", age)
			}
		}
	}
}

func TestEveryTryAtRenewingIsReported(t *testing.T) {
	s := newStory(t)
	var tries []RenewalTry
	lease := s.Keep(LeaseConfig{
		Renew: &api.Renew{Service: "billing", Instance: "7", Incarnation: 1}, TTL: ttl, Sent: s.now,
		OnTry: func(try RenewalTry) { tries = append(tries, try) },
	}, func(LeaseStatus) {})
	s.await("a", ttl/3)
	due := s.now
	s.pass(ttl/3 + 100*ms)
	s.failOver("c")
	s.say(s.takeLateRenewal("c"), api.Code_OK)
	answered := s.now
	s.await("c", ttl/3)
	lease.Stop()

	equal(t, "the number of tries", len(tries), 3)
	equal(t, "whether the first timed out", errors.Is(tries[0].Err, ErrTimeout), true)
	equal(t, "the second", tries[1], RenewalTry{Due: due, Began: due + ttl/3, Sent: answered, Timeout: ttl / 3})
	equal(t, "whether the third was given up", errors.Is(tries[2].Err, ErrClosed), true)
}

func TestARenewalFollowsAFailoverAtOnce(t *testing.T) {
	s := newStory(t)
	lease := s.keep()
	s.await("a", ttl/3)
	s.silent["a"] = true
	s.pass(300 * ms)
	s.failOver("c")
	s.say(s.take("c"), api.Code_OK)
	equal(t, "the time of renewal", lease.Status().Renewed, s.now)
}

func TestALeaseOutlivesAFrozenCluster(t *testing.T) {
	s := newStory(t)
	lease := s.keep()
	s.silent = map[string]bool{"a": true, "b": true, "c": true}
	s.pass(5 * ttl)
	equal(t, "the state", lease.Status().State, AtRisk)

	clear(s.silent)
	for _, r := range s.takeAll("a") { // It wakes to find the renewals waiting.
		s.say(r, api.Code_OK)
	}
	equal(t, "the state", lease.Status().State, Held)
}

func TestALeaseOutlivesAFrozenClusterThatLosesItsConnections(t *testing.T) {
	s := newStory(t)
	lease := s.keep()
	s.silent = map[string]bool{"a": true, "b": true, "c": true}
	s.pass(5 * ttl)

	s.takeAll("a")
	clear(s.silent)
	s.disconnect("a")
	s.say(s.await("a", redialMax), api.Code_OK)
	equal(t, "the state", lease.Status().State, Held)
}

func TestAnAnswerThatIsATTLLateProvesNothing(t *testing.T) {
	s := newStory(t)
	lease := s.keep()
	r := s.await("a", ttl/3)
	s.now += ttl // The holder is paused.
	s.say(r, api.Code_OK)
	equal(t, "the state", lease.Status().State, AtRisk)
	s.say(s.take("a"), api.Code_OK)
	equal(t, "the state", lease.Status().State, Held)
}

func TestALeaseEndsOnlyWhenTheClusterSaysSo(t *testing.T) {
	for code, want := range map[api.Code]error{api.Code_NO_LEASE: ErrNoLease, api.Code_REPLACED: ErrReplaced} {
		s := newStory(t)
		lease := s.keep()
		s.say(s.await("a", ttl/3), api.Code_DENIED)
		s.say(s.await("a", ttl/3), code)
		equal(t, "the state", lease.Status().State, Ended)
		equal(t, "the reason", lease.Status().Err, want)
		s.pass(ttl)
		s.takeN("a", 0)
	}
}

func TestALeaseEndsWhenItsTokenIsRevoked(t *testing.T) {
	s := newStory(t)
	lease := s.keep()
	// Each node closes its sessions, and denies the next Hello.
	s.silent = map[string]bool{"a": true, "b": true, "c": true}
	for _, addr := range s.nodes {
		s.disconnect(addr)
	}
	s.say(s.await("a", ttl), api.Code_DENIED)
	equal(t, "the state", lease.Status().State, Ended)
	equal(t, "whether it was denied", errors.Is(lease.Status().Err, ErrDenied), true)
}

// A writer takes a lease for silent after half of its TTL, and for past help after two thirds.
func TestALeaseIsRenewedEveryThirdOfItsTTLAtLeast(t *testing.T) {
	s := newStory(t)
	renew := &api.Renew{Service: "billing", Instance: "7", Incarnation: 1}
	s.Keep(LeaseConfig{Renew: renew, TTL: ttl, Interval: ttl - time.Second, Sent: s.now}, func(LeaseStatus) {})
	for range 4 {
		s.say(s.await("a", ttl/3), api.Code_OK)
	}
}
