package wallclock

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const step = 20 * time.Millisecond

var beginning = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// A machine has a clock, and sends and echoes heartbeats as the detector does.
type machine struct {
	*Clock
	id    shardmap.NodeID
	wrong time.Duration
	// startedAt is the true time at which its monotonic clock showed 1 s.
	startedAt time.Duration
	sequence  uint64
	echoes    map[shardmap.NodeID]peer.Echo
	// socket has what it has yet to read. It reads nothing before frozenUntil, and nothing reaches it or leaves it before cutUntil.
	socket                []letter
	frozenUntil, cutUntil time.Duration
}

type letter struct {
	from *machine
	boot shardmap.Boot
	beat peer.Heartbeat
	// arrived is false while it waits for a cut to end.
	arrived bool
}

type world struct {
	now      time.Duration
	boots    shardmap.Boot
	members  shardmap.Map
	machines []*machine
}

func (w *world) start(m *machine) {
	w.boots++
	m.startedAt, m.sequence, m.echoes, m.socket = w.now, 0, map[shardmap.NodeID]peer.Echo{}, nil
	h := &host.Host{Map: &w.members, Now: func() time.Duration { return w.now - m.startedAt + time.Second }, Log: slog.New(slog.DiscardHandler)}
	h.From.Boot = w.boots
	m.Clock = New(h, func() time.Time { return beginning.Add(w.now + m.wrong) })
}

func (w *world) turn(m *machine) {
	now := m.host.Now()
	m.socket = slices.DeleteFunc(m.socket, func(l letter) bool {
		if !l.arrived && w.now < max(m.cutUntil, l.from.cutUntil) {
			return false
		}
		m.echoes[l.from.id] = peer.Echo{Boot: l.boot, Sequence: l.beat.Sequence}
		m.Hear(l.from.id, &l.beat, now)
		return true
	})
	m.Tick(now)
	m.sequence++
	for _, to := range w.machines {
		if to != m && len(to.socket) < 20 {
			beat := peer.Heartbeat{Sequence: m.sequence, Echo: m.echoes[to.id]}
			m.Tell(&beat, now)
			to.socket = append(to.socket, letter{m, m.host.From.Boot, beat, w.now >= max(m.cutUntil, to.cutUntil)})
		}
	}
}

// At most one clock is wrong. Up to all but two members never run.
func TestNoPauseCutOrRestartMisleadsANodeAndAnyTwoThatHearEachOtherKeepTime(t *testing.T) {
	for seed := range uint64(60) {
		random, w := rand.New(rand.NewPCG(seed, 0)), new(world)
		for i := range 3 + random.IntN(4) {
			w.members.Members = append(w.members.Members, shardmap.Member{ID: shardmap.NodeID(i + 1)})
		}
		for _, member := range w.members.Members[:2+random.IntN(len(w.members.Members)-1)] {
			w.machines = append(w.machines, &machine{id: member.ID})
			w.start(w.machines[len(w.machines)-1])
		}
		wrong := []time.Duration{0, 0, 20 * time.Second, time.Hour}[seed%4]
		w.machines[0].wrong = wrong

		const faultsEnd = 4 * time.Minute
		for ; w.now < faultsEnd+timing.ClockWait+time.Second; w.now += step {
			until := min(w.now+time.Duration(random.Int64N(int64(80*time.Second))), faultsEnd)
			switch m := w.machines[random.IntN(len(w.machines))]; random.IntN(3000) {
			case 0, 1:
				m.frozenUntil = until
			case 2:
				m.cutUntil = until
			case 3:
				m.frozenUntil, m.cutUntil = (w.now+until)/2, until
			case 4:
				for _, m := range w.machines {
					m.frozenUntil = until - time.Duration(random.IntN(10))*step
				}
			case 5:
				if w.now < faultsEnd {
					w.start(m)
				}
			}
			for _, m := range w.machines {
				if w.now < m.frozenUntil {
					continue
				}
				w.turn(m)
				truth := beginning.Add(w.now)
				if early := m.PassedByMost(m.host.Now()) - truth.UnixMilli(); early > 0 {
					t.Fatalf("seed %d, %v: node %d would fire a timer %d ms early", seed, w.now, m.id, early)
				}
				if off := m.Now().Sub(truth); m.wrong == 0 && (off.Abs() > time.Millisecond || m.Problem() != "") {
					t.Fatalf("seed %d, %v: node %d has a right clock, goes by one that is off by %v, and says %q", seed, w.now, m.id, off, m.Problem())
				}
			}
		}
		for _, m := range w.machines {
			if late := beginning.Add(w.now).UnixMilli() - m.PassedByMost(m.host.Now()); late > 2*step.Milliseconds() {
				t.Errorf("seed %d: of %d members %d run, and node %d's timers are %d ms late", seed, len(w.members.Members), len(w.machines), m.id, late)
			}
		}
	}
}

func TestTheClocksOfAFewRevokeNoToken(t *testing.T) {
	w := &world{members: shardmap.Map{Members: []shardmap.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}}, machines: []*machine{{id: 1}, {id: 2}}}
	for _, m := range w.machines {
		w.start(m)
	}
	for ; w.now < time.Minute; w.now += step {
		for _, m := range w.machines {
			w.turn(m)
		}
	}
	m, passed := w.machines[0], beginning.Add(50*time.Second).UnixMilli()
	if now := m.host.Now(); m.PassedByMost(now) < passed || m.HasSurelyPassed(passed, now) {
		t.Errorf("timers have come to %d, and the clocks count as steady for %v", m.PassedByMost(now), m.SteadyFor(now))
	}
}
