package silence

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

func TestOnlyAFarewellAndRefusalsSinceShowThatAMemberIsStopped(t *testing.T) {
	const refused = time.Minute
	beat := func(boot shardmap.Boot, leaving bool) *peer.Envelope {
		e := &peer.Envelope{From: peer.Sender{Boot: boot}}
		e.Heartbeat = &peer.Heartbeat{Health: peer.Health{Leaving: leaving}}
		return e
	}
	for name, c := range map[string]struct {
		heard   []*peer.Envelope
		since   time.Duration
		stopped bool
	}{
		"it said farewell":      {[]*peer.Envelope{beat(1, false), beat(1, true), {From: peer.Sender{Boot: 1}}}, timing.Sweep, true},
		"a firewall rejects":    {[]*peer.Envelope{beat(1, false)}, timing.Sweep, false},
		"it has started again":  {[]*peer.Envelope{beat(1, true), {From: peer.Sender{Boot: 2}}}, timing.Sweep, false},
		"its machine is silent": {[]*peer.Envelope{beat(1, true)}, time.Second, false},
	} {
		a := attendance{absent: true}
		for _, e := range c.heard {
			a.noteFarewell(e)
		}
		a.noteRefusal(refused)
		if stopped := !a.absence(refused + c.since).underWay; stopped != c.stopped {
			t.Errorf("%s: stopped is %t", name, stopped)
		}
	}
}
