package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

func TestNoEventOutstaysItsRetentionByMoreThanAnEighth(t *testing.T) {
	expectEventsToGoInTime(t, 320*time.Second, 45)
}

func TestNoEventOutstaysAShortRetentionByMoreThanAnEighth(t *testing.T) {
	if knownbug.Expect(t, "short-retention-is-outstayed", `event 0 is there after`) {
		return
	}
	expectEventsToGoInTime(t, 32*time.Second, 5)
}

func expectEventsToGoInTime(t *testing.T, retention time.Duration, events int) {
	s := begin(t, sim.Config{Retention: retention})
	var born []time.Duration
	for i := range events {
		born = append(born, s.Now())
		s.save(fmt.Sprint(i))
		s.Run(time.Second)
	}
	s.Run(born[0] + retention - s.Now())
	s.expect(len(s.client.Read(orders)) == events, "an event went early")
	for i, at := range born {
		s.Run(at + retention + retention/8 - s.Now())
		s.expect(len(s.client.Read(orders)) < events-i, "event %d is there after %v", i, s.Now()-at)
	}
}
