package clientcore

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

func TestAProducersWriteLeavesAFormerForwarderThatFreezes(t *testing.T) {
	s := newStory(t)
	s.unreachable["a"] = true
	w := &api.Write{Name: "orders", Events: [][]byte{{1}}}
	s.Producer(7).Write(w, Numbering{Sequence: 1, Mark: Mark{0}}, s.now+time.Minute, new(ending).record)
	forwarded := s.awaitForwarded(2 * pingAfter)

	s.unreachable["a"], s.silent[forwarded.wire.addr] = false, true
	direct := s.node("a").link
	s.Receive(direct.id, &api.Response{Id: direct.probe.id})
	equal(t, "the node that took the write", s.await("a", 2*pingAfter).wire.addr, "a")
}

// Were the oldest dropped first, each would make room for a later one, which could then be stored before it.
func TestAProducerThatIsAbandonedSendsNothingMore(t *testing.T) {
	s := newStory(t)
	p := s.Producer(7)
	for i := range uint64(api.MaxWritesInFlight + 10) {
		w := &api.Write{Name: "orders", Events: [][]byte{{1}}}
		p.Write(w, Numbering{Sequence: 1 + i, Mark: Mark{0}}, s.now+time.Minute, func(Result) {})
	}
	s.takeAll("a")
	p.Abandon(ErrClosed)
	equal(t, "the writes sent since", len(s.takeAll("a")), 0)
}

// "Unknown" would settle its sequence, so its caller could never learn what became of it.
func TestAResentWriteWaitsForRoomOnAFullDisk(t *testing.T) {
	s := newStory(t)
	p, resent, fresh := s.Producer(7), new(ending), new(ending)
	p.Write(&api.Write{Name: "orders", Events: [][]byte{{1}}}, Numbering{Sequence: 1, Mark: Mark{0}, Resent: true}, s.now+time.Minute, resent.record)
	for range 20 {
		s.say(s.await("a", time.Second), api.Code_FULL)
		equal(t, "the times that it has ended", resent.times, 0)
	}
	s.say(s.await("a", time.Second), api.Code_OK)
	s.ended(resent)

	p.Write(&api.Write{Name: "orders", Events: [][]byte{{2}}}, Numbering{Sequence: 2, Mark: Mark{0}}, s.now+time.Minute, fresh.record)
	s.say(s.take("a"), api.Code_FULL)
	s.ended(fresh, ErrRefused, ErrFull)
}

func TestNewAppendsDoNotWaitForRoomBehindAResentOne(t *testing.T) {
	s := newStory(t)
	p := s.Producer(7)
	var ends [3 * windowAfterStall]ending
	write := func(from, to int) {
		for i := from; i < to; i++ {
			n := Numbering{Sequence: 1 + uint64(i), Mark: Mark{0}, Resent: i < 2}
			p.Write(&api.Write{Name: "orders", Events: [][]byte{{1}}}, n, s.now+time.Minute, ends[i].record)
		}
	}
	turnAway := func() {
		s.pass(2 * busyStep)
		sent := s.takeAll("a")
		s.say(sent[0], api.Code_FULL)
		for _, r := range sent[1:] {
			s.say(r, api.Code_RETRY)
		}
	}
	write(0, 4)
	turnAway()
	write(4, len(ends))
	turnAway()
	for i := 2; i < len(ends); i++ {
		s.ended(&ends[i], ErrRefused, ErrFull)
	}
	equal(t, "the resent writes that have ended", ends[0].times+ends[1].times, 0)
}

// The tag is in stored records, and a resend may go through a node of any later release.
func TestTheTagOfAnAppendNeverChanges(t *testing.T) {
	w := &api.Write{Name: "orders", Events: [][]byte{{1}, {2}}}
	equal(t, "the sequence", Tagged(5, 9, w), 281474982385001)
	equal(t, "the sequence under a mark of an older cluster", Tagged(5, 0, w), 5)
	equal(t, "the last sequence, without its tag", api.UntagSequence(Tagged(api.MaxProducerSequence, 9, w)), api.MaxProducerSequence)
}

// An upgrade is finished while a producer runs. The shard must remember its earlier appends until they are settled.
func TestAFloorHasATagOnlyOnceItsAppendHas(t *testing.T) {
	s := newStory(t)
	p := s.Producer(7)
	for _, c := range []struct{ sequence, nonce, floor, want uint64 }{
		{1, 0, 1, 1},
		{2, 9, 1, 1},
		{3, 9, 2, api.TagSequence(2, 0)},
		{5000, 9, 2, api.TagSequence(5000-api.MaxWritesInFlight, 0)},
	} {
		w := &api.Write{Name: "orders", Events: [][]byte{{1}}}
		p.Write(w, Numbering{Sequence: Tagged(c.sequence, c.nonce, w), Floor: c.floor, Mark: Mark{0}}, s.now+time.Minute, func(Result) {})
		sent := s.await("a", time.Second)
		equal(t, "the floor", sent.Write.Floor, c.want)
		s.say(sent, api.Code_OK)
	}
}
