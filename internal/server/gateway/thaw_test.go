package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// A holder may renew by repeating its registration, and every node may have been frozen.
func TestANodeThatThawsTakesRegistrationsAgainWithinALeasesGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thaw := thaw{ranAt: time.Now().Add(-time.Minute)}
		go thaw.watch(t.Context())
		admit := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return refusal(thaw.admitRegistration(ctx, "key", time.Second))
		}
		if admit() == nil {
			t.Error("it takes one that may have waited")
		}
		time.Sleep(timing.Grace * 3 / 4)
		check(t, admit())
		if thaw.admit("key") == nil {
			t.Error("it already takes appends that may have waited")
		}
	})
}

// With the shortest TTL, a holder's timeout is shorter than the pause, and it has no time to wait.
func TestABriefFreezeTurnsAwayNoRepeatOfARegistration(t *testing.T) {
	thaw := thaw{ranAt: time.Now().Add(-time.Second)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second/6)
	defer cancel()
	if check(t, refusal(thaw.admitRegistration(ctx, "key", time.Second))); refusal(thaw.admitRegistration(ctx, "", time.Second)) == nil {
		t.Error("it takes one without a key, which may replace its own retry")
	}
}

// It may have timed out, and its instance have registered again under another key.
func TestABriefFreezeTurnsAwayAKeyedRegistrationWhoseLeaseCanWait(t *testing.T) {
	thaw := thaw{ranAt: time.Now().Add(-3 * time.Second)}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if refusal(thaw.admitRegistration(ctx, "key", time.Hour)) == nil {
		t.Error("it takes it")
	}
}

func TestASeriesOfBriefFreezesTurnsAwayNoHolderForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thaw := thaw{ranAt: time.Now()}
		for range 4 {
			time.Sleep(time.Second)
			thaw.tick()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		check(t, refusal(thaw.admitRegistration(ctx, "key", 10*time.Second)))
	})
}

func refusal(_ context.Context, cancel context.CancelFunc, err error) error {
	if err == nil {
		cancel()
	}
	return err
}

func TestAnOverwriteGetsNoTimeThatItMayHaveSpentUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thaw := thaw{ranAt: time.Now()}
		admit := func() (left time.Duration) {
			time.Sleep(700 * time.Millisecond)
			thaw.tick()
			call, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			ctx, cancel, err := thaw.admitOverwrite(call)
			if err != nil {
				return 0
			}
			defer cancel()
			deadline, _ := ctx.Deadline()
			return time.Until(deadline)
		}
		if first, second := admit(), admit(); first != 300*time.Millisecond || second != 0 {
			t.Errorf("it has %v after one freeze, and %v after two", first, second)
		}
	})
}

func TestFreezesThatAddUpToALongOneTurnKeyedAppendsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thaw := thaw{ranAt: time.Now()}
		for range 2 {
			time.Sleep(longFreeze * 3 / 4)
			thaw.tick()
		}
		if thaw.admit("key") == nil {
			t.Error("it takes one that may have waited through both")
		}
	})
}
