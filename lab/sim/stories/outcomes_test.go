package stories

import (
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

// leaveEventsOnlyOnDisks restarts each node in turn, so that none has the events in memory, or in its open epoch.
func (s *story) leaveEventsOnlyOnDisks() {
	for _, n := range s.Nodes {
		n.Stop()
		n.Start()
		s.Settle()
	}
}

// An operator who is told of a loss may accept it, for good.
func TestRecordsThatNoDiskCanReadForNowAreNotLost(t *testing.T) {
	s := begin(t, sim.Config{})
	events := s.saveMany(3)
	s.leaveEventsOnlyOnDisks()
	for _, n := range s.Nodes {
		n.Volume.Unavailable = true
	}
	read := &api.Request{Scan: &api.Scan{Filter: sim.Stream(orders)}}
	s.expectCode(s.Dial(s.Writer(0)).Send(read), api.Code_RETRY)
	s.expect(len(s.Losses()) == 0, "status reports the losses %v", s.Losses())

	s.Others(s.Writer(0))[0].Volume.Unavailable = false
	s.expectList(payloads(s.Dial(s.Writer(0)).Send(read).Wait().Entries), events...)
}
