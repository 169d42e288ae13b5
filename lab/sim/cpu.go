package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
)

// What work costs a CPU of average speed. Requests and records are far dearer than on a
// real machine, so that a few thousand appends a second, which are quick to simulate,
// saturate five nodes.
const (
	turnCost     = 10 * time.Microsecond
	envelopeCost = 10 * time.Microsecond // To send one, and again to receive it.
	// A request costs the same whether it is served, turned away or a repeat.
	callCost = 500 * time.Microsecond
	// answerCost includes the deliveries that an append leads to.
	answerCost = 400 * time.Microsecond
	pingCost   = 10 * time.Microsecond
	routesCost = 200 * time.Microsecond
	recordCost = 150 * time.Microsecond // To a follower, or to a node that repairs.
	// stepCost is that of one shard's step in an epoch change, such as a seal.
	stepCost = 200 * time.Microsecond
	// byteCost is what makes checkpoints and maps dear, to the sender and the receiver.
	byteCost = 20 * time.Nanosecond

	// AppendCost is the work that one append makes for its three replicas together,
	// without that of the turns and envelopes, which it shares with others under load.
	AppendCost = callCost + answerCost + 2*recordCost
)

func requestCost(r *api.Request) time.Duration {
	if r.GetPing() {
		return pingCost
	}
	return callCost
}

func responseCost(r *api.Response) time.Duration {
	if r.Routes != nil {
		return routesCost
	}
	return answerCost
}

func sendCost(e *peer.Envelope) time.Duration {
	size := e.Weight()
	if e.RaftStatus != nil {
		size += len(e.RaftStatus.Map)
	}
	return envelopeCost + time.Duration(size)*byteCost
}

func receiveCost(e *peer.Envelope) time.Duration {
	records := 0
	for _, m := range e.Replicates {
		records += len(m.Run.Records)
	}
	for _, m := range e.Fetched {
		records += len(m.Page.Entries)
	}
	forwarded := time.Duration(0)
	for _, b := range e.Batches {
		for _, m := range b.Messages {
			if m.IsRequest() {
				forwarded += requestCost(m.Request)
			}
		}
	}
	steps := len(e.Seals) + len(e.Sealed) + len(e.Copies) + len(e.Fetches) + len(e.Proposals)
	return sendCost(e) + forwarded + time.Duration(records)*recordCost + time.Duration(steps)*stepCost
}

// What a real node spends on the epoch store's work, which grows with the shards. See Config.StoreCosts.
const (
	// partCost is that of one close, plan or report in a proposal or a handover, to the sender and again to the receiver.
	partCost = 10 * time.Microsecond
	// decodedByteCost is that of a byte of a map or of Raft's entries.
	decodedByteCost = 60 * time.Nanosecond
)

func (c *Cluster) storeCost(e *peer.Envelope, received bool) time.Duration {
	if !c.config.StoreCosts {
		return 0
	}
	parts, bytes := len(e.Handovers), len(e.Map)
	for _, p := range e.Proposals {
		parts += len(p.Command.Closes) + len(p.Command.Plans) + len(p.Command.Progress)
	}
	for _, m := range e.Raft {
		if received { // A leader encodes an entry once, for all its followers.
			bytes += len(m)
		}
	}
	if e.RaftStatus != nil {
		parts, bytes = parts+len(e.RaftStatus.Handovers), bytes+len(e.RaftStatus.Map)
	}
	return time.Duration(parts)*partCost + time.Duration(bytes)*decodedByteCost
}

// A class is one of a cpu's queues. A turn serves them in this order, as the server's does.
type class int

const (
	local class = iota
	control
	replication
	clients
	bulk
	classes
)

var classOfLane = [peer.Lanes]class{
	peer.Control: control, peer.Replication: replication, peer.Bulk: bulk,
	peer.ForwardedRenewals: clients, peer.ForwardedWrites: clients, peer.ForwardedReads: clients,
}

// turnLimits has the work after which a turn moves on to the next class. The server reads
// its clients for 2 ms a round, and reading is a small part of what a request costs.
var turnLimits = [classes]time.Duration{
	local: never, control: never, replication: 50 * time.Millisecond, clients: 20 * time.Millisecond, bulk: 10 * time.Millisecond,
}

type job struct {
	arrived, cost time.Duration
	run           func()
}

// A cpu gives a process its turns, one at a time. A turn takes some of what is queued, and
// lasts as long as that work does. Only then does the node see the inputs and run its
// timers. The work of sending what they led to comes before the next turn.
type cpu struct {
	process *process
	queues  [classes][]job
	turn    []job
	// owed is the work of sending what the node has put out in this turn.
	owed time.Duration

	// next is what follows the work under way, at doneAt. It is nil while the cpu is idle.
	next             func()
	doneAt, pausedAt time.Duration
}

func (u *cpu) enqueue(c class, cost time.Duration, run func()) {
	if u.process.alive() {
		u.queues[c] = append(u.queues[c], job{u.process.cluster.Now(), cost, run})
		u.wake()
	}
}

// wake begins a turn if there is a reason for one, and the cpu is free.
func (u *cpu) wake() {
	p := u.process
	if u.next != nil || p.paused {
		return
	}
	work := turnCost
	for c, queue := range u.queues {
		n, taken := 0, time.Duration(0)
		for ; n < len(queue) && taken < turnLimits[c]; n++ {
			taken += queue[n].cost
		}
		u.turn, u.queues[c] = append(u.turn, queue[:n]...), queue[n:]
		work += taken
	}
	if len(u.turn) > 0 || p.flushAt <= p.cluster.Now() {
		u.spend(work, u.endTurn)
	}
}

func (u *cpu) endTurn() {
	for _, j := range u.turn {
		j.run()
	}
	clear(u.turn)
	u.turn = u.turn[:0]
	u.process.flush()
	u.spend(u.owed, u.rest)
	u.owed = 0
}

func (u *cpu) rest() {
	u.next = nil
	u.wake()
}

// spend does some work, and then calls next.
func (u *cpu) spend(work time.Duration, next func()) {
	n := u.process.machine
	took := time.Duration(float64(work) / n.speed)
	n.Busy += took
	u.next, u.doneAt = next, n.cluster.Now()+took
	n.cluster.time.At(u.doneAt, u.finish)
}

func (u *cpu) finish() {
	if p := u.process; p.alive() && !p.paused && u.next != nil && u.doneAt <= p.cluster.Now() {
		u.next()
	}
}

// resume goes on with the work that a pause interrupted.
func (u *cpu) resume() {
	c := u.process.cluster
	if u.next == nil {
		u.wake()
		return
	}
	u.doneAt += c.Now() - u.pausedAt
	c.time.At(u.doneAt, u.finish)
}

// clientLag returns how long the oldest request that no turn has taken has waited.
func (u *cpu) clientLag() time.Duration {
	if len(u.queues[clients]) == 0 {
		return 0
	}
	return u.process.cluster.Now() - u.queues[clients][0].arrived
}

// Machines of one size differ in speed by up to speedSpread. Each one's speed also wanders,
// with a standard deviation of speedWander, and stays high or low for about wanderMemory.
const (
	speedSpread, speedWander = 0.15, 0.15
	wanderMemory, wanderStep = 3 * time.Second, 100 * time.Millisecond
)

// varySpeed has a source of its own, so that two runs of one seed have the same speeds
// whatever else differs between them.
func (n *Node) varySpeed() {
	random := rand.New(rand.NewPCG(n.cluster.config.Seed, uint64(1+n.index)))
	usual, wander := 1+speedSpread*(2*random.Float64()-1), 0.0
	n.size = 1
	kept := 1 - wanderStep.Seconds()/wanderMemory.Seconds()
	n.speed = usual
	n.cluster.Every(wanderStep, func() {
		wander = kept*wander + speedWander*math.Sqrt(1-kept*kept)*random.NormFloat64()
		n.speed = usual * n.size * math.Exp(wander)
	})
}

// Speed returns how fast a finite CPU now is, where 1 is the average.
func (n *Node) Speed() float64 { return n.speed }

// ScaleCPU makes a finite CPU so many times as fast.
func (n *Node) ScaleCPU(factor float64) { n.size, n.speed = n.size*factor, n.speed*factor }

// Occupy gives a node with a finite CPU one turn that takes about d.
func (n *Node) Occupy(d time.Duration) {
	n.process.cpu.enqueue(local, time.Duration(float64(d)*n.speed), func() {})
}
