// Package check tests a history against Tideline's five promises. Every test is
// sound: no correct system can fail it. None uses a node's logs, metrics or files.
//
// The checker rebuilds each shard's log as the union of all that was observed:
// acknowledgements, deliveries and reads (log.go). It also remembers which
// ranges of offsets each kind of reader has passed. So a skipped entry is caught
// whichever comes first: the reader finds it in the log when it passes
// (readers.go), or the entry lands in a range that was passed. Likewise a lease
// is a set of facts that only tighten (leases.go, marks.go). Records may therefore arrive
// in any order, as long as each reader's own are in order.
//
// Memory is bounded by a window. An entry that leaves it is settled: it gets the
// tests that need all its observations, and only a digest remains, for the
// read-back (settle.go).
//
// A Checker is not safe for concurrent use. A Team of them uses several cores (team.go).
package check

import (
	"fmt"
	"sync"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

const (
	// readDelay is how long a read waits to be checked, so that the records of
	// the writes around it have arrived.
	readDelay = 3 * time.Second
	// deadlineSlack is how late a busy machine may be in noticing a deadline.
	deadlineSlack = 15 * time.Second
	// defaultMaxEntries keeps the checker under about 3 GB.
	defaultMaxEntries = 32 << 20
	timingInterval    = 250 * time.Millisecond
	sweepInterval     = 5 * time.Second
	examplesPerClause = 5
)

// Config says what the checker may assume.
type Config struct {
	// Timeout is the deadline of every request.
	Timeout time.Duration
	// Retention is how long the cluster keeps an entry, at least.
	Retention time.Duration
	// Skew bounds the difference between any two clocks that stamped records.
	Skew time.Duration
	// Shared says that others may write to the cluster too.
	Shared bool
	// MaxEntries shortens the window when it holds more. 0 is a default.
	MaxEntries int
}

// Timings hears what is a matter of degree rather than a promise, and takes
// more than one record to know. A time is history.Never if it never came.
type Timings interface {
	// Delivery says that a write that was due then reached a watcher.
	Delivery(kind history.Kind, due, got time.Duration)
	// CaughtUp says when a watcher that returned from a cut was current again.
	CaughtUp(returned, current time.Duration)
	// Expiry says when a lease whose holder fell silent was reported gone.
	Expiry(lastRenewal, ttl, reported time.Duration)
	// Offered says for how long after its deadline look-ups offered a lease whose holder was silent,
	// or did so as if it were heard.
	Offered(deadline, late time.Duration, asHeard bool)
	// EpochChanges says that a shard went through n epochs between two times.
	EpochChanges(n int, after, before time.Duration)
}

// A Finding is one example of something that went wrong.
type Finding struct {
	Clause string `json:"clause"`
	Detail string `json:"detail"`
}

// Result is what the checker has found so far.
type Result struct {
	// Violations counts the breaches of P1 to P5.
	Violations int
	// Counts has the number of findings for each clause, L1 to L4 included.
	Counts   map[string]int
	Examples []Finding
	Tallies
}

// Tallies count what is no finding.
type Tallies struct {
	Resyncs int
	// LeaseWarnings counts expiries that were early only if the TTL ran from
	// the renewal's acknowledgement, and not from its sending.
	LeaseWarnings int
	// LateHolders counts those of the lost leases (L2) whose holder began no renewal within the TTL.
	LateHolders int
	// Marks and Revivals count those records. LiveMarks counts the marks of leases whose holder kept trying.
	Marks, Revivals, LiveMarks int
	// Checked counts observations of entries. TooOld counts those that came
	// after the entry had left the window.
	Checked, TooOld int
}

func (t *Tallies) add(more Tallies) {
	t.Resyncs += more.Resyncs
	t.LeaseWarnings += more.LeaseWarnings
	t.LateHolders += more.LateHolders
	t.Marks += more.Marks
	t.Revivals += more.Revivals
	t.LiveMarks += more.LiveMarks
	t.Checked += more.Checked
	t.TooOld += more.TooOld
}

// The clauses that are not promises, but are counted in the same way.
const (
	LeaseLost      = "L2"
	NeedlessResync = "L3"
	StuckWatcher   = "L4"
)

// A Checker takes the records of one run.
type Checker struct {
	config  Config
	timings Timings
	tallies Tallies
	*common
	// It has the shards whose number, divided by seats, leaves seat.
	seat, seats uint32

	shards  []*shard
	readers map[uint64]*reader
	reads   []read // Waiting for readDelay to pass.
	quorum  quorumLog

	now, timed, swept time.Duration
	window            time.Duration
	entries           int
	listings          uint64 // Numbers the listings; see lease.listedIn.
	readBack          bool   // The read-back has begun, so the window stands still.
}

// common is what the members of a team share.
type common struct {
	mu     sync.Mutex
	result Result // Without its Tallies.
	// unanswered holds the writes that were not acked, to explain entries that no ack does. Their records may name no shard.
	unanswered map[content]*attempts
}

// New returns a checker that has seen nothing.
func New(config Config, timings Timings) *Checker {
	if config.MaxEntries == 0 {
		config.MaxEntries = defaultMaxEntries
	}
	c := &Checker{
		config:  config,
		timings: timings,
		common:  &common{result: Result{Counts: map[string]int{}}, unanswered: map[content]*attempts{}},
		seats:   1,
		readers: map[uint64]*reader{},
		quorum:  quorumLog{quickest: map[uint64][]exchange{}},
	}
	c.window = c.shortestWindow() + config.Retention
	return c
}

// Observe takes a record. It keeps r.Members, but not r.
func (c *Checker) Observe(r *history.Record) {
	switch r.Op {
	case history.Write:
		c.onWrite(r)
	case history.WrongVerdict:
		c.found("P1d", "a conditional append by the only writer of %v, sent at %v, %s", r.Topic, r.Sent, r.Text)
	case history.Renewal:
		c.onRenewal(r)
	case history.Silence:
		l := c.shard(r.Shard).lease(r.Incarnation, r.Sent)
		l.silences = append(l.silences, period{r.Sent, r.Got})
	case history.Lookup:
		if r.Outcome == history.Acked {
			c.queueRead(r, r.Topic, true)
		}
	case history.Attach:
		c.onAttach(r)
	case history.Entry, history.Progress, history.Snapshot, history.Resync,
		history.Seek, history.Horizon, history.Thinned, history.Failure, history.Detach:
		c.onReader(c.readers[r.Reader], r)
	case history.Outage:
		c.quorum.outages = append(c.quorum.outages, outage{r.Node, r.Text, period{r.Sent, r.Got}})
	case history.Tally:
		if r.Offset > 0 {
			c.found("P4e", "%d requests had no outcome long after their deadline", r.Offset)
		}
	}
}

// Advance says that the records made before now have been observed.
func (c *Checker) Advance(now time.Duration) {
	c.now = now
	c.checkReads(now - readDelay)
	if now-c.timed >= timingInterval {
		c.timed = now
		for _, s := range c.shards {
			c.timeDeliveries(s)
		}
	}
	if now-c.swept < sweepInterval || c.readBack {
		return
	}
	c.swept = now
	if c.entries > c.config.MaxEntries {
		c.window = max(c.shortestWindow(), min(c.window, now)*9/10)
	}
	for _, s := range c.shards {
		c.settle(s, now-c.window)
		c.retireLeases(s, now-c.window)
	}
}

// Finish makes the tests that wait for the end of the history. The watchers
// were last known to be reading at loadEnded.
func (c *Checker) Finish(loadEnded time.Duration) {
	c.checkReads(history.Never)
	c.checkQuorum()
	for _, w := range c.readers {
		c.finishReader(w)
	}
	for _, s := range c.shards {
		c.timeDeliveries(s)
		c.checkDigests(s)
		for _, l := range s.leases {
			c.checkLease(s, l, loadEnded)
		}
		c.settle(s, history.Never)
		for _, l := range s.leases {
			c.checkMarks(s, l, loadEnded)
		}
	}
}

// Result returns the findings so far.
func (c *Checker) Result() Result {
	result := c.result
	result.Tallies = c.tallies
	return result
}

// shortestWindow is long enough for every write to have its outcome.
func (c *Checker) shortestWindow() time.Duration { return 2*c.config.Timeout + 2*deadlineSlack }

// before reports whether a was earlier than b, whatever the clocks' skew.
func (c *Checker) before(a, b time.Duration) bool { return a+c.config.Skew < b }

func (c *Checker) found(clause, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if clause[0] == 'P' {
		c.result.Violations++
	}
	c.result.Counts[clause]++
	if c.result.Counts[clause] <= examplesPerClause {
		c.result.Examples = append(c.result.Examples, Finding{clause, fmt.Sprintf(format, args...)})
	}
}

// A period is the time between two moments.
type period struct{ from, to time.Duration }

func (p period) length() time.Duration { return p.to - p.from }
