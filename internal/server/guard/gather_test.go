package guard

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/internal/server/calls"
)

// fetch is a read whose answer has so many bytes. It returns its room, which it keeps.
func fetch(ctx context.Context, a *Account, bytes int) (*gathering, error) {
	g := a.newGathering(Answers, func() {})
	return g, g.run(ctx, func(room request.Room) error {
		if !room.Take(bytes) {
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

// A oneEvent gives each watch one event, which takes so many bytes of room until it has been sent.
type oneEvent struct {
	api.UnimplementedTidelineServer
	bytes int
}

func (e oneEvent) Watch(_ *api.WatchRequest, stream api.Tideline_WatchServer) error {
	return Gather(stream.Context(), func(room request.Room) error {
		if !room.Take(e.bytes) {
			return errors.New("dropped")
		}
		return stream.Send(new(api.Event))
	})
}

func TestWatchersThatStopReadingHoldUpNoOtherWatchOfTheirToken(t *testing.T) {
	watchBesideStoppedWatchers(t, 50_000)
}

func TestWatchersThatStopReadingHoldUpNoWatchOfEventsAsLarge(t *testing.T) {
	if knownbug.Expect(t, "stopped-watchers-hold-the-room", "a watch of another stream waited") {
		return
	}
	watchBesideStoppedWatchers(t, megabyte)
}

func watchBesideStoppedWatchers(t *testing.T, eventBytes int) {
	synctest.Test(t, func(t *testing.T) {
		pass, err := New(true, Limits{Bytes: MinBytes}).Admit("")
		if err != nil {
			t.Fatal(err)
		}
		watch := func(bytes int, send func(context.Context, any) error) error {
			return pass.Stream(t.Context(), oneEvent{bytes: bytes}, calls.Of(api.Tideline_Watch_FullMethodName), new(api.WatchRequest), send)
		}
		for range 100 {
			go watch(megabyte, func(ctx context.Context, _ any) error {
				<-ctx.Done()
				return ctx.Err()
			})
		}
		synctest.Wait()
		began := time.Now()
		err = watch(eventBytes, func(context.Context, any) error { return nil })
		if took := time.Since(began); took > 2*time.Second {
			t.Fatalf("a watch of another stream waited %v: %v", took, err)
		}
		if err != nil {
			t.Fatal(err)
		}
	})
}
