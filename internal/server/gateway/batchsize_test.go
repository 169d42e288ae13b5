package gateway

import (
	"testing"
	"time"
)

func TestBatchesShrinkToWhatTheCallerGetsDoneAndGrowAgain(t *testing.T) {
	var size batchSize
	expect := func(want int) {
		t.Helper()
		if got := size.within(100); got != want {
			t.Fatalf("a batch may have %d events, want %d", got, want)
		}
	}
	size.givenBack(0) // As when the caller drains.
	expect(100)
	size.givenBack(3)
	size.acknowledged(2, time.Millisecond) // A short batch says nothing of a larger one.
	for range slowBatchesBeforeGrowth {
		expect(3)
		size.acknowledged(3, time.Second)
	}
	for _, want := range []int{6, 12, 24, 48, 96, 100, 100} {
		expect(want)
		size.acknowledged(want, time.Millisecond)
	}
}
