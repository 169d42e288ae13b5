package play

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/harborline/tideline/lab/bench/draw"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/load"
	"github.com/harborline/tideline/lab/rivals/system"
)

const (
	// appendsPerPacer is how many appends a second one goroutine sends with time to spare.
	appendsPerPacer = 20_000
	// shortestNap lets a pacer wake for several requests at high rates.
	shortestNap = 100 * time.Microsecond
)

func streamName(rank int) string { return "stream-" + strconv.Itoa(rank) }

// startRequests starts the appends and the look-ups.
func (r *run) startRequests(ctx context.Context) {
	w := r.workload
	streams, pacers := draw.NewZipf(w.Appends.Streams, w.Appends.Zipf), 1+int(w.Appends.Rate/appendsPerPacer)
	for i := range pacers {
		random := r.random(drawsOfAppends, i)
		r.pace(ctx, random, w.Appends.Rate/float64(pacers), func(m *machine, due time.Duration) {
			payload := make([]byte, max(draw.Size(random, w.Appends.Size), stampBytes))
			draw.Bytes(random, payload)
			r.write(ctx, m, streams.Draw(random), stamp(payload, due), due)
		})
	}

	var services []system.Service
	for _, group := range w.Discovery.Groups {
		for index := range w.Registrations[w.GroupIndex(group)].Services {
			services = append(services, system.Service{Group: group, Index: index})
		}
	}
	ranks, random := draw.NewZipf(len(services), w.Discovery.Zipf), r.random(drawsOfLookups, 0)
	r.pace(ctx, random, w.Discovery.Rate, func(m *machine, due time.Duration) {
		go r.lookUp(ctx, m, services[ranks.Draw(random)], due)
	})
}

// pace starts a goroutine that calls send for each arrival of a Poisson process,
// whatever became of the earlier ones. send must lead to one call of answered.
func (r *run) pace(ctx context.Context, random *rand.Rand, rate float64, send func(m *machine, due time.Duration)) {
	r.tasks.Go(func() {
		timer := load.NewTimer()
		defer timer.Close()
		for due := r.begin + draw.Gap(random, rate); due < r.end && ctx.Err() == nil; {
			if nap := due - r.clock.Now(); nap > 0 {
				timer.Sleep(min(max(nap, shortestNap), pollEvery))
				continue
			}
			r.expectAnswer()
			send(r.machines[random.IntN(len(r.machines))], due)
			due += draw.Gap(random, rate)
		}
	})
}

func (r *run) expectAnswer() {
	r.tasks.Add(1)
	r.unanswered.Add(1)
}

func (r *run) answered(m *machine, n note) {
	n.got = r.clock.Now()
	m.add(n)
	r.unanswered.Add(-1)
	r.tasks.Done()
}

func (r *run) append(ctx context.Context, m *machine, stream int, payload []byte, due time.Duration) {
	sent := r.clock.Now()
	m.Append(ctx, streamName(stream), payload, func(err error) {
		r.answered(m, note{op: history.Write, audience: r.audience[stream], due: due, sent: sent, failed: err != nil})
	})
}

func (r *run) lookUp(ctx context.Context, m *machine, s system.Service, due time.Duration) {
	sent := r.clock.Now()
	instances, err := m.Discover(ctx, s)
	if err == nil {
		r.lookups.Add(1)
		r.found.Add(int64(instances))
	}
	r.answered(m, note{op: history.Lookup, due: due, sent: sent, failed: err != nil})
}
