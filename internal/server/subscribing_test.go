package server

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/server/guard"
)

var aSubscription, aCancellation = &api.Request{Subscribe: &api.Subscribe{}}, &api.Request{Cancel: true}

func offerMany(t *testing.T, b *inbox, payer uint64, r *api.Request, count int) {
	t.Helper()
	for range count {
		if !b.offer(classOf(r), input{request: r, payer: payer}, weightOf(r, r.SizeVT())) {
			t.Fatalf("{%v} was refused", r)
		}
	}
}

// takeAll returns the requests of all the turns that there is work for at one moment.
func takeAll(t *testing.T, b *inbox, at time.Duration) (requests []*api.Request) {
	t.Helper()
	for {
		b.release(at)
		turn := b.take(nil)
		if len(turn) == 0 {
			return requests
		}
		if len(turn) > 128 {
			t.Fatalf("a turn took %d", len(turn))
		}
		for _, in := range turn {
			requests = append(requests, in.request)
		}
	}
}

func TestATokensSubscriptionsBeginAtAPaceAndItsCancellationsFollowThem(t *testing.T) {
	const crowd = 25_000
	b, began := newInbox(unpaced), now()
	offerMany(t, b, 1, aSubscription, crowd)
	offerMany(t, b, 1, aCancellation, crowd)
	taken := takeAll(t, b, began)
	if len(taken) != 4096 {
		t.Errorf("%d began at once", len(taken))
	}
	for tenths := range time.Duration(13) {
		more := takeAll(t, b, began+(tenths+1)*time.Second/10)
		if taken = append(taken, more...); len(more) != 1600 {
			t.Errorf("%d began in a tenth of a second", len(more))
		}
	}
	taken = append(taken, takeAll(t, b, began+1400*time.Millisecond)...)
	if len(taken) != 2*crowd || slices.Index(taken, aCancellation) != crowd {
		t.Errorf("%d were taken, and the first cancellation after %d", len(taken), slices.Index(taken, aCancellation))
	}
	if b.release(began + time.Minute); len(b.lines) > 0 || b.queued[subscriptions].Total() > 0 {
		t.Error("the token is still charged")
	}
}

func TestOtherWorkPassesATokensWaitingSubscriptions(t *testing.T) {
	b, at := newInbox(unpaced), now()
	offerMany(t, b, 1, aSubscription, 25_000)
	takeAll(t, b, at)
	offerMany(t, b, 1, &api.Request{Lookup: &api.Lookup{}}, 1)
	offerMany(t, b, 1, &api.Request{Credit: 1}, 1)
	offerMany(t, b, 2, aSubscription, 1)
	if taken := takeAll(t, b, at); len(taken) != 3 {
		t.Errorf("of a look-up, a credit and another token's subscription, %d were taken", len(taken))
	}
}

func TestATurnTakesOnlySoManyForwardedSubscriptions(t *testing.T) {
	const each = 32
	for _, r := range []*api.Request{aSubscription, aCancellation} {
		b := newInbox(unpaced)
		e := &peer.Envelope{Batches: []peer.Batch{{Messages: slices.Repeat([]peer.Forwarded{{Request: r}}, each)}}}
		for range 1000 {
			if !b.offer(forwardedReads, input{envelope: e}, e.Weight()) {
				t.Fatalf("an envelope of {%v} was dropped", r)
			}
		}
		if taken := each * len(b.take(nil)); taken > 128 {
			t.Errorf("a turn took %d of {%v}", taken, r)
		}
	}
}

// A cancellation that finds no room ends its session, whose watches would then all begin again.
// And a client moves a subscription that has had no answer for three intervals.
func TestAFullLineHasRoomForCancellationsAndEmptiesBeforeItsClientGivesUp(t *testing.T) {
	b, at, waiting := newInbox(unpaced), now(), 0
	for b.offer(subscriptions, input{request: aSubscription, payer: 1}, 0) {
		waiting++
	}
	offerMany(t, b, 1, aCancellation, 10_000)
	taken := len(takeAll(t, b, at))
	for tenths := range 2 * api.ProgressInterval / (time.Second / 10) {
		taken += len(takeAll(t, b, at+tenths*time.Second/10))
	}
	if taken != waiting+10_000 {
		t.Errorf("%d of %d were taken", taken, waiting+10_000)
	}
}

// offerWithoutToken offers a request as a session of a node without tokens does.
func offerWithoutToken(b *inbox, s *session, r *api.Request) bool {
	return b.offer(classOf(r), input{session: s, request: r, payer: payerOf(new(guard.Pass))}, weightOf(r, r.SizeVT()))
}

// flooded returns an inbox that has been offered more of one session's subscriptions than it has room for.
func flooded(flooder *session) *inbox {
	b := newInbox(unpaced)
	for offerWithoutToken(b, flooder, aSubscription) {
	}
	return b
}

func TestWithoutTokensOneClientsSubscriptionsHoldUpNoOthers(t *testing.T) {
	if knownbug.Expect(t, "one-line-for-all-new-watches", `another client's subscription (was turned away|waited for over a second)`) {
		return
	}
	b, at, other := flooded(new(session)), now(), new(session)
	wanted := &api.Request{Subscribe: &api.Subscribe{}}
	if !offerWithoutToken(b, other, wanted) {
		t.Error("another client's subscription was turned away")
	}
	taken := takeAll(t, b, at)
	if !offerWithoutToken(b, other, wanted) {
		t.Fatal("the line has moved, and has no room")
	}
	for tenths := range time.Duration(10) {
		taken = append(taken, takeAll(t, b, at+(tenths+1)*time.Second/10)...)
	}
	if !slices.Contains(taken, wanted) {
		t.Error("another client's subscription waited for over a second")
	}
}

// A cancellation that finds no room closes its session.
func TestAClientCanCancelACrowdOfWatchesBehindAFullLine(t *testing.T) {
	if knownbug.Expect(t, "one-line-for-all-new-watches", `no room after \d+ cancellations`) {
		return
	}
	b, other := flooded(new(session)), new(session)
	for i := range 20_000 {
		if !offerWithoutToken(b, other, aCancellation) {
			t.Fatalf("there was no room after %d cancellations", i)
		}
	}
}
