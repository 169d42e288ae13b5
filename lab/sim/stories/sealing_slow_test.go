//go:build slow

package stories

import (
	"slices"
	"testing"

	"github.com/harborline/tideline/lab/sim"
)

func TestARecoveryThatDiesAtAnyStepIsFinishedByAnotherPair(t *testing.T) {
	steps := map[string]match{"sealing": seals, "ordering a copy": copyOrders, "copying": fetched, "closing": proposals}
	deaths := map[string]func(*sim.Node){"crashes": (*sim.Node).Crash, "is wiped": (*sim.Node).Wipe}
	for step, sends := range steps {
		for death, die := range deaths {
			t.Run(death+" while "+step, func(t *testing.T) {
				s := beginApart(t, sim.Config{})
				s.loseSharedTails()
				writer, a, b := s.cast()
				epoch := s.Epoch(0)

				// The writer and a have a record, and neither knows that it is committed.
				s.Drop(acks)
				_, held := s.strand("on two disks")
				s.deliver(held.Caught, to(a))
				s.Isolate(writer)

				s.Drop(all(from(a), sends)).Wait()
				die(a)
				s.expect(s.Epoch(0) == epoch, "the recovery was over already")

				s.Heal()
				s.untilClosed(epoch)
				s.expect(s.tail(writer, epoch) == 1 && slices.Contains(s.Replicas(0), b), "the writer and b didn't recover it")
				s.end("on two disks")
			})
		}
	}
}
