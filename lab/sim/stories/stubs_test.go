package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim"
)

// beginWithAHead leaves nothing of orders but the stub of its second event.
func beginWithAHead(t *testing.T) *story {
	s := begin(t, sim.Config{Retention: time.Second})
	s.save("begun", "finished")
	s.untilTrimmed()
	return s
}

// runOut leaves just these nodes without any room, for long enough that they would give up their stubs.
func (s *story) runOut(full ...*sim.Node) {
	for _, n := range s.Nodes {
		n.Volume.RanOut = false
	}
	for _, n := range full {
		n.Volume.RanOut = true
	}
	s.Run(25 * time.Second)
}

func (s *story) expectHeadOnceThereIsRoom() {
	s.t.Helper()
	s.runOut()
	s.expectError(s.client.AppendIf(orders, 0, "begun again"), clientcore.ErrConflict)
	s.client.AppendIf(orders, 2, "goes on").Must()
}

func TestHeadsOutlastThreeFullDisks(t *testing.T) {
	s := beginWithAHead(t)
	s.runOut(s.Nodes...)
	s.expectHeadOnceThereIsRoom()
}

func TestTwoFullDisksLeaveNoHeadWithOneCopy(t *testing.T) {
	s := beginWithAHead(t)
	epoch := s.Epoch(0)
	s.Every(10*time.Millisecond, func() {
		s.expect(s.Nodes[0].Disk.Held(0, epoch).Has(1) || s.Nodes[1].Disk.Held(0, epoch).Has(1), "one disk has the last copy")
	})
	s.runOut(s.Nodes[:2]...)
}

func TestHeadsOutlastDisksThatFillInTurn(t *testing.T) {
	s := beginWithAHead(t)
	for i := range s.Nodes {
		s.runOut(s.Nodes[:i+1]...)
	}
	s.expectHeadOnceThereIsRoom()
}
