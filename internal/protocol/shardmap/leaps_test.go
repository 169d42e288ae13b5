package shardmap

import (
	"testing"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/record"
)

const someSecond = floorOrigin + 1<<25

// leapAt returns where a shard that ends at an offset goes on, if it leaps at that time.
func leapAt(unixSeconds int64, end record.Offset) record.Offset {
	var s Shard
	s.awaitLeap(Close{Epoch: 1, End: end, LeapTo: FloorAbove(unixSeconds, 0)})
	return s.SkipTo
}

func TestLeapsFromOneEndAheadOfTheClockLandApart(t *testing.T) {
	end := FloorAbove(someSecond+100_000, 0)
	first := leapAt(someSecond, end)
	if first < end+guessedOffsets {
		t.Errorf("a leap from %d reaches only %d", end, first)
	}
	for _, later := range []int64{1, 60, 86_400} {
		if second := leapAt(someSecond+later, end); second < first+record.Offset(later*floorPerSecond) {
			t.Errorf("a leap to %d is followed after %d s by one to %d", first, later, second)
		}
	}
}

func TestALaterLeapFromOneEndLandsHigherOnceTheClockHasPassedIt(t *testing.T) {
	if knownbug.Expect(t, "second-leap-ahead-of-the-clock-lands-lower", `lands lower`) {
		return
	}
	end := FloorAbove(someSecond+60, 0)
	if first, second := leapAt(someSecond, end), leapAt(someSecond+120, end); second <= first {
		t.Errorf("the second leap lands lower: at %d, after %d", second, first)
	}
}
