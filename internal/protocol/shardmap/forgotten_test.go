package shardmap

import (
	"testing"

	"github.com/harborline/tideline/internal/knownbug"
)

// These recoveries go on from a map that lacks something which only the lost disks knew.

func TestASecondRecoveryGoesOnAboveTheFirstThoughEveryClockIsBehind(t *testing.T) {
	if knownbug.Expect(t, "fencing-tokens-go-back-with-the-clocks", `offset \d+ came after \d+`) {
		return
	}
	const day = 1_800_000_000
	stale := Found(1, []Member{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}, 1, Settings{})
	recoverAt := func(history uint64, unixSeconds int64) Segment {
		return guess(stale.Recover(Recovery{History: history, UnixSeconds: unixSeconds}), unixSeconds).Shards[0].Open()
	}
	if first, second := recoverAt(1, day), recoverAt(3, day-3600); second.Start <= first.Start {
		t.Errorf("offset %d came after %d", second.Start, first.Start)
	}
}
