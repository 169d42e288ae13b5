package memory

import "testing"

func TestOnlyLastingGrowthIsTakenForALoad(t *testing.T) {
	var growth recentGrowth
	for i, check := range []struct{ grew, want uint64 }{{1, 0}, {1, 0}, {1, 10}, {50, 10}, {50, 10}, {50, 500}, {1, 10}} {
		growth.add(check.grew)
		if got := growth.perSecond(); got != check.want {
			t.Errorf("after check %d the heap is expected to grow by %d a second, want %d", i, got, check.want)
		}
	}
}
