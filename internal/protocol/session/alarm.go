package session

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// The nodes miss a writer well before they have new routes to give. So they say so at once, in a few bytes, and
// the clients hedge all that waits for it. By itself a client would first wait out its patience, and then ask.
// The alarm goes with a session's next answer, which costs no packet. A client's first informant doesn't wait for one.

// An alarm is about the writer that has last fallen silent.
type alarm struct {
	// view is the last that was looked at, and silent has its silent members.
	view   *health.View
	silent []shardmap.NodeID
	// number counts the alarms. The last is told until a time, or its writer is heard.
	number  uint32
	about   shardmap.NodeID
	message *flat.Shared
	until   time.Duration
	// answered has the sessions that have just had an answer, and have yet to be told.
	answered []*Session
	round    pushRound
}

// owesAlarm reports whether the session should be told of an alarm.
func (s *Session) owesAlarm() bool {
	a := &s.set.pushes.alarm
	return a.message != nil && s.alarmed != a.number && s.routed != 0 && !s.forwarded
}

func (s *Session) sendAlarm() bool {
	owed, a := s.owesAlarm(), &s.set.pushes.alarm
	if owed {
		s.alarmed = a.number
		s.sendShared(a.message)
	}
	return owed
}

// raiseAlarm looks for a writer that has just fallen silent. A node that misses most of the others is probably the one that is cut off.
func (set *Set) raiseAlarm(now time.Duration) {
	a, view := &set.pushes.alarm, set.detector.View()
	if view == a.view {
		return
	}
	before := a.silent
	a.view, a.silent = view, nil
	for i := range view.Members {
		if m := &view.Members[i]; m.Fault == health.Silent {
			a.silent = append(a.silent, m.ID)
		}
	}
	for _, id := range a.silent {
		if !slices.Contains(before, id) && set.writes(id) && 2*len(a.silent) < len(view.Members) && !view.Saturated() {
			a.number++
			a.about, a.message = id, flat.Share(&api.Response{Silent: view.Member(id).Addr})
			a.until, a.round.beginAt = now+timing.OthersPushAfter, now
		}
	}
}

func (set *Set) writes(id shardmap.NodeID) bool {
	return slices.ContainsFunc(set.host.Map.Shards, func(s *shardmap.Shard) bool { return s.Open().Writer().Node == id })
}

// soundAlarm tells the sessions that are due for it. It returns when it has more to do, or 0.
func (set *Set) soundAlarm(now time.Duration) (next time.Duration) {
	a := &set.pushes.alarm
	if set.routes.noted != nil {
		set.raiseAlarm(now)
	}
	if a.message == nil {
		return 0
	}
	if now >= a.until || !slices.Contains(a.silent, a.about) || !set.writes(a.about) {
		a.message, a.answered, a.round = nil, nil, pushRound{}
		return 0
	}
	for _, s := range a.answered {
		s.sendAlarm()
	}
	a.answered = nil
	return set.continueRound(&a.round, now, func(s *Session) bool { return (s.eager || s.ranked && !s.quiet && s.rank() == 0) && s.sendAlarm() })
}
