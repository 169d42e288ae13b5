package guard

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
)

func newQuota(p *pool, limit int, policy policy) *Quota {
	return &Quota{pool: p, limit: limit, policy: policy, hits: new(atomic.Uint64)}
}

// fillUp takes one at a time until it is refused.
func fillUp(q *Quota) {
	for q.Acquire(1, func() {}) != nil {
	}
}

func TestAFullPoolGivesANewcomerAnEqualShare(t *testing.T) {
	p := newPool(120)
	var callers []*Quota
	for _, want := range [][]int{{100}, {60, 60}, {40, 40, 40}} {
		callers = append(callers, newQuota(p, 100, refuse))
		fillUp(callers[len(callers)-1])
		for i, q := range callers {
			if q.used != want[i] {
				t.Fatalf("caller %d of %d holds %d, want %d", i, len(callers), q.used, want[i])
			}
		}
	}
}

func TestWhatHasWaitedLongestGivesWay(t *testing.T) {
	q := newQuota(newPool(100), 10, evictOldest)
	var evicted []int
	var holds []*Hold
	for i := range 3 {
		holds = append(holds, q.Acquire(4, func() { evicted = append(evicted, i) }))
	}
	if !slices.Equal(evicted, []int{0}) || holds[0].Take(1) {
		t.Errorf("the third hold evicted %v", evicted)
	}
	if holds[1].Take(3) || holds[2].Take(7) || len(evicted) > 1 {
		t.Errorf("the oldest hold grew, or one that could never fit: evicted %v", evicted)
	}
}

func TestNoLimitIsPassedAndNothingLeaks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	p := newPool(100)
	quotas := []*Quota{newQuota(p, 60, refuse), newQuota(p, 60, evictOldest), newQuota(p, 200, evictOldest)}
	var holds []*Hold
	for range 10_000 {
		holds = append(holds, quotas[random.IntN(len(quotas))].NewHold(func() {}))
		holds[random.IntN(len(holds))].Resize(random.IntN(30))
		if len(holds) > 20 {
			holds[0].Close()
			holds = holds[1:]
		}
		if p.used > p.limit || slices.ContainsFunc(quotas, func(q *Quota) bool { return q.used > q.limit }) {
			t.Fatal("a limit was passed")
		}
	}
	for _, h := range holds {
		h.Close()
	}
	if p.used != 0 || len(p.users) != 0 {
		t.Errorf("%d is left, of %d users", p.used, len(p.users))
	}
}
