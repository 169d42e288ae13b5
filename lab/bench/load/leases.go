package load

import (
	"container/heap"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/draw"
	"github.com/harborline/tideline/lab/bench/history"
)

const (
	metaKey = "data"
	// leasesAtOnce is how many leases a pacer tends before it sends appends again. A cut
	// begins and ends for tens of thousands in one instant.
	leasesAtOnce = 256
	// retryPause spaces the tries at a registration that fails.
	retryPause = 500 * time.Millisecond
)

// A lease is one registration, from before it is sent until it ends. It belongs
// to its machine's pacer, which begins and ends it. The machine's client renews it.
type lease struct {
	machine  *machine
	topic    history.Topic
	shard    uint32
	instance client.Instance // Its Incarnation is 0 until it is registered.
	keeper   keeper          // nil while nothing renews it.
	over     bool            // Set once its lifetime has ended.

	due   time.Duration // Of the registration, or of its return from a cut.
	ends  time.Duration // When its lifetime is over.
	wake  time.Duration // When the pacer next looks at it.
	index int           // Its place in the queue, or -1.
}

// A leaseQueue is a heap of leases by their wake.
type leaseQueue []*lease

func (q leaseQueue) Len() int           { return len(q) }
func (q leaseQueue) Less(i, j int) bool { return q[i].wake < q[j].wake }

func (q leaseQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *leaseQueue) Push(item any) {
	l := item.(*lease)
	l.index, *q = len(*q), append(*q, l)
}

func (q *leaseQueue) Pop() any {
	l := (*q)[len(*q)-1]
	l.index, *q = -1, (*q)[:len(*q)-1]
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

// tendLeases begins and ends the leases that are due, and follows their machines' cuts.
func (p *pacer) tendLeases(now time.Duration) {
	for tended := 0; tended < leasesAtOnce && p.leases.next() <= now; tended++ {
		l := heap.Pop(&p.leases).(*lease)
		l.noticeEnd(now)
		cut, silent := cutAt(l.machine.leaseCuts, now)
		switch {
		case silent:
			l.stopRenewing()
			p.recordSilence(l, cut)
			l.due, l.ends = cut.to, max(l.ends, cut.to)
			p.schedule(l, cut.to)
		case l.instance.Incarnation == 0:
			if l.due < p.Plan.End() {
				p.call(l.machine, func(c *machineClient) { p.register(l, c) })
			}
		case l.ends <= now:
			p.end(l, now)
		case l.keeper == nil:
			p.resume(l, now)
		default:
			p.schedule(l, min(l.ends, l.machine.nextCut(now)))
		}
	}
}

// noticeEnd drops a keeper that has stopped. If the lease has expired, it is to be registered
// again under the same name. If only the client was closed, it is to be resumed.
func (l *lease) noticeEnd(now time.Duration) {
	if l.keeper == nil {
		return
	}
	status := l.keeper.Status()
	if status.State != client.Ended {
		return
	}
	l.keeper = nil
	if outcomeOf(status.Err) == history.NoLease {
		l.instance.Incarnation, l.due = 0, now
	}
}

func (l *lease) stopRenewing() {
	if l.keeper != nil {
		l.keeper.Abandon()
		l.keeper = nil
	}
}

// optionsFor has every try at renewing l recorded, and the pacer told when the renewing ends.
func (p *pacer) optionsFor(l *lease) client.LeaseOptions {
	return client.LeaseOptions{
		RenewEvery: p.workload.Registrations[l.topic.GroupIndex()].RenewEvery.D(),
		OnTry: func(try client.RenewalTry) {
			l.machine.record(p.describeTry(l, try))
			if errors.Is(try.Err, client.ErrClosed) {
				p.post(func() { p.repeatLastTry(l, try.Due) })
			}
		},
		OnChange: func(status client.LeaseStatus) {
			if status.State == client.Ended {
				p.post(func() { p.wakeEarly(l) })
			}
		},
	}
}

func (p *pacer) wakeEarly(l *lease) {
	if l.index >= 0 && l.keeper != nil {
		l.wake = 0
		heap.Fix(&p.leases, l.index)
	}
}

// repeatLastTry sends a renewal again that the end of l's lifetime cut short. Otherwise no
// answer to it would be checked, and l could expire an interval too soon without notice.
func (p *pacer) repeatLastTry(l *lease, due time.Time) {
	c := l.machine.connected.Load()
	if !l.over || c == nil {
		return
	}
	in, sent := l.instance, time.Now()
	done := func(err error) {
		r := p.describeTry(l, client.RenewalTry{Incarnation: in.Incarnation, Due: due, Began: sent, Sent: sent, Err: err})
		r.Role = history.Unfinished
		l.machine.record(r)
	}
	if err := c.RenewAsync(context.Background(), in.Service, in.Name, in.Incarnation, done); err != nil {
		done(err)
	}
}

// describeTry runs on the client's goroutines, so it reads only what never changes in l.
func (p *pacer) describeTry(l *lease, try client.RenewalTry) *history.Record {
	r := &history.Record{
		Op: history.Renewal, Topic: l.topic, Shard: l.shard, Incarnation: try.Incarnation, Outcome: outcomeOf(try.Err),
		Due: p.Clock.At(try.Due), Sent: p.Clock.At(try.Sent), Got: p.Clock.Now(), Held: try.Sent.Sub(try.Began),
		Timeout: try.Timeout,
	}
	if try.Err != nil {
		r.Text = try.Err.Error()
	}
	cutShort := errors.Is(try.Err, context.DeadlineExceeded) || errors.Is(try.Err, client.ErrClosed)
	if cutShort && r.Got-r.Due < Timeout {
		r.Role = history.Unfinished
	}
	return r
}

// register runs in a goroutine of its own, which has l to itself.
func (p *pacer) register(l *lease, c *machineClient) {
	r := history.Record{
		Op: history.Write, Kind: history.Registered, Topic: l.topic, Shard: l.shard,
		Hash: hashInstance(&l.instance), TTL: l.instance.TTL, Due: l.due, Sent: p.Clock.Now(),
	}
	keeper, ack, err := c.register(p.ctx, l.instance, p.optionsFor(l))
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
		l.instance.Incarnation, l.keeper, l.ends = r.Incarnation, keeper, history.Never
		if lifetime := p.workload.Registrations[group].Lifetime.D(); lifetime > 0 {
			if ends := r.Got + draw.Gap(p.extra, 1/lifetime.Seconds()); ends < p.Plan.End() {
				l.ends = ends
			}
		}
		p.schedule(l, r.Got)
	})
}

// resume has the machine's client renew l again after a cut, as soon as it is connected.
func (p *pacer) resume(l *lease, now time.Duration) {
	if c := l.machine.connected.Load(); c != nil {
		if keeper, err := c.resume(p.ctx, l.instance, p.optionsFor(l)); err == nil {
			l.keeper = keeper
			p.schedule(l, min(l.ends, l.machine.nextCut(now)))
			return
		}
	}
	p.schedule(l, now+longestNap)
}

// end deregisters or abandons a lease whose lifetime is over, and replaces it.
func (p *pacer) end(l *lease, now time.Duration) {
	l.over = true
	l.stopRenewing()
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
		p.recordSilence(l, period{now, history.Never})
		l.stopRenewing()
	}
}

func (p *pacer) recordSilence(l *lease, silence period) {
	if l.instance.Incarnation != 0 {
		l.machine.lane.Add(&history.Record{
			Op: history.Silence, Shard: l.shard, Incarnation: l.instance.Incarnation, Sent: silence.from, Got: silence.to,
		})
	}
}
