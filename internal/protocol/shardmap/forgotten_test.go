package shardmap

import "testing"

// These recoveries go on from a map that lacks something which only the lost disks knew.

func TestOnlyTheClockOrTheOperatorPutsASecondRecoveryAboveTheFirst(t *testing.T) {
	const day = 1_800_000_000
	stale := Found(1, []Member{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}, 1, Settings{})
	startOf := func(r Recovery) uint64 {
		return uint64(guess(stale.Recover(r), r.UnixSeconds).Shards[0].Open().Start)
	}
	first := startOf(Recovery{History: 1, UnixSeconds: day})
	for name, c := range map[string]struct {
		second Recovery
		higher bool
	}{
		"a later clock":                      {Recovery{History: 3, UnixSeconds: day + 60}, true},
		"a clock that is behind":             {Recovery{History: 3, UnixSeconds: day - 3600}, false},
		"a clock that is behind, with above": {Recovery{History: 3, UnixSeconds: day - 3600, Above: first}, true},
	} {
		if second := startOf(c.second); (second > first) != c.higher {
			t.Errorf("with %s, offset %d came after %d", name, second, first)
		}
	}
}
