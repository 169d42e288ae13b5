package load

import (
	"context"

	"github.com/harborline/tideline/lab/bench/history"
)

// The probe adds probeShare to the workload's appends, and at most probeRate a second.
const (
	probeShare = 0.01
	probeRate  = 200
)

// Probe plays one more machine, which only sends a few appends like the workload's, and is
// never cut off. In a process of its own it has nothing to wait for but the nodes, so its
// waits tell theirs from those that a busy client adds. It ignores config.Share.
func Probe(ctx context.Context, config Config) error {
	config.Share = Share{Of: 1}
	g := newGenerator(config)
	ctx, stop := context.WithCancel(ctx)
	defer g.tasks.Wait()
	defer stop()

	p, err := newPacer(ctx, g, g.workload.Machines)
	if err != nil {
		return err
	}
	m, err := g.startMachine(ctx, p, g.workload.Machines, nil, nil)
	if err != nil {
		return err
	}
	m.probe, p.machines = true, []*machine{m}
	p.rates.appends = min(probeShare*g.workload.Appends.Rate, probeRate)
	g.tasks.Go(p.run)

	g.Clock.SleepUntil(ctx, g.Plan.End())
	g.await(ctx, history.Never, p.finished.Load)
	g.await(ctx, answerWait, func() bool { return g.unanswered() == 0 })
	return ctx.Err()
}
