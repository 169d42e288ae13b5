package clientcore

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// takeAside returns the one request on the side link.
func (s *story) takeAside() received {
	s.t.Helper()
	for _, w := range s.wires {
		if w.side && !w.closed && len(w.unread) == 1 {
			r := received{w.unread[0], w}
			w.unread = nil
			return r
		}
	}
	s.t.Fatal("the side link has no request")
	return received{}
}

// takeLateRenewal wants one renewal on the side link and one by the usual way, which it returns.
func (s *story) takeLateRenewal(addr string) received {
	s.t.Helper()
	both := s.takeN(addr, 2)
	if both[0].Renew == nil || both[1].Renew == nil || both[0].wire.side == both[1].wire.side {
		s.t.Fatalf("%s got %v, want a renewal by each way", addr, both)
	}
	if both[0].wire.side {
		return both[1]
	}
	return both[0]
}

func TestALateRenewalGoesByOneOtherNodeAfterAnother(t *testing.T) {
	s := newStory(t)
	lease := s.keep()
	s.await("a", ttl/3) // The node answers pings, but never this.
	s.pass(ttl / latePart)
	first := s.takeAside()
	s.pass(ttl/latePart + ms)
	second, sent := s.takeAside(), s.now
	if first.To != "a" || first.wire.addr == "a" || second.wire.addr == "a" || second.wire.addr == first.wire.addr {
		t.Fatalf("the renewal for %s went by %s, and then by %s", first.To, first.wire.addr, second.wire.addr)
	}
	s.say(second, api.Code_OK)
	if renewed := lease.Status().Renewed; sent-renewed > ms {
		t.Errorf("the lease was last renewed %v ago", sent-renewed)
	}

	s.renewalTimes(sideKept + probeSeldom)
	equal(t, "whether the side link is closed", second.wire.closed, true)
}

func TestARenewalIsRefusedOnlyIfNeitherWayMayHaveTakenEffect(t *testing.T) {
	s := newStory(t)
	e := s.renewOrders()
	direct := s.take("a")
	s.pass(minRenewalWait)
	s.takeAside()
	s.say(direct, api.Code_DENIED)
	s.ended(e, ErrOutcomeUnknown, ErrDenied)
}

func TestAClientBehindABalancerDialsAgainOnlyIfItsWorkIsStuckAtANodeThatIsCutOff(t *testing.T) {
	for _, c := range []struct{ cutOff, stuck bool }{{true, true}, {true, false}, {false, true}} {
		s := newStoryOf(t, Config{Seeds: []string{"a"}, OnlySeeds: true})
		s.pass(ms)
		first := s.open("a")[0]
		if s.cutOff = c.cutOff; c.stuck {
			s.append(time.Minute)
		}
		s.pass(2 * time.Second)
		equal(t, "whether it has left", first.closed, c.cutOff && c.stuck)
		equal(t, "the number of links", len(s.open("a")), 1)
	}
}

func TestAClientBehindABalancerLeavesANodeThatIsNotReady(t *testing.T) {
	s := newStoryOf(t, Config{Seeds: []string{"a"}, OnlySeeds: true})
	s.pass(ms)
	s.unready = true
	s.disconnect("a")
	s.pass(time.Second)
	s.unready = false
	s.append(time.Minute)
	s.pass(retryAllSilent)
	s.take("a")
}

func TestALateRenewalLeavesANodeThatIsNotReady(t *testing.T) {
	s := newStory(t)
	s.keep()
	s.await("a", ttl/3)
	s.unready = true
	s.pass(ttl/latePart + ms)
	s.unready = false
	s.pass(ttl / latePart)
	s.takeAside()
}

// A node that needs TLS says so before it has read which cluster the client wants.
func TestAStrangersDemandForTLSEndsNoLease(t *testing.T) {
	s := newStory(t)
	lease := s.keep()
	for _, addr := range s.nodes {
		s.silent[addr] = true
		s.disconnect(addr)
	}
	s.pass(redialMax)
	s.Receive(s.wires[len(s.wires)-1].id, &api.Response{Code: api.Code_DENIED})
	equal(t, "the state", lease.Status().State, Held)
}

func TestAClientThatWasPausedDoesNotBlameTheNode(t *testing.T) {
	s := newStory(t)
	e := s.append(time.Second)
	s.now += 3 * time.Second
	s.pass(0)
	s.ended(e, ErrOutcomeUnknown, ErrTimeout)
	if !strings.Contains(e.Err.Error(), "this process was paused") {
		t.Errorf("the error is %q", e.Err)
	}
}
