package gateway

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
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
			if c.work(&n, began.Add(stayed)); n.cutOff(c.reach, began.Add(stayed)) {
				break
			}
		}
		if stayed != c.stays {
			t.Errorf("%s: the caller stayed for %v, want %v", name, stayed, c.stays)
		}
	}
}

func TestANodeThatHasLostMostOfTheClusterSaysSoToEveryCaller(t *testing.T) {
	if knownbug.Expect(t, "minority-keeps-the-callers-it-serves", `a caller that is being served was not told`) {
		return
	}
	began := time.Now()
	n := newNeeds(began)
	for now := began; now.Sub(began) < time.Minute; now = now.Add(api.PulseInterval) {
		if n.servedAt = now; n.cutOff(node.Reach{Minority: true}, now) {
			return
		}
	}
	t.Error("a caller that is being served was not told in a minute")
}
