package guard

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/internal/access"
)

// fetch is a read whose answer has so many bytes. It returns its room, which it keeps.
func fetch(ctx context.Context, a *Account, bytes int) (*gathering, error) {
	g := a.newGathering(Answers, func() {})
	return g, g.run(ctx, func(ctx context.Context) error {
		if !access.RoomOf(ctx).Take(bytes) {
			return errors.New("dropped")
		}
		return nil
	})
}

func TestAHerdOfLargeAnswersTakesTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := accountIn(newPool(100*megabyte), 10*megabyte)
		var herd sync.WaitGroup
		for i := range 200 {
			herd.Go(func() {
				g, err := fetch(t.Context(), a, (1+i%4)*megabyte)
				if err != nil {
					t.Error(err)
				}
				time.Sleep(50 * time.Millisecond)
				g.hold.Close()
			})
		}
		herd.Wait()
	})
}

func TestASmallAnswerNeverWaitsAndALargeOneNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := accountIn(newPool(100*megabyte), 10*megabyte)
		for _, c := range []struct {
			bytes int
			want  error
		}{{11 * megabyte, errAnswerTooLarge}, {9 * megabyte, nil}, {freeBytes, nil}, {megabyte, errTooManyAnswers}} {
			if _, err := fetch(t.Context(), a, c.bytes); err != c.want {
				t.Errorf("%d bytes got %v, want %v", c.bytes, err, c.want)
			}
		}
	})
}

func TestDeliveriesLeaveRoomForReadsAndBothForOutcomesAndCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := accountIn(newPool(1000*megabyte), 32*megabyte)
		fill := func(use Use) (megabytes int) {
			for a.acquire(use, megabyte, func() {}) != nil {
				megabytes++
			}
			return megabytes
		}
		fill(Deliveries)
		if _, err := fetch(t.Context(), a, 8*megabyte+freeBytes); err != nil {
			t.Errorf("a read got %v", err)
		}
		if _, err := fetch(t.Context(), a, megabyte); err != errTooManyAnswers {
			t.Errorf("another got %v", err)
		}
		if outcomes, calls := fill(Answers), fill(Calls); outcomes != 8 || calls != 16 {
			t.Errorf("%d MiB were left for outcomes, and %d for calls", outcomes, calls)
		}
	})
}
