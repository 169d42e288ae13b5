package load

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

func TestWatchersWithABacklogTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := make(backlogTurns, 2)
		var working atomic.Int32
		var watchers sync.WaitGroup
		for range 20 {
			watchers.Go(func() {
				r := backlogReader{turns: turns, lane: new(history.Lane)}
				for range 5 * backlogEvents {
					if !r.took(0) {
						continue
					}
					if at := working.Add(1); int(at) > cap(turns) {
						t.Errorf("%d worked at once", at)
					}
					time.Sleep(longestTurn / 2)
					working.Add(-1)
				}
			})
		}
		watchers.Wait() // Each one's last turn must end by itself, or the others would wait for ever.
	})
}

func TestACurrentWatcherWaitsForNoTurn(t *testing.T) {
	r := backlogReader{turns: make(backlogTurns, 1), lane: new(history.Lane)}
	for event := range 10 * backlogEvents {
		waited := time.Duration(0)
		if event%100 == 0 {
			waited = time.Millisecond
		}
		if r.took(waited) {
			t.Fatalf("event %d took a turn", event)
		}
	}
}
