package session

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// A datagramStory keeps the datagrams that its session sends.
type datagramStory struct {
	*story
	sent []received
}

// newDatagramStory has a write stored, and a ping by datagram answered, so that appends go that way.
func newDatagramStory(t *testing.T) *datagramStory {
	s := &datagramStory{story: newStory(t)}
	s.world.SendDatagram = func(id LinkID, r *api.Request) bool {
		s.sent = append(s.sent, received{r, s.wires[id-1]})
		return true
	}
	s.appendOnLink()
	s.appendOnLink()
	ping := s.takeDatagram()
	equal(t, "whether the first datagram is a ping", ping.Ping, true)
	s.sayByDatagram(ping, api.Code_OK)
	return s
}

func (s *datagramStory) appendOnLink() {
	s.t.Helper()
	s.append(time.Minute)
	s.say(s.take("a"), api.Code_OK)
}

func (s *datagramStory) takeDatagram() received {
	s.t.Helper()
	equal(s.t, "the number of datagrams", len(s.sent), 1)
	r := s.sent[0]
	s.sent = nil
	return r
}

func (s *datagramStory) sayByDatagram(r received, code api.Code) {
	s.ReceiveDatagram(r.wire.id, &api.Response{Id: r.Id, Code: code})
}

func TestAnAppendThatGoesAsADatagramIsNotSentOnTheLink(t *testing.T) {
	s := newDatagramStory(t)
	e := s.append(time.Minute)
	s.sayByDatagram(s.takeDatagram(), api.Code_OK)
	s.ended(e)
	s.pass(time.Second)
	s.takeN("a", 0)
}

func TestALostDatagramIsRepeatedOnTheLink(t *testing.T) {
	s := newDatagramStory(t)
	e := s.append(time.Minute)
	lost := s.takeDatagram()
	repeat := s.await("a", datagramTimeout)
	equal(t, "the repeat", repeat.Request, lost.Request)
	s.say(repeat, api.Code_OK)
	s.sayByDatagram(lost, api.Code_OK)
	s.ended(e)
}

func TestTheRefusalOfARepeatSaysNothingOfItsDatagram(t *testing.T) {
	s := newDatagramStory(t)
	e := s.append(time.Minute)
	s.say(s.await("a", datagramTimeout), api.Code_FULL)
	s.ended(e, ErrOutcomeUnknown, ErrFull)
}

func TestAPathThatLosesDatagramsCostsOneAppendAWaitAndThenFewPings(t *testing.T) {
	s := newDatagramStory(t)
	s.append(time.Minute)
	s.takeDatagram()
	s.say(s.await("a", datagramTimeout), api.Code_OK)
	for range 3000 {
		s.appendOnLink()
		s.pass(100 * ms)
	}
	if len(s.sent) > 20 {
		t.Errorf("%d pings were sent in five minutes", len(s.sent))
	}

	for s.sent = nil; len(s.sent) == 0; s.pass(100 * ms) {
		s.appendOnLink()
	}
	s.sayByDatagram(s.takeDatagram(), api.Code_OK)
	s.append(time.Minute)
	equal(t, "whether the next append is a datagram", s.takeDatagram().Write != nil, true)
}

func TestABurstGoesOnTheLinkAndNoDatagramOvertakesIt(t *testing.T) {
	s := newDatagramStory(t)
	for range maxDatagrams + 3 {
		s.append(time.Minute)
	}
	s.takeN("a", 3)
	equal(t, "the number of datagrams", len(s.sent), maxDatagrams)
	for _, r := range s.sent {
		s.sayByDatagram(r, api.Code_OK)
	}
	s.append(time.Minute)
	s.take("a")
}

func TestADatagramDoesNotVouchForAMarkThatWaitsOnTheLink(t *testing.T) {
	s := newDatagramStory(t)
	w := s.watch(WatchConfig{})
	r, sent := s.take("a"), s.now
	s.now += 30 * time.Second
	s.append(time.Minute)
	s.sayByDatagram(s.takeDatagram(), api.Code_OK)
	s.answer(r, &api.Response{Next: 5, StalenessUs: 3000})
	equal(t, "the time that the mark vouches for", (*w.deliveries)[0].AsOf, sent-3*ms)
}
