package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeThatThawsTurnsKeyedAppendsAwayForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thaw := thaw{ranAt: time.Now().Add(-time.Minute)}
		go thaw.watch(t.Context())
		for range 2 {
			if thaw.admit("key") == nil {
				t.Error("it takes one that may have waited")
			}
			check(t, thaw.admit(""))
			time.Sleep(3 * time.Second)
		}
		check(t, thaw.admit("key"))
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
