package guard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// accountIn returns an account that may have useLimit bytes of a pool for each use.
func accountIn(p *pool, useLimit int) *Account {
	return new(Guard).newAccount(Limits{Bytes: 2 * useLimit}, nil, p)
}

// fillUp takes one byte at a time until it is refused.
func fillUp(a *Account, use Use) {
	for a.acquire(use, 1, func() {}) != nil {
	}
}

func TestAFullPoolGivesANewcomerAnEqualShare(t *testing.T) {
	p := newPool(120)
	var callers []*Account
	for i, want := range [][]int{{100}, {60, 60}, {40, 40, 40}} {
		callers = append(callers, accountIn(p, 100))
		fillUp(callers[i], Calls+Use(i))
		for i, a := range callers {
			if a.bytes.used != want[i] {
				t.Fatalf("caller %d of %d holds %d, want %d", i, len(callers), a.bytes.used, want[i])
			}
		}
	}
}

func TestOneUseLeavesRoomForTheOthers(t *testing.T) {
	a := accountIn(newPool(1000), 100)
	fillUp(a, Watches)
	if a.acquire(Calls, 100, nil) == nil {
		t.Error("watches have shut out calls")
	}
	if a.acquire(Requests, 1, nil) != nil {
		t.Error("the caller has passed its limit")
	}
}

func TestOnlyWhatHasStoppedMovingGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := accountIn(newPool(100), 10)
		var evicted []string
		hold := func(name string) *Reservation {
			return a.NewWaitingReservation(Answers, func() { evicted = append(evicted, name) })
		}
		slow, stalled, next := hold("slow"), hold("stalled"), hold("next")
		slow.Take(4)
		stalled.Take(4)
		if next.Take(4) {
			t.Fatalf("a reader had no time to move: evicted %v", evicted)
		}
		time.Sleep(stalledAfter)
		slow.Moved()
		if stalled.Take(3) || next.Take(11) || len(evicted) > 0 {
			t.Fatalf("the stalled hold grew, or one that could never fit: evicted %v", evicted)
		}
		if !next.Take(4) || stalled.Take(1) || next.Take(4) || !slices.Equal(evicted, []string{"stalled"}) {
			t.Errorf("evicted %v", evicted)
		}
	})
}

func TestNoLimitIsPassedAndNothingLeaks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		p := newPool(100)
		accounts := []*Account{accountIn(p, 30), accountIn(p, 30), accountIn(p, 200)}
		accounts[1].bytes.newestFirst = true
		var holds []*Reservation
		for range 10_000 {
			time.Sleep(stalledAfter / 5)
			h := accounts[random.IntN(len(accounts))].NewReservation(Calls+Use(random.IntN(4)), func() {})
			h.waits, h.deferrable = random.IntN(2) == 0, random.IntN(4) == 0
			holds = append(holds, h)
			h = holds[random.IntN(len(holds))]
			h.Resize(random.IntN(30))
			if q := h.quota; p.used > p.limit || q.used > q.limit || q.byUse[h.use].used > q.useLimit {
				t.Fatal("a limit was passed")
			}
			if len(holds) > 20 {
				holds[0].Close()
				holds = holds[1:]
			}
		}
		for _, h := range holds {
			h.Close()
		}
		if p.used != 0 || len(p.users) != 0 {
			t.Errorf("%d is left, of %d users", p.used, len(p.users))
		}
	})
}
