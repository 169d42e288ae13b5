package scenario

import (
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
)

// Sweep plays count seeds from first on, on every core, and yields their
// outcomes as they finish.
func Sweep(first, count uint64) iter.Seq[Outcome] {
	return func(yield func(Outcome) bool) {
		var taken atomic.Uint64
		var workers sync.WaitGroup
		outcomes := make(chan Outcome)
		for range runtime.GOMAXPROCS(0) {
			workers.Go(func() {
				for i := taken.Add(1); i <= count; i = taken.Add(1) {
					outcomes <- Run(first+i-1, nil)
				}
			})
		}
		go func() {
			workers.Wait()
			close(outcomes)
		}()
		wanted := true
		for outcome := range outcomes {
			if wanted = wanted && yield(outcome); !wanted {
				taken.Store(count)
			}
		}
	}
}
