package server

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
)

func TestANodeOfAStrainedClusterKeepsItsCallersThroughAMomentOutOfTouch(t *testing.T) {
	const began = time.Hour
	for _, c := range []struct {
		strainedAt, outFor time.Duration
		keeps              bool
	}{
		{0, outOfTouchAfter, false},
		{began, 500 * time.Millisecond, true},
		{began, strainedOutOfTouchAfter, false},
		{began - strainMemory, outOfTouchAfter, false},
	} {
		at := began + c.outFor
		last := timedReach{Reach: node.Reach{Minority: true}, at: at, inTouchAt: began, strainedAt: c.strainedAt}
		if last.asOf(at).InTouch() != c.keeps {
			t.Errorf("%+v: it does the opposite", c)
		}
	}
}
