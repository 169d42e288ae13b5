package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/lab/sim"
)

// These stories hold random workloads to promises 156 to 159, by what the handlers see. They were not written by the author of those.

// A workshop is a group whose members run tasks, with a record of each.
type workshop struct {
	*story
	group   *api.GroupDefinition
	members []*craftsman
	// waiting has, by stream, when each event that is yet to begin was acknowledged, and busyUntil when its last task ends.
	waiting   map[string][]time.Duration
	busyUntil map[string]time.Duration
	begun     map[string]int
	// calmFrom is when the last fault or change of members must have been got over.
	calmFrom time.Duration
}

type craftsman struct {
	*sim.Consumer
	// ends has when each of its tasks does. It has had a free slot since fullAt.
	ends     []time.Duration
	fullAt   time.Duration
	draining bool
}

func openWorkshop(t *testing.T, variant uint64) *workshop {
	t.Parallel()
	s := newStory(t, sim.Config{Seed: *seed<<8 + variant, Nodes: 3 + int(variant%2), Shards: 8})
	w := &workshop{story: s, waiting: map[string][]time.Duration{}, busyUntil: map[string]time.Duration{}, begun: map[string]int{}}
	w.group = s.client.DefineGroup(api.OpCreateGroup, &api.GroupDefinition{Name: "workers", Streams: "task/"})
	for range 4 {
		w.hire()
	}
	s.Run(3 * time.Second)
	s.Every(10*time.Millisecond, w.expectNoIdleness)
	return w
}

func (w *workshop) hire() {
	m := &craftsman{Consumer: w.NewClient().NewConsumer(w.group)}
	m.TTL, m.Concurrency, m.Window = 10*time.Second, 1+w.Rand.IntN(2), 16<<10
	m.Handle = func(b *clientcore.Batch) (time.Duration, int) {
		e, took := b.Entries[0], w.Between(0, time.Second)
		if w.Chance(0.08) {
			took *= 20
		}
		id := fmt.Sprint(e.Name, "@", e.Offset)
		w.begun[id]++
		w.expect(w.begun[id] == 1, "%s was begun twice", id)
		w.waiting[e.Name], w.busyUntil[e.Name] = w.waiting[e.Name][1:], w.Now()+took
		m.ends = append(m.ends, w.Now()+took)
		return took, 1
	}
	m.Start()
	w.members = append(w.members, m)
	w.calmFrom = max(w.calmFrom, w.Now()+time.Second)
}

// submit appends a task to one of a few streams or to one of its own. Some are larger than a member's buffer.
func (w *workshop) submit() {
	stream := fmt.Sprint("task/", w.Rand.IntN(4))
	if w.Chance(0.7) {
		stream = "task/" + w.client.Unique()
	}
	size := []int{10, 10, 40_000}[w.Rand.IntN(3)]
	w.waiting[stream] = append(w.waiting[stream], w.Now())
	w.client.Append(stream, fmt.Sprintf("%-*s", size, w.client.Unique()))
}

// expectNoIdleness fails if a stream has waited beside a free slot for several times what a move may take.
func (w *workshop) expectNoIdleness() {
	const patience = 400 * time.Millisecond
	now, idleSince := w.Now(), w.Now()
	for _, m := range w.members {
		m.ends = slices.DeleteFunc(m.ends, func(end time.Duration) bool { return end <= now })
		if m.draining || len(m.ends) == m.Concurrency {
			m.fullAt = now
		}
		idleSince = min(idleSince, m.fullAt)
	}
	for stream, since := range w.waiting {
		if len(since) > 0 {
			waited := now - max(since[0], w.busyUntil[stream], idleSince, w.calmFrom)
			w.expect(waited < patience, "%s has waited for %v beside a free slot", stream, waited)
		}
	}
}

// work submits tasks for a while, at about two thirds of what the members can run.
func (w *workshop) work(span time.Duration) {
	for end := w.Now() + span; w.Now() < end; w.Run(w.Between(0, 700*time.Millisecond)) {
		w.submit()
	}
}

func inWorkshops(t *testing.T, play func(*workshop)) {
	for variant := range uint64(4) {
		t.Run(fmt.Sprint(variant), func(t *testing.T) {
			w := openWorkshop(t, variant)
			w.work(5 * time.Second)
			play(w)
			w.work(5 * time.Second)
			w.AwaitConsumed(w.group)
		})
	}
}

func TestNoTaskWaitsBesideAFreeSlot(t *testing.T) {
	inWorkshops(t, func(w *workshop) { w.work(30 * time.Second) })
}

func TestTheLossOfEachNodeInTurnRepeatsNoTaskAndLeavesNoSlotIdle(t *testing.T) {
	inWorkshops(t, func(w *workshop) {
		for _, n := range w.Nodes {
			w.calmFrom = w.Now() + 2*time.Second
			back := n.Start
			switch w.Rand.IntN(3) {
			case 0:
				n.Crash()
			case 1:
				n.Stop()
			case 2:
				n.Pause()
				back = n.Resume
			}
			w.work(4 * time.Second)
			w.calmFrom = w.Now() + 2*time.Second
			back()
			w.work(6 * time.Second)
		}
	})
}

func TestARedeployRepeatsNoTaskAndHoldsUpNoOther(t *testing.T) {
	inWorkshops(t, func(w *workshop) {
		for _, m := range w.members {
			w.hire()
			m.draining = true
			m.Drain()
			w.work(3 * time.Second)
			m.Leave()
			w.work(3 * time.Second)
		}
	})
}

func TestAResumedMemberRepeatsNoTaskAndLeavesNoSlotIdle(t *testing.T) {
	inWorkshops(t, func(w *workshop) {
		for _, m := range w.members {
			w.calmFrom = w.Now() + time.Second
			m.Resume()
			w.work(4 * time.Second)
		}
	})
}
