package clientcore

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
)

// The client's own uploads fill a deep queue, so the usual way is blocked, and every round trip takes 2 s.
func TestASideLinkThatIsOnlySlowIsKeptUntilItAnswers(t *testing.T) {
	if knownbug.Expect(t, "go-uploads-cost-leases-on-a-slow-link", `given up before its answer`) {
		return
	}
	s := newStory(t)
	lease := s.keep()
	s.await("a", ttl/3)
	s.pass(ttl / latePart)
	aside, sent := s.takeAside(), s.now
	if s.pass(2 * time.Second); aside.wire.closed {
		t.Fatal("the side link was given up before its answer")
	}
	s.say(aside, api.Code_OK)
	if renewed := lease.Status().Renewed; sent-renewed > ms {
		t.Errorf("the lease was last renewed %v before that try", sent-renewed)
	}
}
