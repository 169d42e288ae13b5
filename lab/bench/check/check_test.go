package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	. "github.com/harborline/tideline/lab/bench/history"
)

// Each name starts with the clause that the story breaks.
var brokenStories = map[string]func(s *story){
	"P1a an acked append is not in the read-back": func(s *story) {
		s.append(0, 1*sec)
		s.append(1, 2*sec)
		s.readBack(event(1, 9*sec))
	},
	"P1a an append is trimmed inside the retention": func(s *story) {
		s.append(0, 1*sec)
		s.readBack(Record{Op: Seek, Offset: 1}, Record{Op: Horizon, Offset: 1, Got: 30 * sec})
	},
	"P1a a thinned page lacks an append from inside the retention": func(s *story) {
		s.append(0, 1*sec)
		s.append(1, 50*sec)
		s.append(2, 51*sec)
		s.readBack(thinned(2, 62*sec), event(2, 62*sec), mark(3, 62*sec))
	},
	"P1a a page is thinned before anything can have expired": func(s *story) {
		s.append(0, 1*sec)
		s.readBack(thinned(1, 30*sec), mark(1, 30*sec))
	},
	"P1a a thinned page lacks an append from above the thinning": func(s *story) {
		s.append(0, 1*sec)
		s.append(1, 1*sec)
		s.readBack(thinned(1, 62*sec), mark(2, 62*sec))
	},
	"P1b a position has two payloads": func(s *story) {
		s.append(0, 1*sec)
		s.watch(orders, with(event(0, 2*sec), func(r *Record) { r.Hash = 7 }))
	},
	"P1b equal payloads share a position": func(s *story) {
		s.append(0, 1*sec)
		s.append(0, 1*sec)
	},
	"P1c a watcher saw an append that is gone": func(s *story) {
		s.fail(Unknown, 0, 1*sec)
		s.watch(orders, event(0, 2*sec))
		s.readBack(mark(1, 9*sec))
	},
	"P1d nobody sent it": func(s *story) { s.watch(orders, event(0, 1*sec)) },
	"P1d it was sent to another stream": func(s *story) {
		s.fail(Unknown, 0, 1*sec).Topic = Stream(2)
		s.watch(orders, event(0, 2*sec))
	},
	"P1d it was refused": func(s *story) {
		s.fail(Refused, 0, 1*sec)
		s.watch(orders, event(0, 2*sec))
	},
	"P1d a retry made a second copy": func(s *story) {
		s.append(0, 1*sec)
		s.watch(orders, event(0, 2*sec), with(event(1, 2*sec), func(r *Record) { r.Hash = 100 }))
	},
	"P1d an unknown append is there twice": func(s *story) {
		s.fail(Unknown, 0, 1*sec)
		s.watch(orders, event(0, 2*sec), with(event(1, 2*sec), func(r *Record) { r.Hash = 100 }))
	},
	"P1e a later append has a lower position": func(s *story) {
		s.append(1, 1*sec)
		s.append(0, 2*sec)
	},
	"P1f a registration is lost": func(s *story) {
		s.register(0, 1*sec)
		s.readBack(mark(1, 9*sec))
	},
	"P1f a deregistration is undone": func(s *story) {
		s.register(0, 1*sec)
		s.deregister(1, 1, 2*sec)
		s.lookUp(2, 3*sec, 1)
	},
	"P2a the epoch goes down": func(s *story) {
		s.append(0, 1*sec).Epoch = 2
		s.append(1, 1*sec)
	},
	"P2a an entry changes its epoch": func(s *story) {
		s.append(0, 1*sec).Epoch = 2
		s.watch(orders, event(0, 2*sec))
	},
	"P2b a restarted writer resumes its epoch": func(s *story) {
		s.append(0, 1*sec)
		s.append(1, 2*sec).Boot = 2
	},
	"P2c a deposed writer takes a new append": func(s *story) {
		s.append(1, 1*sec).Epoch = 2
		s.append(0, 2*sec)
	},
	"P2d an entry appears where a reader had passed": func(s *story) {
		s.append(1, 1*sec)
		s.watch(Everything, event(1, 2*sec))
		s.append(0, 1*sec).Got = 3 * sec
	},
	"P3a a gap": func(s *story) {
		s.append(0, 1*sec)
		s.append(1, 2*sec)
		s.watch(orders, event(1, 3*sec))
	},
	"P3a a duplicate after a reconnect": func(s *story) {
		s.append(0, 1*sec)
		s.watch(orders, event(0, 2*sec), Record{Op: Detach}, Record{Op: Attach, Due: 3 * sec}, event(0, 4*sec))
	},
	"P3a another stream's event": func(s *story) {
		s.append(0, 1*sec)
		s.watch(Stream(2), event(0, 2*sec))
	},
	"P3b a mark passes an entry": func(s *story) {
		s.register(0, 1*sec)
		s.watch(Group(0), mark(1, 2*sec))
	},
	"P3c a snapshot stands in for changes, with no resync": func(s *story) {
		s.register(0, 1*sec)
		s.watch(billing, listing(Snapshot, 1, 2*sec, 1))
	},
	"P3c a resync goes backwards": func(s *story) {
		s.append(0, 1*sec)
		s.watch(orders, event(0, 2*sec), Record{Op: Resync, Got: time.Hour})
	},
	"P3d a snapshot lacks an instance": func(s *story) {
		s.register(0, 1*sec)
		s.watch(billing, registered(0, 2*sec), listing(Resync, 1, time.Hour))
	},
	"P3e a cursor is rejected": func(s *story) { s.watch(orders, Record{Op: Failure, Text: "bad cursor"}) },
	"P4a no staleness":         func(s *story) { s.lookUp(0, 1*sec).Staleness = -1 },
	"P4b staler than it says": func(s *story) {
		s.register(0, 1*sec)
		s.lookUp(0, 3*sec).Staleness = 1 * sec
	},
	"P4b a read from the future": func(s *story) {
		s.register(0, 2*sec)
		s.lookUp(1, 1*sec, 1)
	},
	"P4c a list that is silently short": func(s *story) {
		s.register(0, 1*sec)
		s.lookUp(1, 20*sec)
		s.lookUp(1, 20*sec, 1)
	},
	"P4c altered metadata": func(s *story) {
		s.register(0, 1*sec)
		s.lookUp(1, 2*sec, 1).Hash++
	},
	"P4c a replay with a hole": func(s *story) {
		s.append(0, 1*sec)
		s.append(1, 2*sec)
		s.read(Replayer, orders, event(1, 3*sec))
	},
	"P4d a lone writer acks": func(s *story) {
		s.add(Record{Op: Outage, Node: 1, Sent: 1 * sec, Got: 3 * sec})
		s.append(0, 2*sec)
	},
	"P4d a renewal without a quorum": func(s *story) {
		s.register(0, 1*sec)
		s.add(Record{Op: Outage, Sent: 2 * sec, Got: 4 * sec})
		s.renew(1, Acked, 3*sec)
	},
	"P4e a write hangs": func(s *story) { s.fail(Unknown, 0, 1*sec).Got = time.Minute },
	"P4e a renewal outlasts its own, shorter deadline": func(s *story) {
		s.register(0, 1*sec)
		r := s.renew(1, Acked, 25*sec)
		r.Held, r.Timeout = deadlineSlack+sec/2, sec/4
	},
	"P4e one never ends": func(s *story) { s.add(Record{Op: Tally, Offset: 1}) },
	"P4e a renewal is answered long after its try began": func(s *story) {
		s.register(0, 1*sec)
		s.renew(1, Acked, time.Minute).Held = 50 * sec
	},
	"P5a an early expiry": func(s *story) {
		s.register(0, 1*sec)
		s.renew(1, Acked, 5*sec)
		s.watch(billing, registered(0, 2*sec), expired(1, 1, 14*sec))
	},
	"P5a a deposed writer acks a renewal late": func(s *story) {
		s.register(0, 1*sec)
		s.renew(1, Acked, 5*sec).Got = 13 * sec
		s.watch(billing, registered(0, 2*sec), expired(1, 1, 12*sec))
	},
	"P5a a renewal is denied early": func(s *story) {
		s.register(0, 1*sec)
		s.renew(1, NoLease, 5*sec)
	},
	"P5a missing early from a look-up": func(s *story) {
		s.register(0, 1*sec)
		s.lookUp(5, 5*sec)
	},
	"P5b an expired lease is renewed": func(s *story) {
		s.register(0, 1*sec)
		s.watch(billing, registered(0, 2*sec), expired(1, 1, 12*sec))
		s.renew(1, Acked, 13*sec)
	},
	"P5b an expired lease is listed": func(s *story) {
		s.register(0, 1*sec)
		s.watch(billing, registered(0, 2*sec), expired(1, 1, 12*sec))
		s.lookUp(2, 13*sec, 1)
	},
	"P5c two endings": func(s *story) {
		s.register(0, 1*sec)
		s.watch(billing, registered(0, 2*sec), expired(1, 1, 12*sec), expired(1, 2, 13*sec))
	},
	"L2 a holder that kept trying is evicted": func(s *story) {
		s.register(0, 1*sec)
		s.renew(1, Unknown, 9*sec)
		s.watch(billing, registered(0, 2*sec), expired(1, 1, 12*sec))
	},
	"P5a an early mark": func(s *story) {
		s.register(0, 1*sec)
		s.renew(1, Acked, 5*sec)
		s.watch(billing, registered(0, 2*sec), flipped(Marked, 1, 1, 14*sec))
	},
	"P5a a second mark is early": func(s *story) {
		s.register(0, 1*sec)
		s.renew(1, Acked, 20*sec)
		s.append(3, 21*sec)
		s.watch(billing, registered(0, 2*sec), flipped(Marked, 1, 1, 12*sec), flipped(Revived, 1, 2, 20*sec), flipped(Marked, 1, 4, 29*sec))
	},
	"P5a a renewal is acked before its revival": func(s *story) {
		s.register(0, 1*sec)
		s.renew(1, Acked, 20*sec)
		s.append(2, 21*sec)
		s.watch(billing, registered(0, 2*sec), flipped(Marked, 1, 1, 12*sec), flipped(Revived, 1, 3, 22*sec))
	},
	"P5a a renewal is acked and revives nothing": func(s *story) {
		s.register(0, 1*sec)
		s.renew(1, Acked, 20*sec)
		s.abandon(1, 21*sec)
		s.watch(billing, registered(0, 2*sec), flipped(Marked, 1, 1, 12*sec), expired(1, 2, 40*sec))
	},
	"P5a unheard early in a look-up": func(s *story) {
		s.register(0, 1*sec)
		s.lookUp(5, 5*sec, 1).Unheard = 1
	},
	"P4c unheard without a mark": func(s *story) {
		s.register(0, 1*sec)
		s.watch(billing, registered(0, 2*sec), mark(5, 20*sec))
		s.lookUp(5, 20*sec, 1).Unheard = 1
	},
	"P4c heard in spite of a mark": func(s *story) {
		s.register(0, 1*sec)
		s.watch(billing, registered(0, 2*sec), flipped(Marked, 1, 1, 12*sec))
		s.lookUp(2, 20*sec, 1)
	},
	"P4c marks empty a service": func(s *story) {
		s.register(0, 1*sec)
		s.watch(billing, registered(0, 2*sec), flipped(Marked, 1, 1, 12*sec))
		s.lookUp(2, 20*sec)
	},
	"P3d a snapshot leaves out the unheard": func(s *story) {
		s.register(0, 1*sec)
		s.watch(billing, registered(0, 2*sec), flipped(Marked, 1, 1, 12*sec))
		s.watch(billing, listing(Snapshot, 2, 20*sec))
	},
	"P1d a revival without a mark": func(s *story) {
		s.register(0, 1*sec)
		s.watch(billing, registered(0, 2*sec), flipped(Revived, 1, 1, 3*sec))
	},
	"L4 a watcher stalls": func(s *story) {
		s.append(0, 1*sec)
		s.watch(orders)
	},
	"L3 a resync inside the retention": func(s *story) {
		s.append(0, 1*sec)
		s.watch(orders, Record{Op: Resync, Offset: 1, Got: 5 * sec})
	},
}

func TestEachBrokenStoryIsCaughtInAnyOrder(t *testing.T) {
	for name, tell := range brokenStories {
		t.Run(name, func(t *testing.T) {
			var s story
			tell(&s)
			clause, _, _ := strings.Cut(name, " ")
			if result, _ := s.check(testConfig); result.Counts[clause] == 0 {
				t.Fatalf("found only %v", result.Examples)
			}
			// Which clause is blamed may depend on the order, but never whether one is.
			s.shuffled(t, func(r Result) bool { return r.Violations > 0 || clause[0] == 'L' })
		})
	}
}

var legalStories = map[string]func(s *story){
	"a lease is marked, left out and revived": func(s *story) {
		s.register(0, 1*sec)
		s.register(1, 8*sec)
		s.lookUp(3, 13*sec, 2)
		s.renew(1, Acked, 14*sec).Got = 15 * sec
		s.lookUp(4, 16*sec, 1, 2)
		s.watch(billing, registered(0, 2*sec), registered(1, 9*sec), flipped(Marked, 1, 2, 12*sec), flipped(Revived, 1, 3, 15*sec))
	},
	"a mark that a slow watcher gets after the revival": func(s *story) {
		s.register(0, 1*sec)
		s.renew(1, Acked, 14*sec)
		s.watch(billing, registered(0, 16*sec), flipped(Marked, 1, 1, 16*sec), flipped(Revived, 1, 2, 16*sec))
	},
	"offsets skip": func(s *story) {
		s.append(3, 1*sec)
		s.append(700, 2*sec)
		s.readBack(event(3, 9*sec), event(700, 9*sec), mark(900, 9*sec))
	},
	"one unknown append appears and another doesn't": func(s *story) {
		s.fail(Unknown, 0, 1*sec)
		s.fail(Unknown, 1, 1*sec)
		s.readBack(event(0, 9*sec), mark(1, 9*sec))
	},
	"empty payloads are all alike": func(s *story) {
		empty := func(r *Record) { r.Hash = 0 }
		empty(s.append(0, 1*sec))
		empty(s.fail(Refused, 1, 2*sec))
		empty(s.fail(Unknown, 1, 3*sec))
		s.watch(orders, with(event(0, 4*sec), empty), with(event(1, 4*sec), empty))
	},
	"the old writer's ack arrives late": func(s *story) {
		s.append(0, 1*sec).Got = 5 * sec
		s.append(1, 2*sec).Epoch = 2
	},
	"a resync skips what retention removed": func(s *story) {
		s.register(0, 1*sec)
		s.append(1, 2*sec)
		s.watch(billing, listing(Resync, 2, 5*time.Minute, 1))
		s.readBack(Record{Op: Seek, Offset: 2}, Record{Op: Horizon, Offset: 2, Got: 5 * time.Minute})
	},
	"retention overtakes the read-back within a page": func(s *story) {
		s.append(0, 1*sec)
		s.append(1, 1*sec)
		s.append(2, 50*sec)
		s.readBack(thinned(2, 62*sec), event(0, 62*sec), event(2, 62*sec), mark(3, 62*sec))
	},
	"a page is thinned of another user's records, after a recent append": func(s *story) {
		s.append(0, 50*sec)
		s.readBack(thinned(2, 62*sec), event(0, 62*sec), mark(2, 62*sec))
	},
	"a stale look-up says so": func(s *story) {
		s.register(0, 1*sec)
		s.lookUp(0, 3*sec).Staleness = 2 * sec
	},
	"a deregistered lease goes before its TTL": func(s *story) {
		s.register(0, 1*sec)
		s.deregister(1, 1, 2*sec)
		s.renew(1, NoLease, 2*sec)
		s.lookUp(2, 3*sec)
	},
	"an abandoned lease expires while nobody watches": func(s *story) {
		s.register(0, 1*sec)
		s.abandon(1, 2*sec)
		s.lookUp(1, 5*sec, 1)
		s.lookUp(2, 12*sec)
	},
	"a write begun before an outage is acked in it": func(s *story) {
		s.add(Record{Op: Outage, Sent: 2 * sec, Got: 4 * sec})
		s.append(0, 1*sec).Got = 3 * sec
	},
}

func TestLegalStoriesPassInAnyOrder(t *testing.T) {
	for name, tell := range legalStories {
		t.Run(name, func(t *testing.T) {
			var s story
			tell(&s)
			s.shuffled(t, func(r Result) bool { return len(r.Counts) == 0 })
		})
	}
}

func TestSkewExcusesOnlyWhatItCanExplain(t *testing.T) {
	var s story
	s.append(1, 1000*ms)
	s.append(0, 1010*ms)
	for skew, want := range map[time.Duration]int{5 * ms: 1, 20 * ms: 0} {
		if result, _ := s.check(Config{Timeout: sec, Skew: skew}); result.Violations != want {
			t.Errorf("with a skew of %v, found %v", skew, result.Examples)
		}
	}
}

// The bench's own process may be what was late, and the client's error then says so.
func TestARequestThatEndsLateIsCountedWithItsError(t *testing.T) {
	s := &story{}
	late := s.fail(Unknown, 0, 1*sec)
	late.Got, late.Text = time.Minute, "this process was paused"
	s.shuffled(t, func(r Result) bool {
		return r.Violations == 1 && strings.HasSuffix(r.Examples[0].Detail, late.Text)
	})
}

func TestALostLeaseIsCountedWhetherOrNotItsHolderRanLate(t *testing.T) {
	for tried, late := range map[time.Duration]int{14 * sec: 0, 16 * sec: 1} {
		s := &story{}
		s.register(0, 1*sec)
		s.renew(1, Unknown, 2*sec)
		s.renew(1, Acked, 5*sec)
		s.renew(1, Unknown, tried)
		s.watch(billing, registered(0, 2*sec), expired(1, 1, 17*sec))
		s.shuffled(t, func(r Result) bool { return r.Counts[LeaseLost] == 1 && r.LateHolders == late })
	}
}

func TestTimings(t *testing.T) {
	var s story
	s.register(0, 1*sec)
	s.abandon(1, 2*sec)
	s.watch(billing, registered(0, 1*sec+7*ms), expired(1, 3, 11*sec+300*ms))
	s.append(1, 3*sec)
	s.append(2, 4*sec)
	s.append(4, 20*sec).Epoch = 3
	s.watch(orders, Record{Op: Detach}, Record{Op: Attach, Due: 5 * sec}, event(1, 6*sec), event(2, 7*sec))

	_, heard := s.check(testConfig)
	// The watcher is not owed quick delivery of what it missed while cut off, but is owed offset 4.
	if want := []time.Duration{7 * ms, Never - 20*sec}; !slices.Equal(heard.deliveries, want) {
		t.Errorf("deliveries took %v, want %v", heard.deliveries, want)
	}
	if !slices.Equal(heard.caughtUp, []time.Duration{2 * sec}) || !slices.Equal(heard.late, []time.Duration{300 * ms}) || heard.epochChanges != 2 {
		t.Errorf("heard %+v", heard)
	}
}

func TestALongRunStaysSmallAndIsStillReadBack(t *testing.T) {
	const entries, gap = 30_000, 100 * ms
	for _, dropped := range []uint64{entries, 999} {
		c := New(Config{Timeout: sec, Retention: 24 * time.Hour, MaxEntries: 2000}, &timings{})
		tell := func(r Record, reader uint64) {
			r.Reader = reader
			c.Observe(&r)
		}
		tell(Record{Op: Attach, Role: Auditor, Topic: Everything}, 1)
		for offset := range uint64(entries) {
			now := time.Duration(offset+1) * gap
			tell(*new(story).append(offset, now), 0)
			tell(event(offset, now+ms), 1)
			c.Advance(now)
		}
		if c.entries > 4000 || len(c.shards[0].pages) > 20 {
			t.Errorf("holds %d entries in %d pages", c.entries, len(c.shards[0].pages))
		}

		tell(Record{Op: Attach, Role: ReadBack, Topic: Everything}, 2)
		for offset := range uint64(entries) {
			if offset != dropped {
				tell(event(offset, time.Hour), 2)
			}
		}
		c.Finish(time.Hour)
		if found := clauses(c.Result()); slices.Equal(found, []string{"P1a"}) != (dropped < entries) || len(found) > 1 {
			t.Errorf("without offset %d, found %v", dropped, c.Result().Examples)
		}
	}
}

func TestHowLongTheDeadAreOffered(t *testing.T) {
	var s story
	s.register(0, 1*sec)
	s.renew(1, Acked, 4*sec)
	s.abandon(1, 5*sec)
	s.lookUp(1, 15*sec, 1)
	s.watch(billing, registered(0, 2*sec), flipped(Marked, 1, 1, 16*sec))
	s.lookUp(2, 20*sec, 1).Unheard = 1
	if result, got := s.check(testConfig); len(result.Counts) > 0 || got.offered != 6*sec || got.offeredAsHeard != sec || result.Marks != 1 || result.LiveMarks != 0 {
		t.Errorf("offered for %v, and %v as heard, with the result %+v", got.offered, got.offeredAsHeard, result)
	}
}

func TestASlowLookUpThatShowsARevivalOffersNoDeadInstance(t *testing.T) {
	var s story
	s.register(0, 1*sec)
	s.add(Record{Op: Silence, Incarnation: 1, Sent: 2 * sec, Got: 30 * sec})
	s.renew(1, Acked, 30*sec)
	s.watch(billing, registered(0, 2*sec), flipped(Marked, 1, 1, 12*sec), flipped(Revived, 1, 2, 30*sec+ms))
	s.lookUp(3, 30*sec-ms, 1).Got = 31 * sec
	if result, got := s.check(testConfig); len(result.Counts) > 0 || got.offeredAsHeard != 0 {
		t.Errorf("offered for %v as heard, with the result %+v", got.offeredAsHeard, result)
	}
}
