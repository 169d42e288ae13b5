package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/sim"
)

// The first call has no idempotency key, and its node has passed it on when the caller gives up.
func TestARegistrationThatWasGivenUpDoesNotReplaceItsRetry(t *testing.T) {
	if knownbug.Expect(t, "abandoned-registration", "a newer registration has taken the name") {
		return
	}
	s := begin(t, sim.Config{})
	_, forwarder, _ := s.cast()
	gateway := s.NewGatewayOf(forwarder)
	gateway.Append(orders, "connected").Must()

	delayed := s.Hold(all(from(forwarder), inLane(peer.ForwardedWrites)))
	gateway.Timeout = 100 * time.Millisecond
	gateway.Register(billing, "a", time.Minute).Wait()
	retry := s.client.Register(billing, "a", time.Minute).Must()
	delayed.Release()
	s.Run(time.Second)
	s.client.Renew(retry).Must()
}
