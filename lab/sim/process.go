package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// A process is one boot of a Node. It does for node.Node what the server does.
type process struct {
	cluster   *Cluster
	machine   *Node
	node      *node.Node
	disk      *memdisk.Disk
	bucket    *Bucket
	clock     clock
	cpu       *cpu          // nil if work takes no time.
	seen      *shardmap.Map // The last map shown to the checkers.
	confirmed time.Duration // When it last got a ReadIndexAck.
	inflows   map[*Node]*[peer.Lanes]peer.Inflow
	// departures is as in Cluster, by when this process saw each map.
	departures map[int]departures
	// assured has what each home last said to this process of its history. See release.go.
	assured map[homeOf]assurance
	// sealedFull has each shard's latest epoch that it was asked to seal while its disk was full.
	sealedFull map[record.ShardID]record.Epoch

	keepalives peer.Keepalives
	relay      relayThread

	leaving bool
	paused  bool
	waiting []func() // Inputs that came during a pause.
	// overloadedAt is when it stopped reading its clients, or 0.
	overloadedAt time.Duration

	flushAt time.Duration // When the next Flush is due, in true time.
	alarmAt time.Duration // When alarm will next be called, no later than flushAt.
	alarm   func()
	// earliestFlush keeps to the node's gap between turns.
	earliestFlush time.Duration

	diskFree [memdisk.Queues]time.Duration // When each queue's last operation finishes.
	stalled  []func()
	// ready has each queue's operations whose time has come. They stay in it only
	// while the first finds no room.
	ready [memdisk.Queues][]operation
}

type operation struct {
	work func() bool
	done func()
}

// retryForRoom is how often a write that found no room is tried again.
const retryForRoom = 100 * time.Millisecond

const never = time.Duration(1<<63 - 1)

func newProcess(n *Node) *process {
	c := n.cluster
	p := &process{cluster: c, machine: n, clock: c.newClock(), flushAt: never, alarmAt: never}
	p.alarm, p.inflows = p.ring, map[*Node]*[peer.Lanes]peer.Inflow{}
	p.assured, p.sealedFull = map[homeOf]assurance{}, map[record.ShardID]record.Epoch{}
	if c.config.FiniteCPU {
		p.cpu = &cpu{process: p}
	}
	p.relay = relayThread{process: p, dueAt: never}
	p.disk = memdisk.Open(n.Disk, &n.Volume, p, c.Rand)
	watches, scans := quota(1<<30), quota(512*api.ScanBytes) // All forwarded sessions share these.
	p.node = node.New(node.Config{
		Addr: n.Addr, Zone: n.zone, Join: n.Join,
		Shards: c.config.Shards, Retention: c.config.Retention, Tuning: c.config.Tuning,
		Local: n.Local, PackAfter: c.config.ArchiveAfter,
	}, node.World{
		Now:   func() time.Duration { return p.clock.read(c.Now()) },
		Rand:  rand.New(rand.NewPCG(c.Rand.Uint64(), 0)),
		Send:  p.send,
		Relay: p.relay.world(),
		Disk:  p.disk,
		Log:   c.logger(n),
		Count: func(branch string) { c.reach(n, branch) },

		Budget:    func(access.Tenant, func()) node.Budget { return node.Budget{Watches: &watches, Scans: &scans} },
		TimeOfDay: func() time.Time { return c.TimeOfDay().Add(n.ClockError) },
		ClientLag: p.clientLag,
		WriteLag:  p.clientLag,
		Inflow:    func(addr string, lane peer.Lane) peer.Inflow { return *p.inflow(c.nodeAt(addr), lane) },
		Outflow:   p.outflow,
		RenewalLag: func() (_, _ time.Duration, _ map[access.Tenant]time.Duration) {
			return p.clientLag(), n.HandshakeLag, n.TenantLags
		},
		Background: p.background,
		Parallel:   c.parallel(),
		Archive:    p.openArchive(),
		InTurns:    func() time.Duration { return n.Busy },
		Applied:    c.checker.StoreApplied,
		Forwarded:  p.checkForwarded,
	})
	p.flushBy(c.Now())
	return p
}

// A quota is a node.Quota with so many bytes left.
type quota int

func (q *quota) Take(n int) bool {
	if int(*q) < n {
		return false
	}
	*q -= quota(n)
	return true
}

func (q *quota) Give(n int) { *q += quota(n) }

// background does the work some turns later, which shows up any that reads what has changed since.
func (p *process) background(work, done func()) {
	p.cluster.After(p.cluster.Between(0, time.Millisecond), func() {
		work()
		p.input(done)
	})
}

func (p *process) alive() bool { return p.machine.process == p }

func (p *process) clientLag() time.Duration {
	switch {
	case p.overloadedAt != 0:
		return p.cluster.Now() - p.overloadedAt
	case p.cpu != nil:
		return p.cpu.clientLag()
	}
	return 0
}

func (p *process) send(addr string, lane peer.Lane, e *peer.Envelope) {
	if p.cpu != nil {
		p.cpu.owed += sendCost(e) + p.cluster.storeCost(e, false)
	}
	p.noteAssurances(addr, e)
	p.cluster.send(p.machine, addr, lane, e)
	if p.keepalives.Note(p.cluster.Now(), addr, e) {
		p.keepAlive()
	}
}

// keepAlive stands for the server's goroutine that sends keepalives. It runs during a long turn, but not in a pause.
func (p *process) keepAlive() {
	next := p.keepalives.Send(p.cluster.Now(), func(addr string, e *peer.Envelope) {
		if p.alive() && !p.paused {
			p.cluster.send(p.machine, addr, peer.Control, e)
		}
	})
	if next != 0 {
		p.cluster.time.At(next, p.keepAlive)
	}
}

// inflow returns the count of what has come on a lane from a machine.
func (p *process) inflow(from *Node, lane peer.Lane) *peer.Inflow {
	if p.inflows[from] == nil {
		p.inflows[from] = new([peer.Lanes]peer.Inflow)
	}
	return &p.inflows[from][lane]
}

func (p *process) outflow(addr string) peer.Outflow {
	if to := p.cluster.nodeAt(addr); to != nil {
		return p.machine.outflows[to.index]
	}
	return peer.Outflow{}
}

// receive is input for another node's envelope.
func (p *process) receive(m Message) {
	p.inflow(m.From, m.Lane).Envelopes++
	if len(m.Batches) > 0 {
		if m.Envelope = p.relay.takeAnswers(m); len(m.Batches) == 0 && m.Lane >= peer.ForwardedRenewals {
			return
		}
	}
	handle := func() {
		for _, b := range m.Batches {
			for _, forwarded := range b.Messages {
				p.cluster.checker.Arrived(requestIn(forwarded))
			}
		}
		for _, seal := range m.Seals {
			if p.disk.ReportedFull() {
				p.sealedFull[seal.Shard] = max(p.sealedFull[seal.Shard], seal.Epoch)
			}
		}
		p.node.Receive(m.Envelope)
	}
	if p.cpu != nil {
		p.cpu.enqueue(classOfLane[m.Lane], receiveCost(m.Envelope)+p.cluster.storeCost(m.Envelope, true), handle)
	} else {
		p.input(handle)
	}
}

// request is input for what a client has sent.
func (p *process) request(cost time.Duration, handle func()) {
	if p.cpu != nil {
		p.cpu.enqueue(clients, cost, handle)
	} else {
		p.input(handle)
	}
}

// input runs f in a turn of the node. Inputs that come close together share a Flush.
func (p *process) input(f func()) {
	switch {
	case !p.alive():
	case p.cpu != nil:
		p.cpu.enqueue(local, 0, f)
	case p.paused:
		p.waiting = append(p.waiting, f)
	default:
		f()
		p.cluster.observe(p)
		p.flushBy(p.cluster.Now() + p.cluster.Between(0, 100*time.Microsecond))
	}
}

func (p *process) flushBy(at time.Duration) {
	p.flushAt = min(p.flushAt, max(at, p.earliestFlush))
	if p.flushAt < p.alarmAt {
		p.alarmAt = p.flushAt
		p.cluster.time.At(p.alarmAt, p.alarm)
	}
}

func (p *process) ring() {
	if p.cluster.Now() < p.alarmAt || !p.alive() {
		return // An earlier alarm took this one's place.
	}
	p.alarmAt = never
	switch {
	case p.cpu != nil:
		p.cpu.wake()
	case !p.paused:
		p.flush()
	}
}

func (p *process) flush() {
	n, c := p.machine, p.cluster
	next := p.clock.when(p.node.Flush())
	c.observe(p)
	p.flushAt, p.earliestFlush = never, c.Now()+p.node.TurnGap()
	p.flushBy(max(next, c.Now()+time.Microsecond))

	switch err := p.node.Err(); {
	case errors.Is(err, node.ErrReplaced):
		n.end("was replaced, and draws a new identity")
		n.Disk.RenewIdentity()
		n.Start()
	case err != nil:
		n.end("exits: " + err.Error())
		n.Disk.LoseNote()
		n.Err = err
		if errors.Is(err, node.ErrSuperseded) {
			n.Disk.Superseded = err
		}
	case p.leaving && p.node.Left():
		n.end("exits")
		n.Disk.LoseNote()
		n.stoppedCleanly = true
		c.patrol() // Two stops may overlap for less than a round of it.
	}
}

func (p *process) pause() {
	if p.cpu != nil && !p.paused {
		p.cpu.pausedAt = p.cluster.Now()
	}
	p.paused = true
}

func (p *process) resume() {
	p.relay.wake()
	if p.cpu != nil {
		p.paused = false
		p.cpu.resume()
		return
	}
	waiting := p.waiting
	p.paused, p.waiting = false, nil
	// A real process may see its timer or its sockets first.
	timer := p.cluster.Rand.IntN(len(waiting) + 1)
	for i, f := range waiting {
		if i == timer && p.alive() {
			p.flush()
		}
		p.input(f)
	}
	p.flushBy(p.cluster.Now())
}

// Perform implements memdisk.Driver.
func (p *process) Perform(q memdisk.Queue, work func() bool, done func()) {
	c := p.cluster
	longest, took := time.Millisecond, time.Duration(0)
	if !p.disk.SyncIsEmpty() {
		longest += p.machine.diskDelay
		took = p.machine.SyncTime
	}
	if q == memdisk.Reads {
		took += p.machine.ReadTime
	}
	took += c.Between(100*time.Microsecond, longest)
	if c.Chance(c.Weather.Slow) {
		took += c.Between(0, c.Weather.Slowness)
	}
	p.diskFree[q] = max(p.diskFree[q], c.Now()+took)
	finish := func() {
		p.ready[q] = append(p.ready[q], operation{work, done})
		if len(p.ready[q]) == 1 {
			p.finishReady(q)
		}
	}
	c.time.At(p.diskFree[q], func() {
		if p.machine.diskStalled {
			p.stalled = append(p.stalled, finish)
		} else {
			finish()
		}
	})
}

// Searched implements memdisk.Driver.
func (p *process) Searched() { p.machine.Searches++ }

// SkimsSlowly implements memdisk.Driver.
func (p *process) SkimsSlowly() bool { return p.machine.SlowSkims }

func (p *process) finishReady(q memdisk.Queue) {
	for p.alive() && len(p.ready[q]) > 0 {
		op := p.ready[q][0]
		if !op.work() {
			p.cluster.Tracef("%v's disk has no room for a write", p.machine)
			p.machine.RanOut++
			p.cluster.disturb()
			p.cluster.After(retryForRoom, func() { p.finishReady(q) })
			return
		}
		p.ready[q] = slices.Delete(p.ready[q], 0, 1)
		p.input(op.done)
	}
}

func (p *process) unstall() {
	stalled := p.stalled
	p.stalled = nil
	for _, finish := range stalled {
		finish()
	}
}

// Now implements memdisk.Driver.
func (p *process) Now() time.Duration { return p.cluster.Now() }

// Queued implements memdisk.Driver.
func (p *process) Queued(run record.Run) { p.cluster.checker.Queued(run) }

// Synced implements memdisk.Driver.
func (p *process) Synced(run record.Run, backfilled bool) {
	if c := p.cluster; c.tracing() {
		c.Tracef("%v syncs %s", p.machine, describeRun(run))
	}
	p.cluster.checker.Synced(p.machine.index, run)
	p.cluster.checker.Stored(p.machine.Disk.Serial(), run, backfilled)
}

// Dropped implements memdisk.Driver.
func (p *process) Dropped(run record.Run) {
	p.cluster.observe(p) // The horizon may have moved in this very turn.
	p.cluster.checker.Dropped(p.machine.Disk.Serial(), run, p.heldAtHomes(run))
}
