package clientcore

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// standingBy returns a watch that a has delivered offset 7 to, and its standby at b.
func standingBy(t *testing.T) (s *story, delivered *[]uint64, standby received) {
	s, delivered = newHedgingStory(t), new([]uint64)
	s.Receive(s.open("a")[0].id, &api.Response{Routes: &api.Routes{Cluster: testCluster, ShardCount: 1, KnowsStandbys: true}})
	s.Subscribe(WatchConfig{Filter: new(api.Filter)}, func(d Delivery) {
		for _, e := range d.Response.GetEntries() {
			*delivered = append(*delivered, e.Offset)
		}
	})
	s.answer(s.take("a"), event(7))
	s.pass(api.ProgressInterval)
	standby = s.take("b")
	equal(t, "whether it is a standby", standby.Subscribe.Standby, true)
	return s, delivered, standby
}

func takeover(from, to uint64) *api.Response {
	return &api.Response{Takeover: &api.Takeover{From: from, To: to}}
}

func TestAWatchWithAStandbyAsksNothingOfTheNewWriter(t *testing.T) {
	for _, routeIsFirst := range []bool{true, false} {
		s, delivered, standby := standingBy(t)
		if routeIsFirst {
			s.failOver("b")
		}
		s.answer(standby, takeover(5, 9))
		s.answer(standby, event(5))
		s.answer(standby, &api.Response{Entries: append(event(7).Entries, event(8).Entries...), Next: 9})
		s.answer(standby, event(9))
		s.failOver("b")
		s.pass(time.Second)
		s.takeN("b", 0)
		equal(t, "whether a was told to stop", s.take("a").Cancel, true)
		equal(t, "the offsets", [3]uint64(*delivered), [3]uint64{7, 8, 9})
	}
}

func TestAWatchThatItsStandbyDoesNotServeSubscribesWithItsCursor(t *testing.T) {
	answers := map[string][]*api.Response{
		"it has missed more":      {takeover(9, 20)},
		"it is ahead of the log":  {takeover(2, 7)},
		"an early loss":           {takeover(2, 9), {Code: api.Code_LOST}},
		"no word of the takeover": {event(9)},
		"an early resync":         {takeover(2, 9), {Restart: api.Restart_RESTART_RESYNC, Next: 4}},
		"a refusal":               {{Code: api.Code_RETRY}},
	}
	for name, all := range answers {
		t.Run(name, func(t *testing.T) {
			s, delivered, standby := standingBy(t)
			s.failOver("b")
			for _, r := range all {
				s.answer(standby, r)
			}
			sent := s.takeAll("b")
			again := sent[len(sent)-1]
			equal(t, "where it resumes", again.Subscribe.GetFrom(), 8)
			equal(t, "the number of entries", len(*delivered), 1)
		})
	}
}

func TestAStandbyThatWasTurnedAwayWaitsForTheNextEpoch(t *testing.T) {
	s, _, standby := standingBy(t)
	s.say(standby, api.Code_RETRY)
	s.pass(api.ProgressInterval)
	s.takeN("b", 0)
	s.failOver("a")
	s.pass(api.ProgressInterval)
	equal(t, "whether it is a standby", s.take("b").Subscribe.Standby, true)
}

func TestNoStandbyGoesToNodesThatWouldTakeItForAWatch(t *testing.T) {
	s := newHedgingStory(t)
	s.Subscribe(WatchConfig{Filter: new(api.Filter)}, func(Delivery) {})
	s.answer(s.take("a"), event(7))
	s.pass(2 * api.ProgressInterval)
	s.takeN("b", 0)
}

func TestAnAlarmHasWritesHedgedWithoutPatienceOrAnInquiry(t *testing.T) {
	s := newHedgingStory(t)
	s.append(time.Second)
	s.silent["a"], s.silent["b"] = true, true
	s.Receive(s.open("c")[0].id, &api.Response{Silent: "a"})
	s.append(time.Second)
	for _, r := range s.takeN("b", 2) {
		equal(t, "whether it is a write's hedge", r.Hedge && r.Write != nil, true)
	}
}
