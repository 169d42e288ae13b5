package client

import (
	"math"
	"testing"
)

// The session caps a window at 1 GiB, and gives nodes no more credit while half of it is held.
func TestAWatcherGivesCreditBackWhateverItsBuffer(t *testing.T) {
	for _, buffer := range []int{minBuffer, defaultBuffer, 1 << 30, math.MaxInt} {
		if step := creditStep(buffer); step >= min(buffer, 1<<30)/2 {
			t.Errorf("a watcher with a buffer of %d bytes holds back %d", buffer, step)
		}
	}
}
