package giveway

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
)

func TestAPauseCoversTheNextAttemptAndHalfOfTheTimeAtMost(t *testing.T) {
	const step, total = 10 * time.Millisecond, time.Minute
	for roundTrip := step; roundTrip <= 1500*time.Millisecond; roundTrip += step {
		var p Pause
		var paused time.Duration
		for now := time.Duration(0); now < total; now += step {
			if now == roundTrip && p.Left(now) > 0 || now == 2*roundTrip && p.Left(now) <= 0 || p.Left(now) > 2*time.Second {
				t.Fatalf("with attempts every %v, %v is left at %v", roundTrip, p.Left(now), now)
			}
			if now%roundTrip == 0 {
				p.Attempt(now)
			}
			if p.Left(now) > 0 {
				paused += step
			}
		}
		if paused > total/2+time.Second {
			t.Errorf("attempts every %v paused it for %v of %v", roundTrip, paused, total)
		}
	}
}

func TestAVeryFarCallerIsGivenWay(t *testing.T) {
	if knownbug.Expect(t, "very-far-client-cannot-delete-a-busy-stream", "no pause covered an attempt") {
		return
	}
	var p Pause
	for now := time.Duration(0); p.Left(now) <= 0; now += 2 * time.Second {
		if p.Attempt(now); now > time.Minute {
			t.Fatal("no pause covered an attempt")
		}
	}
}
