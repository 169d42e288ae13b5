package load

import (
	"container/heap"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/bench/draw"
	"github.com/harborline/tideline/internal/bench/history"
)

const (
	metaKey = "data"
	// maxRenewalsInFlight bounds what one lease piles up during an outage.
	maxRenewalsInFlight = 3
	// retryPause spaces the tries at a registration that fails.
	retryPause = 500 * time.Millisecond
)

// A lease is one registration, from before it is sent until it ends. It belongs
// to its machine's pacer.
type lease struct {
	machine  *machine
	topic    history.Topic
	shard    uint32
	instance client.Instance // Its Incarnation is 0 until it is registered.

	due     time.Duration // Of the registration, or of the next renewal.
	ends    time.Duration // When its lifetime is over.
	wake    time.Duration // Its place in the queue.
	lost    bool
	pending atomic.Int32 // Renewals.
}

// A leaseQueue is a heap of leases by their wake.
type leaseQueue []*lease

func (q leaseQueue) Len() int           { return len(q) }
func (q leaseQueue) Less(i, j int) bool { return q[i].wake < q[j].wake }
func (q leaseQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *leaseQueue) Push(l any)        { *q = append(*q, l.(*lease)) }

func (q *leaseQueue) Pop() any {
	l := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return l
}

func (q leaseQueue) next() time.Duration {
	if len(q) == 0 {
		return history.Never
	}
	return q[0].wake
}

func (p *pacer) schedule(l *lease, wake time.Duration) {
	l.wake = wake
	heap.Push(&p.leases, l)
}

// addHolder gives a machine one of a group's live registrations.
func (p *pacer) addHolder(m *machine, group int) {
	p.newLease(m, group, p.Plan.Begin()+time.Duration(p.extra.Float64()*float64(p.Plan.ramp())))
}

func (p *pacer) newLease(m *machine, group int, due time.Duration) {
	g := &p.workload.Registrations[group]
	topic := history.Service(group, p.services[group].Draw(p.extra))
	service := p.names.of(topic)
	p.instances++
	p.schedule(&lease{
		machine: m, topic: topic, shard: p.shardOf(service), due: due,
		instance: client.Instance{
			Service:  service,
			Name:     fmt.Sprintf("m%d-%d", m.number, p.instances),
			Endpoint: fmt.Sprintf("machine-%d:%d", m.number, 1024+p.instances%64000),
			Meta:     map[string]string{metaKey: draw.Text(p.extra, draw.Size(p.extra, g.Size))},
			TTL:      g.TTL.D(),
		},
	}, due)
}

// tendLeases sends the registrations, renewals and deregistrations that are due.
func (p *pacer) tendLeases(now time.Duration) {
	for p.leases.next() <= now {
		l := heap.Pop(&p.leases).(*lease)
		cut, silent := l.machine.cutAt(now)
		switch {
		case l.lost:
		case silent:
			p.recordSilence(l, cut)
			l.due, l.ends = cut.to, max(l.ends, cut.to)
			p.schedule(l, cut.to)
		case l.instance.Incarnation == 0:
			if l.due < p.Plan.End() {
				p.call(l.machine, func(c *machineClient) { p.register(l, c) })
			}
		case l.ends <= now:
			p.end(l, now)
		default:
			p.renew(l, now)
		}
	}
}

// register runs in a goroutine of its own, which has l to itself.
func (p *pacer) register(l *lease, c *machineClient) {
	r := history.Record{
		Op: history.Write, Kind: history.Registered, Topic: l.topic, Shard: l.shard,
		Hash: hashInstance(&l.instance), TTL: l.instance.TTL, Due: l.due, Sent: p.Clock.Now(),
	}
	ack, err := c.RegisterOnce(p.ctx, l.instance, false)
	r.Got = p.Clock.Now()
	describeAck(&r, ack, err)
	if err == nil {
		r.Incarnation = ack.Incarnation()
	}
	l.machine.record(&r)

	p.post(func() {
		group := l.topic.GroupIndex()
		if err != nil {
			// A new name, because the lost attempt may still take effect and replace its successor.
			p.newLease(l.machine, group, r.Got+retryPause)
			return
		}
		g := &p.workload.Registrations[group]
		l.instance.Incarnation, l.due, l.ends = r.Incarnation, r.Sent+g.RenewEvery.D(), history.Never
		if r.Due <= p.Plan.Begin()+p.Plan.ramp() {
			// The first leases start close together, but should renew evenly spread.
			l.due = max(r.Got, r.Sent+time.Duration(p.extra.Float64()*float64(g.RenewEvery)))
		}
		if g.Lifetime > 0 {
			if ends := r.Got + draw.Gap(p.extra, 1/g.Lifetime.D().Seconds()); ends < p.Plan.End() {
				l.ends = ends
			}
		}
		p.schedule(l, min(l.due, l.ends))
	})
}

func (p *pacer) renew(l *lease, now time.Duration) {
	c := l.machine.connected.Load()
	if c == nil {
		p.schedule(l, now+longestNap)
		return
	}
	due, every := l.due, p.workload.Registrations[l.topic.GroupIndex()].RenewEvery.D()
	l.due += every * (1 + max(0, now-due)/every)
	p.schedule(l, min(l.due, l.ends))
	if l.pending.Load() >= maxRenewalsInFlight {
		return
	}

	l.pending.Add(1)
	sent := p.Clock.Now()
	done := func(err error) {
		r := history.Record{
			Op: history.Renewal, Topic: l.topic, Shard: l.shard, Incarnation: l.instance.Incarnation,
			Outcome: outcomeOf(err), Due: due, Sent: sent, Got: p.Clock.Now(),
		}
		if err != nil {
			r.Text = err.Error()
		}
		l.machine.record(&r)
		l.pending.Add(-1)
		if r.Outcome == history.NoLease {
			p.post(func() { p.registerAgain(l, r.Got) })
		}
	}
	if err := c.RenewAsync(context.Background(), l.instance.Service, l.instance.Name, l.instance.Incarnation, done); err != nil {
		done(err)
	}
}

// registerAgain replaces a lease that has expired with one of the same name.
func (p *pacer) registerAgain(old *lease, due time.Duration) {
	if old.lost {
		return
	}
	old.lost = true
	l := &lease{machine: old.machine, topic: old.topic, shard: old.shard, instance: old.instance, due: due}
	l.instance.Incarnation = 0
	p.schedule(l, due)
}

// end deregisters or abandons a lease whose lifetime is over, and replaces it.
func (p *pacer) end(l *lease, now time.Duration) {
	l.lost = true
	p.recordSilence(l, period{now, history.Never})
	group := l.topic.GroupIndex()
	p.newLease(l.machine, group, l.ends)
	if p.extra.Float64() < p.workload.Registrations[group].Abandon {
		return
	}
	p.call(l.machine, func(c *machineClient) {
		in := &l.instance
		r := history.Record{
			Op: history.Write, Kind: history.Deregistered, Topic: l.topic, Shard: l.shard,
			Incarnation: in.Incarnation, Hash: in.Incarnation, Due: l.ends, Sent: p.Clock.Now(),
		}
		ack, err := c.Deregister(p.ctx, in.Service, in.Name, in.Incarnation)
		r.Got = p.Clock.Now()
		describeAck(&r, ack, err)
		l.machine.record(&r)
	})
}

// releaseLeases records that the run is over for the leases still held.
func (p *pacer) releaseLeases() {
	p.readInbox()
	now := p.Clock.Now()
	for _, l := range p.leases {
		if !l.lost {
			p.recordSilence(l, period{now, history.Never})
		}
	}
}

func (p *pacer) recordSilence(l *lease, silence period) {
	if l.instance.Incarnation != 0 {
		l.machine.lane.Add(&history.Record{
			Op: history.Silence, Shard: l.shard, Incarnation: l.instance.Incarnation, Sent: silence.from, Got: silence.to,
		})
	}
}
