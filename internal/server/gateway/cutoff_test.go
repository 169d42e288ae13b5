package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
)

func TestACallerStaysForAsLongAsItsWorkGetsDone(t *testing.T) {
	const beyond, within, never = 0, 1, time.Minute
	majority, minority := node.Reach{Beyond: []uint32{beyond}}, node.Reach{Minority: true, Beyond: []uint32{beyond}}
	idle := func(*needs, time.Time) {}
	served := func(n *needs, now time.Time) { n.add(within); n.settle(within, false); n.servedAt = now }
	waiting := func(n *needs, now time.Time) { served(n, now); n.add(beyond) }
	hasty := func(n *needs, _ time.Time) { n.add(beyond); n.settle(beyond, true) }
	for name, c := range map[string]struct {
		reach node.Reach
		work  func(*needs, time.Time)
		stays time.Duration
	}{
		"unfit":              {node.Reach{Unfit: true}, served, 0},
		"whole, but waiting": {node.Reach{}, waiting, never},
		"majority, served":   {majority, served, never},
		"majority, waiting":  {majority, waiting, strandedAfter},
		"majority, hasty":    {majority, hasty, strandedAfter},
		"minority, idle":     {minority, idle, minorityStay},
		"minority, served":   {minority, served, never},
		"minority, waiting":  {minority, waiting, minorityStay},
	} {
		began := time.Now()
		n, stayed := newNeeds(began), time.Duration(0)
		for ; stayed < never; stayed += api.PulseInterval {
			if c.work(&n, began.Add(stayed)); n.mustLeave(c.reach, began.Add(stayed)) {
				break
			}
		}
		if stayed != c.stays {
			t.Errorf("%s: the caller stayed for %v, want %v", name, stayed, c.stays)
		}
	}
}

func TestANodeThatHasLostMostOfTheClusterSaysSoToEveryCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call, began := openAppends(t, 0, node.Reach{Minority: true}), time.Now()
		// next returns the first message that comes after so long.
		next := func(after time.Duration, busy bool) *api.Outcomes {
			for {
				if busy {
					check(t, call.Send(&api.AppendManyRequest{Appends: []*api.AppendRequest{{Stream: "orders", Events: [][]byte{{1}}}}}))
					time.Sleep(api.PulseInterval / 2)
				}
				message, err := call.Recv()
				check(t, err)
				if time.Since(began) >= after && (message.CutOff || time.Since(began) > time.Minute) {
					return message
				}
			}
		}
		if m := next(0, true); !m.CutOff || !m.StillServes || time.Since(began) > 2*strandedAfter {
			t.Errorf("a caller that is being served got %v after %v", m, time.Since(began))
		}
		if m := next(2*servedStay, false); !m.CutOff || m.StillServes {
			t.Errorf("once it had been idle, it got %v", m)
		}
	})
}
