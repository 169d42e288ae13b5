package gateway

import (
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
		if thaw.admitRegistration("key") == nil {
			t.Error("it takes one that may have waited")
		}
		time.Sleep(timing.Grace * 3 / 4)
		check(t, thaw.admitRegistration("key"))
		if thaw.admit("key") == nil {
			t.Error("it already takes appends that may have waited")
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
		check(t, thaw.admitRegistration("key"))
	})
}
