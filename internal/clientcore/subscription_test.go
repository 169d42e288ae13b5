package clientcore

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

type watch struct {
	*Subscription
	deliveries *[]Delivery
}

func (s *story) watch(config WatchConfig) watch {
	config.Filter = &api.Filter{Kind: api.Filter_STREAM, Name: "orders"}
	w := watch{deliveries: new([]Delivery)}
	w.Subscription = s.Subscribe(config, func(d Delivery) { *w.deliveries = append(*w.deliveries, d) })
	return w
}

// event is an answer with one entry, which costs 100.
func event(offset uint64) *api.Response {
	e := &api.Entry{Offset: offset}
	e.Data = make([]byte, 100-e.Cost())
	return &api.Response{Entries: []*api.Entry{e}, Next: offset + 1}
}

func TestAWatchMovesToTheNewWriterAndHearsNoMoreFromTheOld(t *testing.T) {
	s := newStory(t)
	w := s.watch(WatchConfig{})
	old := s.take("a")
	s.answer(old, &api.Response{Next: 5})
	s.answer(old, event(7))

	s.failOver("b")
	equal(t, "whether a was told to stop", s.take("a").Cancel, true)
	moved := s.take("b")
	equal(t, "where it resumes", moved.Subscribe.GetFrom(), 8)
	s.answer(old, event(9))
	s.answer(moved, event(9))
	equal(t, "the number of deliveries", len(*w.deliveries), 3)
}

func TestAWatchResumesFromItsLastMarkAfterABrokenConnection(t *testing.T) {
	s := newStory(t)
	s.watch(WatchConfig{})
	r := s.take("a")
	s.answer(r, event(7))
	s.answer(r, &api.Response{Next: 900})
	s.disconnect("a")
	equal(t, "where it resumes", s.await("a", resubscribeSpread).Subscribe.GetFrom(), 900)
}

func TestCreditComesBackOnlyAsEntriesAreConsumed(t *testing.T) {
	s := newStory(t)
	w := s.watch(WatchConfig{Window: 350})
	r := s.take("a")
	for offset := range uint64(4) { // The last overdraws.
		s.answer(r, event(offset))
	}
	s.pass(time.Minute)
	s.takeN("a", 0)

	w.Consumed(100)
	s.takeN("a", 0)
	w.Consumed(100)
	equal(t, "the credit", s.take("a").Credit, 200)
}

func TestAFailoverDoesNotRefillAStalledWatcher(t *testing.T) {
	s := newStory(t)
	w := s.watch(WatchConfig{Window: 200})
	r := s.take("a")
	s.answer(r, event(0))
	s.answer(r, event(1))
	s.failOver("b")
	s.takeN("b", 0)

	w.Consumed(100)
	equal(t, "the credit", s.take("b").Subscribe.Credit, 100)
}

func TestCreditWaitsUntilTheSubscriptionHasStarted(t *testing.T) {
	s := newStory(t)
	w := s.watch(WatchConfig{Window: 150})
	s.answer(s.take("a"), event(0))
	s.failOver("b")
	moved := s.take("b")
	w.Consumed(100)
	s.takeN("b", 0)
	s.answer(moved, &api.Response{Next: 1})
	equal(t, "the credit", s.take("b").Credit, 100)
}

func TestAWatchWithoutMarksSubscribesAgain(t *testing.T) {
	s := newStory(t)
	s.watch(WatchConfig{})
	s.answer(s.take("a"), &api.Response{Next: 5})
	s.pass(missedMarks * api.ProgressInterval)
	s.takeN("a", 0)
	s.pass(api.ProgressInterval + resubscribeSpread)
	again := s.takeN("a", 2)
	equal(t, "whether the old one was cancelled", again[0].Cancel, true)
	equal(t, "where it resumes", again[1].Subscribe.GetFrom(), 5)
}

func TestAMarkThatWaitedInTheSocketDoesNotLookFresh(t *testing.T) {
	s := newStory(t)
	w := s.watch(WatchConfig{})
	r := s.take("a")
	sent := s.now
	s.now += time.Minute // The client is paused.
	s.answer(r, &api.Response{Next: 5, StalenessUs: 3000})
	equal(t, "the time that the mark vouches for", (*w.deliveries)[0].AsOf, sent-3*ms)
}

func TestAMarkThatARefusalOvertookDoesNotLookFresh(t *testing.T) {
	for _, refusal := range []api.Code{api.Code_BUSY, api.Code_DENIED} {
		s := newStory(t)
		w := s.watch(WatchConfig{})
		r := s.take("a")
		sent := s.now
		s.now += time.Minute // The node is held up, with the mark in hand.
		s.append(time.Minute)
		s.say(s.take("a"), refusal)
		s.answer(r, &api.Response{Next: 5, StalenessUs: 3000})
		equal(t, "the time that the mark vouches for", (*w.deliveries)[0].AsOf, sent-3*ms)
	}
}

func TestAMarkThatIsDatedByAnEarlierOneKeepsItsWarning(t *testing.T) {
	s := newStory(t)
	w := s.watch(WatchConfig{})
	r := s.take("a")
	warningAfter := func(stalenessUs uint64, reason api.HoldReason) api.HoldReason {
		mark := &api.Response{Next: 5, StalenessUs: stalenessUs}
		mark.SetExpiryHeld(reason)
		s.answer(r, mark)
		got := (*w.deliveries)[len(*w.deliveries)-1].Response
		equal(t, "whether it warns", got.ExpiryHeld, got.ExpiryHeldReason != "")
		return api.HoldReason(got.ExpiryHeldReason)
	}
	equal(t, "the first warning", warningAfter(3000, api.HoldNewWriter), api.HoldNewWriter)
	equal(t, "the warning while it catches up", warningAfter(api.UnknownStaleness, ""), api.HoldNewWriter)
	equal(t, "the warning of a staler mark", warningAfter(9000, ""), api.HoldNewWriter)
	equal(t, "the warning of one as fresh", warningAfter(3000, ""), "")
	equal(t, "the warning while it catches up again", warningAfter(api.UnknownStaleness, ""), "")
}

func TestAFollowerThatFallsBehindIsLeftForAnother(t *testing.T) {
	s := newStory(t)
	s.watch(WatchConfig{Follower: true})
	s.takeN("a", 0)
	r := append(s.takeAll("b"), s.takeAll("c")...)[0]
	other := map[string]string{"b": "c", "c": "b"}[r.wire.addr]
	s.answer(r, &api.Response{Next: 5, StalenessUs: 60e6})
	equal(t, "where it resumes", s.await(other, resubscribeSpread).Subscribe.GetFrom(), 5)
}

func TestAFollowerIsNotLeftBecauseTheWatchIsCatchingUp(t *testing.T) {
	s := newStory(t)
	s.watch(WatchConfig{Follower: true, From: new(uint64(5))})
	r := append(s.takeAll("b"), s.takeAll("c")...)[0]
	s.answer(r, &api.Response{Next: 5, StalenessUs: api.UnknownStaleness})
	s.takeN(r.wire.addr, 0)
}

func TestAFollowerThatNeverCatchesAWatchUpIsLeft(t *testing.T) {
	s := newStory(t)
	s.watch(WatchConfig{Follower: true, From: new(uint64(5))})
	r := append(s.takeAll("b"), s.takeAll("c")...)[0]
	for range missedMarks + 1 {
		s.answer(r, &api.Response{Next: 5, StalenessUs: api.UnknownStaleness})
		s.pass(api.ProgressInterval)
	}
	other := map[string]string{"b": "c", "c": "b"}[r.wire.addr]
	equal(t, "where it resumes", s.await(other, resubscribeSpread).Subscribe.GetFrom(), 5)
}

func TestAWatchThatIsDeniedEndsWithTheReason(t *testing.T) {
	s := newStory(t)
	w := s.watch(WatchConfig{})
	s.say(s.take("a"), api.Code_BUSY)
	s.say(s.await("a", busyStep), api.Code_DENIED)
	equal(t, "whether it was denied", errors.Is((*w.deliveries)[0].Err, ErrDenied), true)
}

func TestASnapshotIsNotAskedForAgainWhileItsBytesArrive(t *testing.T) {
	for name, arrive := range map[string]func(*story, received){
		"on the link":      func(s *story, _ received) { s.silent["a"] = true },
		"at the forwarder": func(s *story, r received) { s.Receive(r.wire.id, &api.Response{Arriving: true}) },
	} {
		s := newStory(t)
		s.world.LastByte = func(LinkID) time.Duration { return s.now }
		s.Subscribe(WatchConfig{Filter: &api.Filter{Kind: api.Filter_SERVICE, Name: "billing"}}, func(Delivery) {})
		r := s.take("a")
		for range 30 {
			arrive(s, r)
			s.pass(time.Second)
		}
		for _, again := range s.takeAll("a") {
			if !again.Ping {
				t.Errorf("%s: the node got %v", name, again.Request)
			}
		}
	}
}

func TestAWatchLeavesAFollowerThatHasLostAllItsShards(t *testing.T) {
	s := newUnconnectedStory(t)
	s.shardCount = 2
	s.pass(ms)
	s.Subscribe(WatchConfig{Filter: new(api.Filter), Follower: true}, func(Delivery) {})
	first := append(s.takeAll("b"), s.takeAll("c")...)[0]
	s.say(first, api.Code_OK)
	follower, other := uint32(1), "c"
	if first.wire.addr == "c" {
		follower, other = 2, "b"
	}
	for i, writer := range []uint32{follower, 0} {
		routes := s.routes()
		routes.Shards = []*api.Route{{Shard: 1, Epoch: uint64(i + 2), Replicas: []uint32{writer}}}
		s.Receive(s.open("a")[0].id, &api.Response{Routes: routes})
		s.pass(watchesFollow)
		s.takeN(other, i)
	}
}

func TestInALoadedClusterWatchesMoveAfterTheAppends(t *testing.T) {
	s := newStory(t)
	for range 50 {
		s.append(time.Second)
		s.pass(10 * ms)
		s.say(s.take("a"), api.Code_OK)
	}
	s.Subscribe(WatchConfig{Filter: new(api.Filter)}, func(Delivery) {})
	s.append(time.Second)
	s.failOver("b")
	s.pass(10 * ms)
	equal(t, "whether the first request is the append", s.take("b").Write != nil, true)
	equal(t, "whether the watch follows", s.await("b", watchesFollow-10*ms).Subscribe != nil, true)
}

func TestACrowdedWatchAvoidsTheWriterThatHasJustFailed(t *testing.T) {
	const watches = 30
	s := newStory(t)
	for range watches {
		s.Subscribe(WatchConfig{Filter: new(api.Filter)}, func(Delivery) {})
	}
	s.takeN("a", watches)
	s.silent["a"] = true
	s.failOver("b") // a stays in the route, as a follower.
	s.pass(watchesFollow)
	for _, r := range s.takeN("b", watches) {
		s.say(r, api.Code_CROWDED)
	}
	s.pass(ms)
	equal(t, "the watches at nodes that are alive", len(s.takeAll("b"))+len(s.takeAll("c")), watches)
}
