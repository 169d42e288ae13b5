package client

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// A timedLog has each offset's time, or one of these.
type timedLog []int64

const (
	timeless = -iota
	removedEvent
	lostEvent
)

func (l timedLog) search(unixMs, lostBeforeMs int64) (found uint64, scans int) {
	const pageRecords = 4096
	found, _ = timeSearch{unixMs, func(from, to uint64, limit uint32) clientcore.Result {
		scans++
		answer := &api.Response{Next: from}
		if l[from] == lostEvent {
			for answer.Next < uint64(len(l)) && l[answer.Next] == lostEvent {
				answer.Next++
			}
			answer.Code, answer.LossAccepted, answer.LostBeforeMs = api.Code_LOST, true, lostBeforeMs
			return clientcore.Result{Response: answer, Err: ErrLost}
		}
		for ; answer.Next < min(to, from+uint64(min(limit, pageRecords))) && l[answer.Next] != lostEvent; answer.Next++ {
			if l[answer.Next] != removedEvent {
				answer.Entries = append(answer.Entries, &api.Entry{Offset: answer.Next, TimeMs: l[answer.Next]})
			}
		}
		return clientcore.Result{Response: answer}
	}}.below(uint64(len(l)))
	return found, scans
}

func TestASearchByTimeAgreesWithAWholeRead(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		log, now := make(timedLog, rng.IntN(1<<rng.IntN(13))), int64(1)
		for i := range log {
			now += rng.Int64N(2)
			log[i] = []int64{now, now, timeless, removedEvent, lostEvent}[rng.IntN(5)]
		}
		at, want := 1+rng.Int64N(now+1), len(log)
		for i, time := range slices.Backward(log) {
			if time > 0 && time < at {
				break
			} else if time > 0 || time == lostEvent {
				want = i
			}
		}
		if got, _ := log.search(at, 0); got != uint64(want) {
			t.Fatalf("the start at %d is %d, want %d, in %v", at, got, want, log)
		}
	}
}

func TestASearchByTimePassesOnlyALossThatIsOlder(t *testing.T) {
	for at, want := range map[int64]uint64{15: 1, 20: 3} {
		if got, _ := (timedLog{10, lostEvent, lostEvent, 30}).search(at, 20); got != want {
			t.Errorf("the start at %d is %d, want %d", at, got, want)
		}
	}
}

func TestASearchByTimePassesRemovedEventsInPages(t *testing.T) {
	log := slices.Concat(timedLog{10}, slices.Repeat(timedLog{removedEvent}, 1_000_000), timedLog{20})
	if got, scans := log.search(5, 0); got != 0 || scans > 400 {
		t.Errorf("the start is %d, after %d scans", got, scans)
	}
}
