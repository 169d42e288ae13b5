package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/lab/sim"
)

// This file has users set, replace, cancel and list the same few timers, in the streams that others append to, trim and delete.

var timerIDs = []string{"retry", "timeout", "wake"}

// hasTimers is true of one story in three, of those at the newest cluster version. It draws nothing, so the others play as they would without timers.
func (s *story) hasTimers() bool { return s.config.Seed%3 == 0 && s.config.Tuning.NewestVersion == 0 }

// startTimers may also put one node's clock wrong, by less or by more than its peers let pass.
func (s *story) startTimers() {
	s.anyNode().ClockError = pick(s.Rand, 0, 0, -2*time.Second, 2*time.Second, 40*time.Second)
	longestGap := pick(s.Rand, 30*time.Millisecond, 150*time.Millisecond, 500*time.Millisecond)
	var next func()
	next = func() {
		u := pick(s.Rand, s.users...)
		pick(s.Rand, u.setTimer, u.setTimer, u.setTimer, u.listTimers)()
		s.later(s.Between(0, longestGap), next)
	}
	next()
}

// setTimer is often followed by a rival's change at about the due time.
func (u *user) setTimer() {
	s := u.s
	stream, id, delay := pick(s.Rand, streams...), pick(s.Rand, timerIDs...), s.spread(time.Millisecond, 4*time.Second)
	u.changeTimer(u.newTimer(stream, id, delay))
	if s.Chance(0.4) {
		return
	}
	s.later(pick(s.Rand, delay+s.Between(0, 15*time.Millisecond), s.Between(0, delay)), func() {
		switch rival := pick(s.Rand, s.users...); s.Rand.IntN(6) {
		case 0:
			rival.Delete(stream, nil)
		case 1, 2:
			rival.changeTimer(rival.newTimer(stream, id, delay))
		default:
			rival.changeTimer(sim.TimerCancellation(stream, id))
		}
	})
}

func (u *user) newTimer(stream, id string, delay time.Duration) *api.Write {
	s := u.s
	w := sim.TimerAfter(stream, id, delay, u.Unique())
	if s.Chance(0.5) {
		w = sim.TimerAt(stream, id, s.TimeOfDay().Add(pick(s.Rand, delay, delay, delay, -delay, time.Hour)), u.Unique())
	}
	if s.Chance(0.3) {
		var t api.TimerChange
		_ = t.UnmarshalVT(w.Command.Args) // It has just been encoded.
		t.Headers = api.EncodeHeaders(map[string]string{pick(s.Rand, "a", "z"): u.Unique()})
		w.Command.Args, _ = t.MarshalVT()
	}
	return w
}

func (u *user) changeTimer(w *api.Write) {
	switch u.s.Rand.IntN(8) {
	case 0:
		w.IfNext = new(u.streamNext[w.Name])
	case 1:
		w.Fence = u.fence()
	}
	u.Write(w)
}

func (u *user) listTimers() {
	s := u.s
	stream := pick(s.Rand, streams...)
	after := pick(s.Rand, "", "", api.TimerKey(pick(s.Rand, streams...), pick(s.Rand, timerIDs...)))
	lookup := request.TimerListing(pick(s.Rand, "", stream[:1]), pick(s.Rand, "", "", stream), after, pick(s.Rand, 1, 2, 20), false)
	u.LookupWith(s.ShardOf(stream), lookup)
}

// requireTimers checks T6: the due timers fire while other namespaces' wait for their limits, and those once the limits are lifted.
func (s *story) requireTimers() {
	if !s.hasTimers() {
		return
	}
	by := s.TimeOfDay()
	limited := func(stream string) bool {
		table := s.Map().Namespaces()
		n := table[table.Of(stream)]
		return n.Rate > 0 || n.Quota > 0 && !n.Trims()
	}
	s.Await("timers (T6)", func() error { return waiting(slices.DeleteFunc(s.DueTimers(by), limited)) })
	liftAt := s.Now()
	s.Await("timers that had no room (T6)", func() error {
		due := s.DueTimers(by)
		if s.Now() >= liftAt {
			liftAt = s.Now() + time.Second
			for _, stream := range slices.Compact(slices.Clone(due)) {
				s.liftLimits(stream)
			}
		}
		return waiting(due)
	})
}

func (s *story) liftLimits(stream string) {
	table := s.Map().Namespaces()
	if n := table[table.Of(stream)]; n.HasLimits() {
		s.StartSettingNamespace(&api.SetNamespaceRequest{Prefix: n.Prefix, QuotaBytes: new(uint64(0)), Rate: new(uint64(0)), Confirm: true})
	}
}

func waiting(streams []string) error {
	if len(streams) > 0 {
		return fmt.Errorf("those of %q are due", streams)
	}
	return nil
}

// requireNewTimers wants a timer in every shard to fire within some time of being due.
func (s *story) requireNewTimers(within time.Duration) {
	if !s.hasTimers() {
		return
	}
	u := s.users[0]
	for shard := range record.ShardID(s.config.Shards) {
		stream, due := s.NameIn(shard), s.TimeOfDay().Add(100*time.Millisecond)
		u.Timeout = serveWithin
		if u.Write(sim.TimerAt(stream, "probe", due, u.Unique())).Wait().Err != nil {
			continue // requireWrites judges that.
		}
		fired := func() bool { return !slices.Contains(s.DueTimers(due.Add(time.Millisecond)), stream) }
		if !s.Try(max(due.Sub(s.TimeOfDay()), 0)+within, fired) {
			s.Failf("T6: a timer of shard %d has not fired within %v\n%s", shard, within, s.Describe())
		}
	}
}
