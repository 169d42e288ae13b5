package scenario

import (
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
)

// Sweep plays count seeds from first on, on every core. It yields their outcomes in
// the order of the seeds, so that the first failure is the same on any machine.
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
		finished, next, wanted := map[uint64]Outcome{}, first, true
		for outcome := range outcomes {
			finished[outcome.Seed] = outcome
			for wanted {
				due, ok := finished[next]
				if !ok {
					break
				}
				delete(finished, next)
				wanted, next = yield(due), next+1
			}
			if !wanted {
				taken.Store(count)
			}
		}
	}
}
