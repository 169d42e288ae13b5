package session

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
