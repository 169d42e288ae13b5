package storage

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBackgroundWorkKeepsToItsShareAndGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{env: &env{}}
		work := func(share float64, between func()) time.Duration {
			pace, began := throttle{env: s.env, share: share}, time.Now()
			for pace.resume(); pace.worked < 10*time.Second; {
				time.Sleep(workSlice)
				if between(); pace.rest() != nil {
					t.Fatal("the rest failed")
				}
			}
			return time.Since(began).Round(time.Second)
		}
		if took := work(0.25, func() {}); took != 40*time.Second {
			t.Errorf("10 s of work at a quarter of the time took %v", took)
		}
		// The node asks all the time, and gets a third of it, after the first few seconds.
		if took := work(0.25, func() { s.GiveWay(300 * time.Millisecond) }); took < time.Minute || took > time.Minute+2*longestYield {
			t.Errorf("with constant failovers it took %v", took)
		}
	})
}
