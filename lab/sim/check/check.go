// Package check holds a simulated cluster to Tideline's promises.
//
// It sees more than any client could: every run that reaches a disk, every Raft entry
// and map that a node applies, and every response at the moment when a node sends it,
// even one that never arrives. From these the ledger works out each shard's one
// true log, and one checker for each property compares what is said against it:
//
//	P1      saved.go    an acknowledged write is saved, once, at one position
//	P1      keys.go     so are all the writes with one idempotency key
//	P1      replaced.go a write replaces only what it says
//	P1      fenced.go   a lock's former holder writes nothing after the next has
//	P2      sealed.go   a sealed epoch stays sealed
//	P2      store.go    all nodes apply the same Raft entries
//	P3, L3  watches.go  a watch is exact or says resync, and only with cause
//	L3      history.go  no record goes before the retention or a limit on bytes says so
//	L3, P4  removed.go  nor before its namespace's does, and trims and listings are exact
//	P4      reads.go    a read is right for its position, and no staler than it says
//	P5      leases.go   no lease ends early
//	L1, L2  expiry.go   silent leases end, and renewed ones don't
//	N2      limits.go   an append is refused only for its own namespace's limits
//	G1-G4   groups.go   a group skips nothing, keeps each stream's order, and gives it to one member
//	G6-G8   tasks.go    attempts and delays are true, and a member that drains begins nothing
//	T1-T5   timers.go   a timer fires once and never early, unless it is cancelled, replaced or deleted
//	D1-D5   aftermath.go after a disaster, nothing lost or unsure passes for sure
//
// Each is checked twice where it can be: on the wire, which tests the nodes, and
// where the client library reports to its caller, which tests the session too.
// The package shares no logic with the protocol, only its vocabulary.
package check

import (
	"fmt"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A Violation is a broken promise.
type Violation struct {
	Promise string // "P1", "L2" and so on.
	Detail  string
}

func (v Violation) Error() string { return v.Promise + ": " + v.Detail }

// World is what the checkers need of the simulation.
type World struct {
	Shards    int
	Retention time.Duration
	// Remember is how long a stream's head must outlast its event.
	Remember time.Duration
	// KeyLifetime is how long an idempotency key must be kept.
	KeyLifetime time.Duration
	// MaxBytes is each disk's limit on retained bytes, or 0.
	MaxBytes uint64
	// Now is the true time.
	Now func() time.Duration
	// Fail reports a violation, and doesn't return.
	Fail func(Violation)
}

func (w World) failf(promise, format string, args ...any) {
	w.Fail(Violation{promise, fmt.Sprintf(format, args...)})
}

// A Checker passes what happens in a simulation to the checker of each property.
type Checker struct {
	ledger      *ledger
	saved       *saved
	sealed      *sealed
	store       *store
	watches     *watches
	history     *history
	reads       *reads
	leases      *leases
	expiry      *expiry
	consumption *consumption
	timers      *timers
}

// New returns a Checker for a cluster that has not been founded yet.
func New(w World) *Checker {
	l := newLedger(w)
	c := &Checker{ledger: l, saved: newSaved(l), sealed: newSealed(l), reads: &reads{l}, leases: newLeases(l)}
	c.store = &store{l, map[uint64]storeEntry{}}
	c.watches = &watches{l, c.reads}
	c.history = &history{l, map[uint64][]*storedRun{}, map[uint64][]spell{}}
	c.expiry = &expiry{leases: c.leases, takeovers: make([]epochStart, w.Shards), tenures: make([]tenure, w.Shards)}
	c.consumption = &consumption{c.leases, map[generationName]*generation{}, map[groupShard]*generation{}}
	c.timers = newTimers(l)
	l.onCommit = func(e *entry) {
		c.saved.committed(e)
		c.timers.committed(e, c.saved.attemptOf(e), c.saved.replaced)
		c.leases.committed(e)
		c.expiry.committed(e)
		c.consumption.committed(e)
	}
	return c
}

// Waive ends all checks, for a run that loses more than the promises allow.
func (c *Checker) Waive() { c.ledger.waived, c.ledger.aftermath = true, nil }

// Waived reports whether Waive was called.
func (c *Checker) Waived() bool { return c.ledger.waived }

// Queued notes that a run was handed to a disk.
func (c *Checker) Queued(run record.Run) {
	if !c.Waived() {
		c.sealed.queued(run)
		c.timers.queued(run)
	} else if a := c.ledger.aftermath; a != nil {
		for i, r := range run.Records {
			e := record.Entry{Epoch: run.Epoch, Offset: run.First + record.Offset(i), Record: r}
			a.numberedOne(e)
			a.firedOne(run.Shard, e)
		}
	}
}

// Synced notes that a run became durable on the given machine.
func (c *Checker) Synced(machine int, run record.Run) {
	if !c.Waived() {
		c.ledger.synced(machine, run)
	}
}

// Opened notes that some node's map has an epoch that begins at start. A map's
// epochs must be passed in order.
func (c *Checker) Opened(shard record.ShardID, epoch record.Epoch, start record.Offset) {
	c.sealed.opened(shard, epoch, start)
}

// Applied notes that some node treats a shard's records below next as committed.
func (c *Checker) Applied(shard record.ShardID, next record.Offset) { c.ledger.commit(shard, next) }

// Log returns the records of a shard that are known to be committed, from offset 0
// unless Forget has been called.
func (c *Checker) Log(shard record.ShardID) []record.Entry {
	log := make([]record.Entry, len(c.ledger.shards[shard].log))
	for i, e := range c.ledger.shards[shard].log {
		log[i] = e.Entry
	}
	return log
}

// Next returns the offset after the last record of Log.
func (c *Checker) Next(shard record.ShardID) record.Offset { return c.ledger.next(shard) }

// NextAt returns what Next was at an earlier time, as far as the checker remembers.
func (c *Checker) NextAt(shard record.ShardID, at time.Duration) record.Offset {
	s := &c.ledger.shards[shard]
	return s.offsetAfter(sort.Search(len(s.log), func(i int) bool { return s.log[i].known > at }))
}

// An Exchange is one request on the wire, and the answers to it.
type Exchange struct {
	checker  *Checker
	request  *api.Request
	shard    record.ShardID
	sent     time.Duration
	answered time.Duration // When it last was.
	watches  []*Watch      // One for each of a subscription's shards.
	pages    api.PageBuffer
}

// Sent notes that a client has sent a request.
func (c *Checker) Sent(r *api.Request) *Exchange {
	x := &Exchange{checker: c, request: r, shard: record.ShardID(r.Shard), sent: c.ledger.Now()}
	if a := c.ledger.aftermath; a != nil && r.Admin.GetConfirmRecovery() != 0 {
		a.confirmedRecoveries[r.Admin.ConfirmRecovery] = true
	}
	switch {
	case r.Write != nil:
		c.saved.attempted(x.shard, r.Write)
	case r.Admin.GetConfirmState() != 0 && c.ledger.aftermath != nil:
		c.ledger.aftermath.confirmed = true
	case r.Subscribe != nil:
		x.subscribed(r.Subscribe)
	}
	return x
}

// SentOn is Sent for a forwarded request that has reached the node that it is for. The
// answers that this node makes are held to all that direct ones are.
func (c *Checker) SentOn(r *api.Request) *Exchange {
	direct := proto.CloneOf(r)
	direct.To = ""
	x := &Exchange{checker: c, request: direct, shard: record.ShardID(r.Shard), sent: c.ledger.Now()}
	if r.Subscribe != nil {
		x.subscribed(r.Subscribe)
	}
	return x
}

// Arrived notes that a request, which may be nil, has reached a node.
func (c *Checker) Arrived(r *api.Request) {
	if renew := r.GetRenew(); renew != nil {
		c.expiry.heard(record.ShardID(r.Shard), renew.Incarnation)
	}
	if w := r.GetWrite(); hasKey(w) {
		c.expiry.heard(record.ShardID(r.Shard), c.saved.keys.incarnationOf(w))
		c.saved.keys.arrived(w)
	}
}

// Idle returns how long ago the request was sent or last answered.
func (x *Exchange) Idle() time.Duration { return x.checker.ledger.Now() - max(x.sent, x.answered) }

// A Speaker is what the node that answers can know. That says nothing of an answer that it has
// only forwarded, which is checked where it is made: see SentOn.
type Speaker struct {
	Map *shardmap.Map
	// Confirmed is when it last got a peer's answer to a probe.
	Confirmed time.Duration
}

// Answered checks a response as it is sent.
func (x *Exchange) Answered(r *api.Response, by Speaker) {
	c, request := x.checker, x.request
	x.answered = c.ledger.Now()
	if a := c.ledger.aftermath; a != nil {
		a.answered(x, r, by.Map)
	}
	if c.Waived() {
		return
	}
	if r.More {
		x.pages.Add(r)
		return
	}
	defer func(last [][]byte) { r.Snapshot = last }(r.Snapshot) // The client has yet to get this answer.
	r.Snapshot = x.pages.Complete(r)
	// The staleness that is stated counts back from now, and the one that was
	// asked for from the request.
	asOf := before(c.ledger.Now(), r.StalenessUs)
	forwarded := request.To != ""
	if r.StalenessUs > 0 && !forwarded {
		c.reads.knowable(asOf, by.Confirmed)
	}
	if forwarded && request.Subscribe == nil {
		asOf = before(x.sent, r.StalenessUs) // It was made at some time since.
	}
	if request.Subscribe == nil {
		asOf = max(asOf, before(x.sent, max(request.Lookup.GetMaxStalenessUs(), request.Scan.GetMaxStalenessUs())))
	}
	switch {
	case r.Code == api.Code_LOST || r.PartEnded == api.Code_LOST:
		c.ledger.failf("P1", "shard %d is said to have lost the records below %d", x.shard, r.Next)
	case request.Write != nil:
		c.saved.answered(x.shard, request.Write, r)
		c.sealed.answered(x.shard, r)
		if in := request.Write.Register; in != nil && (saysEnded(r.Code) || c.saved.repeats(x.shard, request.Write)) {
			x.renewalAnswered(&api.Renew{Service: in.Service, Instance: in.Instance, Incarnation: r.Offset + 1}, r.Code, by)
		}
	case request.Renew != nil:
		x.renewalAnswered(request.Renew, r.Code, by)
	case request.Lookup != nil:
		c.reads.lookup(x.shard, request.Lookup, r, asOf)
		if f := request.Lookup.Filter; r.Code == api.Code_OK && f.Kind == api.Filter_CURSOR {
			c.saved.replaced.answered(x.shard, target{service: f.Name}, r)
		} else if r.Code == api.Code_OK && f.Kind == api.Filter_FENCES {
			c.saved.fenced.listed(x.shard, r)
		} else if r.Code == api.Code_OK && request.Lookup.Command.GetOperation() == api.OpListTimers {
			c.timers.listed(x.shard, request.Lookup, r)
		}
		if request.Lookup.MaxStalenessUs == 0 {
			c.expiry.warned(x.shard, r, x.sent)
		}
	case request.Scan != nil:
		c.reads.scan(x.shard, request.Scan, r, asOf)
	case request.Subscribe != nil && r.Code == api.Code_OK:
		if request.Subscribe.Group != nil {
			c.consumption.sentRun(request.Subscribe, r)
		}
		x.delivered(r, asOf)
	}
}

// renewalAnswered checks the answer to a renewal, or to a registration that repeats another's key.
func (x *Exchange) renewalAnswered(renewal *api.Renew, code api.Code, by Speaker) {
	x.checker.leases.answered(x.shard, renewal, x.sent, code)
	if code == api.Code_OK && x.request.To == "" {
		x.checker.sealed.renewed(x.shard, by.Map.Shards[x.shard].Open().Epoch, x.sent)
	}
}

// before returns the time so many microseconds before t, or 0 if that is earlier still.
func before(t time.Duration, micros uint64) time.Duration {
	if micros > uint64(t.Microseconds()) {
		return 0
	}
	return t - time.Duration(micros)*time.Microsecond
}
