package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/lab/sim"
)

// The client's connection holds its attempt for 200 s, while another call with the key is stored and forgotten.
func TestAKeyedAttemptThatIsHeldUpForLongerThanItsKeyIsNoSecondCopy(t *testing.T) {
	for name, isRepeat := range map[string]bool{"the first call is late": false, "the repeat is late": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Shards: 1})
			if isRepeat {
				s.client.Write(keyedAppend("k", "once")).Must()
				s.Run(api.KeyLifetime - time.Second)
			}
			// The session fills in what it sends, and the story delivers a copy of that.
			slow, attempt := s.NewClient(), keyedAppend("k", "once")
			slow.Discover(billing)
			slow.Cut(s.Nodes...)
			slow.Write(attempt)
			slow.Close()
			s.client.Write(keyedAppend("k", "once")).Must()

			s.Run(200 * time.Second)
			s.expectCode(s.Dial(s.Writer(0)).Send(&api.Request{Write: attempt}), api.Code_KEY_OUTDATED)
			s.end("once")
		})
	}
}

func TestARepeatWithItsCallersMarkIsNoSecondCopyHoweverLate(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1})
	marked := func(key string, mark uint64) *sim.Op {
		w := keyedAppend(key, key)
		w.KeyMark = &mark
		return s.NewClient().Write(w)
	}
	first := marked("a", 0).Must()
	s.Run(api.KeyLifetime)
	s.expectSamePosition(first, marked("a", 0))
	s.Run(80 * time.Second)
	s.expectError(marked("a", 0), clientcore.ErrOutcomeUnknown, clientcore.ErrKeyOutdated)
	marked("b", first.Response.Next).Must()
	s.end("a", "b")
}

// The guarantees state this window. To close it, a shard would have to keep every key for ever.
func TestABareKeyIsOneWriteForTwoMinutesAndANewOneOnceItHasExpired(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1})
	bare := func() *sim.Op { return s.NewClient().Write(keyedAppend("a", "paid")) }
	first := bare().Must()
	s.Run(api.KeyLifetime)
	s.expectSamePosition(first, bare())
	s.Run(80 * time.Second)
	second := bare().Must()
	s.expectSamePosition(second, bare())
	s.expectList(s.client.Read(orders), "paid", "paid")
}

// All that the client knows of the shard is from before keys that have expired.
func TestAClientThatHasBeenIdleStillStoresItsKeyedAppendsAtOnce(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1})
	idle := s.NewClient()
	s.client.Write(keyedAppend("old", "old")).Must()
	s.Run(200 * time.Second)
	began := s.Now()
	var calls []*sim.Op
	for range 200 {
		event := idle.Unique()
		calls = append(calls, idle.Write(keyedAppend(event, event)))
	}
	for _, call := range calls {
		call.Must()
	}
	s.expectReached(coverage.KeyOutdated)
	s.expect(s.Now()-began < 100*time.Millisecond, "they took %v", s.Now()-began)
}
