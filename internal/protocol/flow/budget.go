package flow

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	// leastPage is the smallest grant, unless less is asked for.
	leastPage = 8 << 10
	// searchBytes is the least that a read is charged for its CPU. Bytes that needed none are charged 1/unreadDiscount.
	searchBytes, unreadDiscount = 8 << 10, 8
	// maxGrants bounds one flow's reads under way, which a slow disk would let pile up.
	maxGrants = 64
	// grantsPerTurn bounds the work of a turn, since a grant may be charged nothing.
	grantsPerTurn = 4096
)

// A Kind is a use of the Budget.
type Kind uint8

// The kinds of bulk flow. Backups are Reads. CatchingUp and Repair are fetched from peers, and the others are sent.
const (
	Reads Kind = iota
	Watches
	Snapshots
	Backlogs
	Uploads
	CatchingUp
	Repair
	Kinds
)

var kindNames = [Kinds]string{
	Reads: "read", Watches: "watch", Snapshots: "snapshot", Backlogs: "group", Uploads: "archive", CatchingUp: "replica", Repair: "repair",
}

func (k Kind) String() string { return kindNames[k] }

// A Flow is one tenant's work of one kind. The flows that wait get equal shares of the bytes.
type Flow struct {
	Kind   Kind
	Tenant access.Tenant
}

// Load is how replication is faring.
type Load struct {
	// Delay is how long it waits for the network.
	Delay time.Duration
	// Rationing is set while this node rations appends.
	Rationing bool
	// Shared is set while a partner's budget IsFilling.
	Shared bool
}

// A Budget is what all of a node's bulk flows share: whatever its links (spare.go) and its CPU (leisure.go)
// have left. A flow asks for one page at a time, and waits in a line. The zero Budget is ready for use.
type Budget struct {
	spare   spare
	leisure leisure
	// link and cpu are what may be granted now. A page overdraws them.
	link, cpu balance
	// steppedAt is when the last step began. If stepping is set, the next is expected on time.
	steppedAt time.Duration
	stepping  bool
	// relayedFor is how much longer the flows count as crossing the links of peers.
	relayedFor time.Duration

	// queues has one for each flow that waits or has a grant.
	queues []*queue
	// round is what the last queue to be served had been granted. One that begins to wait starts there.
	round int
	moved [Kinds]uint64
}

type balance struct {
	bytes float64
	// binding is set once a flow has been held back since the rate was last adjusted.
	binding bool
}

func (b *balance) earn(rate float64, elapsed time.Duration) {
	b.bytes = min(b.bytes+rate*elapsed.Seconds(), rate*timing.BulkBurst.Seconds())
}

type queue struct {
	flow Flow
	asks []ask
	// granted is in bytes, and open counts the grants that are not done.
	granted, open int
}

type ask struct {
	most  int
	start func(Grant)
}

// A Grant allows a flow one page. Exactly one of its methods must be called, once. One that no Budget made is charged to none.
type Grant struct {
	// Bytes is about the most that the page may have.
	Bytes  int
	budget *Budget
	queue  *queue
}

// Done says how many bytes were read.
func (g Grant) Done(bytes int) { g.settle(bytes, max(bytes, searchBytes)) }

// DoneHere is Done for bytes that crossed no link.
func (g Grant) DoneHere(bytes int) { g.settle(0, max(bytes, searchBytes)) }

// DoneWithoutReading is Done for bytes that were at hand, or for none.
func (g Grant) DoneWithoutReading(bytes int) {
	g.settle(bytes, max(bytes, min(bytes, 1)*searchBytes)/unreadDiscount)
}

func (g Grant) settle(bytes, work int) {
	b := g.budget
	if b == nil {
		return
	}
	b.link.bytes += float64(g.Bytes - bytes)
	b.cpu.bytes += float64(g.Bytes - work)
	b.spare.sent.Add(bytes)
	g.queue.granted += max(bytes, work) - g.Bytes
	g.queue.open--
	b.moved[g.queue.flow.Kind] += uint64(bytes)
}

// Ask has start called by Serve, in the flow's turn, with a grant of at most so many bytes.
func (b *Budget) Ask(f Flow, most int, start func(Grant)) {
	i := slices.IndexFunc(b.queues, func(q *queue) bool { return q.flow == f })
	if i < 0 {
		i = len(b.queues)
		b.queues = append(b.queues, &queue{flow: f})
	}
	q := b.queues[i]
	if len(q.asks) == 0 {
		q.granted = max(q.granted, b.round)
	}
	q.asks = append(q.asks, ask{most, start})
	if f.Kind == CatchingUp || f.Kind == Repair {
		b.NoteRelayed()
	}
}

// PageBytes returns how large a page may be that could have so many. On a slow link a whole one
// would hold up the appends behind it for longer than the rate allows for.
func (b *Budget) PageBytes(most int) int {
	span := timing.BulkBurst
	if b.spare.cautious() {
		span = timing.BulkSpan
	}
	page := max(int(b.spare.perSecond()*span.Seconds()), leastPage)
	if page < most {
		b.link.binding = true
	}
	return min(page, most)
}

// Rate returns the bytes a second of all flows together.
func (b *Budget) Rate() int { return int(min(b.spare.perSecond(), b.leisure.perSecond())) }

// Moved returns the bytes of all pages so far, by kind.
func (b *Budget) Moved() [Kinds]uint64 { return b.moved }

// Waiting returns how many pages have been asked for and not granted.
func (b *Budget) Waiting() (asks int) {
	for _, q := range b.queues {
		asks += len(q.asks)
	}
	return asks
}

// IsCautious reports whether the links are known to be a limit.
func (b *Budget) IsCautious() bool { return b.spare.cautious() }

// IsFilling reports whether the flows take what the links can spare, and so may be the cause of a delay.
func (b *Budget) IsFilling() bool { return b.spare.cautious() && !b.spare.few() }

// NoteFollowed counts records that have come from other writers.
func (b *Budget) NoteFollowed(bytes int) { b.spare.followed.Add(bytes) }

// Followed returns their bytes a second.
func (b *Budget) Followed() int { return int(bulkPerSecond(b.spare.followed)) }

// NoteRelayed says that a flow crosses a peer's link too.
func (b *Budget) NoteRelayed() { b.relayedFor = timing.BulkDrift }

// IsRelayed reports whether one has lately done so. The Load must then have the delay of those links.
func (b *Budget) IsRelayed() bool { return b.relayedFor > 0 }

// Tick lets a step of time pass.
func (b *Budget) Tick(step time.Duration, load Load) {
	b.spare.adjust(step, load, b.link.binding)
	b.link.binding = false
	b.leisure.rationing = load.Rationing
	b.relayedFor = max(b.relayedFor-step, 0)
}

// Serve grants what has been earned. It is called once in each turn.
func (b *Budget) Serve(now time.Duration) {
	if len(b.queues) == 0 {
		return
	}
	if now-b.steppedAt >= timing.BulkStep {
		b.step(now)
	}
	for range grantsPerTurn {
		q := b.next()
		if q == nil || !b.admits() {
			break
		}
		b.grant(q)
	}
	b.queues = slices.DeleteFunc(b.queues, func(q *queue) bool { return len(q.asks)+q.open == 0 })
}

// Due returns when Serve has more to do, or 0. It is called at the end of each turn.
func (b *Budget) Due(now time.Duration) time.Duration {
	b.stepping = b.next() != nil && (b.stepping || now-b.steppedAt < timing.BulkStep)
	if b.next() == nil {
		return 0
	}
	return max(b.steppedAt+timing.BulkStep, now)
}

func (b *Budget) step(now time.Duration) {
	elapsed := now - b.steppedAt
	if b.stepping {
		b.leisure.adjust(elapsed, b.cpu.binding)
	}
	b.link.earn(b.spare.now(), elapsed)
	b.cpu.earn(b.leisure.perSecond(), min(elapsed, timing.BulkBurst))
	b.cpu.binding = false
	b.steppedAt = now
}

// next returns the queue that has been granted least, of those that may go on.
func (b *Budget) next() (first *queue) {
	for _, q := range b.queues {
		if len(q.asks) > 0 && q.open < maxGrants && (first == nil || q.granted < first.granted) {
			first = q
		}
	}
	return first
}

func (b *Budget) admits() bool {
	b.link.binding = b.link.binding || b.link.bytes <= 0
	b.cpu.binding = b.cpu.binding || b.cpu.bytes <= 0
	return b.link.bytes > 0 && b.cpu.bytes > 0
}

// grant charges a page for all that it may have. Its end gives back the rest.
func (b *Budget) grant(q *queue) {
	a := q.asks[0]
	q.asks[0] = ask{}
	q.asks = q.asks[1:]
	g := Grant{Bytes: b.PageBytes(a.most), budget: b, queue: q}
	b.link.bytes -= float64(g.Bytes)
	b.cpu.bytes -= float64(g.Bytes)
	b.round = max(b.round, q.granted)
	q.granted += g.Bytes
	q.open++
	a.start(g)
}
