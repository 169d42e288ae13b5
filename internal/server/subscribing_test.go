package server

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/server/guard"
)

var aSubscription, aCancellation = &api.Request{Subscribe: &api.Subscribe{}}, &api.Request{Cancel: true}

func offerMany(t *testing.T, b *inbox, payer access.Tenant, r *api.Request, count int) {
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
	b, began := newInbox(noWake), now()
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
	b, at := newInbox(noWake), now()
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
		b := newInbox(noWake)
		e := &peer.Envelope{ForwardMessages: peer.ForwardMessages{Batches: []peer.Batch{{Messages: slices.Repeat([]peer.Forwarded{{Request: r}}, each)}}}}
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
	b, at, waiting := newInbox(noWake), now(), 0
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
	b := newInbox(noWake)
	for offerWithoutToken(b, flooder, aSubscription) {
	}
	return b
}

func TestWithoutTokensOneClientsSubscriptionsHoldUpNoOthers(t *testing.T) {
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
	b, other := flooded(new(session)), new(session)
	for i := range 20_000 {
		if !offerWithoutToken(b, other, aCancellation) {
			t.Fatalf("there was no room after %d cancellations", i)
		}
	}
}

// The crowd is as many watches as a token may have.
func TestAClientCanCancelAllItsWatchesAtOnceAndHoldsUpNoOthers(t *testing.T) {
	const crowd = 1 << 18
	b, at, leaving := newInbox(noWake), now(), new(session)
	cancellation := &api.Request{Id: 1 << 20, Shard: 100, To: "192.168.100.100:7400", Cancel: true}
	for i := range crowd {
		if !offerWithoutToken(b, leaving, cancellation) {
			t.Fatalf("there was no room after %d cancellations", i)
		}
	}
	b.release(at)
	offerMany(t, b, 2, aSubscription, 1)
	if !offerWithoutToken(b, new(session), aSubscription) {
		t.Fatal("another client's subscription was turned away")
	}
	taken := takeAll(t, b, at)
	if len(taken) != crowd+2 || slices.Contains(taken[1000:], aSubscription) {
		t.Errorf("%d were taken, or a subscription was not among the first thousand", len(taken))
	}
	if b.release(at + time.Minute); len(b.lines) > 0 || b.cancelling.Total() > 0 {
		t.Error("the token is still charged")
	}
}

func TestATokensSessionsShareItsPaceAndEachKeepsItsOrder(t *testing.T) {
	const sessions, each = 10, 1000
	b, at := newInbox(noWake), now()
	for shard := range uint32(sessions) {
		s := new(session)
		for id := range uint64(each) {
			offerWithoutToken(b, s, &api.Request{Shard: shard, Id: 2 * id, Subscribe: &api.Subscribe{}})
			offerWithoutToken(b, s, &api.Request{Shard: shard, Id: 2*id + 1, Cancel: true})
		}
	}
	var next [sessions]uint64
	began := 0
	for _, r := range takeAll(t, b, at) {
		if r.Id != next[r.Shard] {
			t.Fatalf("{%v} came in place of request %d", r, next[r.Shard])
		}
		if next[r.Shard]++; !r.Cancel {
			began++
		}
	}
	if began != 4096 || slices.Max(next[:])-slices.Min(next[:]) > 2 {
		t.Errorf("%d began at once, and the sessions got as far as %v", began, next)
	}
}

// Otherwise the rest would go at one turn's worth in each tick.
func TestALineThatIsDueAsksForAnotherTurn(t *testing.T) {
	b := newInbox(noWake)
	offerMany(t, b, 1, aCancellation, 1000)
	turns := 0
	for more := true; more; more = b.hasMore() {
		turns++
		b.release(now())
		b.take(nil)
	}
	if left := len(takeAll(t, b, now())); left > 0 {
		t.Errorf("%d were left after %d turns", left, turns)
	}
}

// The gateway's session is such a one. After 6 to 8 s it would give the subscription up, and join the line again.
func TestASessionWithManySubscriptionsIsNotOvertakenForLong(t *testing.T) {
	if knownbug.Expect(t, "new-watch-silent-behind-a-crowd", `a subscription was still in line after 5 s`) {
		return
	}
	b, at, deep := newInbox(noWake), now(), new(session)
	for range 30_000 {
		offerWithoutToken(b, deep, aSubscription)
	}
	last := &api.Request{Subscribe: &api.Subscribe{}}
	if !offerWithoutToken(b, deep, last) {
		t.Fatal("the line had no room")
	}
	others := []*session{new(session), new(session), new(session), new(session)}
	for tenths := range time.Duration(50) {
		for _, s := range others {
			for range 400 {
				offerWithoutToken(b, s, aSubscription)
			}
		}
		if slices.Contains(takeAll(t, b, at+tenths*time.Second/10), last) {
			return
		}
	}
	t.Error("a subscription was still in line after 5 s")
}
