package shardmap

import (
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
)

const someSecond = floorOrigin + 1<<25

// leapAt returns where a shard that ends at an offset goes on, if it leaps at that time.
func leapAt(unixSeconds int64, end record.Offset) record.Offset {
	var s Shard
	new(Map).awaitLeap(&s, Close{Epoch: 1, End: end, LeapTo: FloorAbove(unixSeconds, 0)})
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

// The second may follow within a second, or by the clock of a node that is a little behind.
func TestRepeatedLeapsStayWithTheClock(t *testing.T) {
	for _, behind := range []int64{0, 1, 30} {
		first := leapAt(someSecond, 7) + 100
		second := leapAt(someSecond-behind, first)
		if second < first+floorPerSecond/2 || second > FloorAbove(someSecond+2, 0) {
			t.Errorf("by a clock %d s behind, a leap from %d lands at %d", behind, first, second)
		}
	}
}

func TestLaterLeapsFromAnEndNearTheClockLandHigher(t *testing.T) {
	end := FloorAbove(someSecond+60, 0)
	for at := int64(someSecond); at < someSecond+120; at++ {
		if first, second := leapAt(at, end), leapAt(at+1, end); second <= first {
			t.Fatalf("a leap to %d is followed by one to %d", first, second)
		}
	}
}

func TestARestoreLandsAboveTheLeapsThatFollowedItsBackup(t *testing.T) {
	for _, lead := range []int64{-86_400, 0, 30, 63, 65, 3600, 1 << 30} {
		for _, gap := range []int64{1, 100, 86_400} {
			last := FloorAbove(someSecond+lead, 0)
			end, now := last, int64(someSecond)
			for range 10 {
				end = leapAt(now, end) + 1000
				if floor := FloorAfterBackup(last, 0, someSecond, now); floor <= end {
					t.Fatalf("%d s ahead, with leaps %d s apart: the restore goes on at %d, after %d", lead, gap, floor, end)
				}
				now += gap
			}
		}
	}
}

func TestALaterRestoreOfOneBackupLandsHigher(t *testing.T) {
	for _, lead := range []int64{-60, 0, 30, 3600} {
		last := FloorAbove(someSecond+lead, 0)
		if first, second := FloorAfterBackup(last, 0, someSecond, someSecond+5), FloorAfterBackup(last, 0, someSecond, someSecond+6); second < first+floorPerSecond {
			t.Errorf("%d s ahead, a restore at %d is followed by one at %d", lead, first, second)
		}
	}
}

func TestARecoveryLandsAboveALeapThatItHasForgotten(t *testing.T) {
	for _, above := range []uint64{0, 1 << 52} {
		stale := guess(cluster(3, 1, 1).Recover(Recovery{History: 1, UnixSeconds: someSecond, Above: above}), someSecond)
		const later = someSecond + 200_000
		leapt := leapAt(later, stale.Shards[0].Open().Start)
		if next := guess(stale.Recover(Recovery{History: 3, UnixSeconds: later + 5}), later+5).Shards[0].Open().Start; next <= leapt {
			t.Errorf("offset %d came after %d", next, leapt)
		}
	}
}

func TestARecoveryJustAfterARestoredLossStaysWithTheClock(t *testing.T) {
	floor := FloorAbove(someSecond+2, 0)
	for _, skipped := range []record.Offset{0, floorPerSecond / 4, floorPerSecond - 1, 4 * floorPerSecond, 2 * clockSlack} {
		m := cluster(3, 1, 1)
		m = m.Apply(m.Version+1, m.Term, Command{Floor: floor})
		m = m.Apply(m.Version+1, m.Term, Command{Closes: []Close{{Epoch: m.Shards[0].Open().Epoch, End: floor + skipped + 1000, Replicas: []Replica{{Node: 1}, {Node: 2}}}}})
		ended := ClockPasses(floor, floor+skipped, someSecond)
		next := guess(m.Recover(Recovery{History: 1, UnixSeconds: ended}), ended).Shards[0].Open().Start
		if isAhead(next, FloorAbove(ended, 0)) || ended > someSecond+4+int64(skipped/floorPerSecond) {
			t.Errorf("after a restore that skips %d and takes %d s, a recovery goes on at %d", skipped, ended-someSecond, next)
		}
	}
	if ahead := FloorAbove(someSecond+3600, 0); ClockPasses(ahead, ahead, someSecond) > someSecond {
		t.Error("a restore waits for a clock that is an hour behind")
	}
}
