package flow

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

func TestAnOutageExcusesABacklogThatAnotherMemberPassesOn(t *testing.T) {
	for _, othersRation := range []bool{true, false} {
		var o Overload
		pass := func(d time.Duration, rationing bool) {
			for range d / timing.Tick {
				o.Took()
				if othersRation {
					o.SawRationing()
				}
				o.Tick(timing.Tick, rationing, 0)
			}
		}
		o.Tick(time.Minute, false, 2)
		pass(timing.LastingOverload+time.Second, false)
		pass(timing.LastingOverload+time.Second, true)
		if o.IsLasting() == othersRation {
			t.Errorf("with others rationing: %v, the overload is lasting: %v", othersRation, o.IsLasting())
		}
	}
}
