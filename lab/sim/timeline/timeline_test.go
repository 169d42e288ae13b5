package timeline

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestRunsByTimeThenByOrderOfScheduling(t *testing.T) {
	var tl Timeline
	random := rand.New(rand.NewPCG(1, 2))
	ran, lastAt, lastIndex := 0, time.Duration(0), -1
	for i := range 1000 {
		at := time.Duration(random.IntN(50))
		tl.At(at, func() {
			if tl.Now() != at || at < lastAt || at == lastAt && i < lastIndex {
				t.Fatalf("event %d, due at %v, ran at %v after event %d", i, at, tl.Now(), lastIndex)
			}
			ran, lastAt, lastIndex = ran+1, at, i
		})
	}
	for tl.Step(time.Second) {
	}
	if ran != 1000 || tl.Now() != time.Second {
		t.Fatalf("ran %d events and stopped at %v", ran, tl.Now())
	}
}
