package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/draw"
	"github.com/harborline/tideline/lab/bench/history"
)

// oneInRestarts is the share of executions that try to begin again once they have ended, which must be refused.
const oneInRestarts = 16

// An execution is a stream of its own, whose only writer names the last event in each append.
type execution struct {
	*generator
	machine *machine
	stream  history.Topic
	rand    *rand.Rand
	last    client.Cursor
	// lastSent is when the append of the last event was sent.
	lastSent time.Duration
}

// beginExecution gives the machine's next execution a stream after those of the appends, and a goroutine.
func (p *pacer) beginExecution(m *machine, due time.Duration) {
	w := p.workload
	e := &execution{generator: p.generator, machine: m, rand: rand.New(rand.NewPCG(p.rand.Uint64(), 0))}
	e.stream = history.Stream(w.Appends.Streams + m.executions*w.Machines + m.number)
	m.executions++
	p.call(m, func(c *machineClient) { e.run(p.ctx, c, due) })
}

// run gives up after a failure, since it can't know the last event then, and if its machine is cut off or the run ends.
func (e *execution) run(ctx context.Context, c *machineClient, due time.Duration) {
	for range e.workload.Executions.Steps {
		if !e.step(ctx, c, due) {
			return
		}
		due = e.Clock.Now() + e.workload.Executions.Every.D()
		if _, silent := cutAt(e.machine.cuts, due); silent || due >= e.Plan.End() || !e.Clock.SleepUntil(ctx, due) || e.machine.connected.Load() != c {
			return
		}
	}
	e.replay(ctx, e.machine, c, e.stream, e.workload.Executions.Steps+1, due)
	if e.rand.IntN(oneInRestarts) == 0 {
		r, _, err := e.append(ctx, c, "", e.Clock.Now())
		r.Role = history.Unfinished
		if e.machine.record(&r); err == nil {
			e.contradict(&r, "began it again after it had ended")
		}
	}
}

func (e *execution) step(ctx context.Context, c *machineClient, due time.Duration) (acked bool) {
	r, ack, err := e.append(ctx, c, e.last, due)
	if r.Role = history.Step; e.last == "" {
		r.Role, e.lastSent = history.FirstStep, r.Sent
	}
	if e.machine.record(&r); errors.Is(err, client.ErrConflict) {
		e.contradict(&r, "named its last event, and was refused")
	}
	e.last, e.lastSent = ack.Cursor(), r.Sent
	return err == nil
}

func (e *execution) append(ctx context.Context, c *machineClient, last client.Cursor, due time.Duration) (history.Record, client.Ack, error) {
	payload := make([]byte, draw.Size(e.rand, e.workload.Executions.Size))
	draw.Bytes(e.rand, payload)
	r := history.Record{
		Op: history.Write, Kind: history.Event, Topic: e.stream, Hash: xxhash.Sum64(payload), Bytes: uint64(len(payload)), Due: due, Sent: e.Clock.Now(),
	}
	ack, err := c.caller.(goCaller).AppendIf(ctx, e.names.of(e.stream), last, payload)
	r.Got = e.Clock.Now()
	describeAck(&r, ack, err)
	return r, ack, err
}

// contradict reports a wrong verdict on a condition, unless retention may have removed the stream's last event.
func (e *execution) contradict(r *history.Record, what string) {
	if retention := e.workload.Retention.D(); retention == 0 || r.Got-e.lastSent < retention {
		e.machine.lane.Add(&history.Record{Op: history.WrongVerdict, Topic: e.stream, Sent: r.Sent, Got: r.Got, Text: what})
	}
}
