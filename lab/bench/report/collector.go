package report

import (
	"maps"
	"time"

	"github.com/harborline/tideline/lab/bench/check"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
)

const (
	copies        = 3
	maxErrorKinds = 10
)

// A Collector gathers the figures of one run. It implements check.Timings, and
// is not safe for concurrent use.
type Collector struct {
	timeline
	report Report // The counts so far.

	collections collections

	calm      waits
	calmParts parts
	lag       histogram
	minutes   []minute
	payload   uint64 // Bytes acked.
	recent    recent
	series    series

	members      []string // The nodes' addresses, by index.
	terms        terms
	calmByWriter map[uint64]int // Acknowledged appends, by NodeID.

	servers, clients, checker usage
	machines                  machines

	logged  []Logged
	samples samples
	steps   []stampedStep
	spells  []spell
	work    []history.Record
}

type minute struct {
	waits   waits
	servers usage
}

// usage is what some processes used during a stretch of the run.
type usage struct {
	cpu           time.Duration
	written       uint64
	peakRSS, disk uint64
}

// add takes the part of a sample that lies between two times.
func (u *usage) add(r *history.Record, from, to time.Duration) {
	overlap := min(r.Got, to) - max(r.Due, from)
	if overlap <= 0 {
		return
	}
	part, used := float64(overlap)/float64(r.Got-r.Due), r.Members
	u.cpu += time.Duration(part * float64(used[history.UsedCPU]))
	u.written += uint64(part * float64(used[history.UsedWritten]))
	u.peakRSS, u.disk = max(u.peakRSS, used[history.UsedRSS]), used[history.UsedDisk]
}

// NewCollector returns a collector for a run whose warm-up ends at measured.
func NewCollector(w *workload.Workload, measured time.Duration) *Collector {
	return &Collector{
		timeline: newTimeline(w, measured),
		report:   Report{Workload: w.Name, Errors: map[string]int{}},
		minutes:  make([]minute, (w.Duration.D()+time.Minute-1)/time.Minute),
		series:   newSeries(measured, w.Duration.D()),
		terms:    terms{},
		samples:  samples{},

		calmByWriter: map[uint64]int{},
	}
}

// Observe takes a record.
func (c *Collector) Observe(r *history.Record) {
	switch r.Op {
	case history.Write:
		if r.Outcome == history.Acked && r.Epoch != 0 {
			c.terms.addAck(r)
		}
		switch {
		case r.Role == history.Probe:
			c.onProbe(r)
		case r.Role == history.FirstStep:
			c.onStep(firstStepWait, r)
		case r.Role == history.Step:
			c.onStep(stepWait, r)
		case r.Role == history.Unfinished:
		case r.Kind == history.Event:
			c.onAppend(r)
		default:
			c.countError(r)
		}
	case history.Renewal:
		c.onRequest(renewWait, r)
	case history.Lookup:
		c.onRequest(discoverWait, r)
	case history.Replay:
		c.onRequest(replayWait, r)
	case history.Tally:
		c.report.AppendsDue += int64(r.Offset)
		for range r.Offset {
			c.calm[appendWait].add(history.Never)
		}
	case history.EventBegan:
		c.events[r.Offset].ended = history.Never
	case history.EventEnded:
		e := c.events[r.Offset]
		e.struck, e.ended, e.detail = r.Sent, max(r.Got, c.measured+e.End()), r.Text
		for _, node := range r.Members {
			e.nodes = append(e.nodes, int(node))
		}
	case history.Member:
		c.members = append(c.members, r.Text)
	case history.Collecting:
		c.collections.add(r)
	case history.Machine:
		c.machines.add(r)
	case history.Work:
		if len(r.Members) >= history.WorkFields {
			c.work = append(c.work, *r)
		}
	case history.Usage:
		c.onUsage(r)
	}
}

func (c *Collector) onAppend(r *history.Record) {
	c.onRequest(appendWait, r)
	c.series.addAppend(r)
	for _, e := range c.events {
		if r.Outcome == history.Acked && e.inForce(r.Got) && r.Got < c.end {
			e.ackedInForce++
		}
		if r.Outcome == history.Acked {
			e.noteAck(r)
		}
	}
	if !c.isMeasured(r.Due) {
		return
	}
	c.report.AppendsDue++
	if r.Outcome == history.Acked {
		c.report.AppendsAcked++
		c.payload += r.Bytes
		if c.isCalm(r.Due, r.Due) {
			c.calmByWriter[r.Node]++
			if r.Role != history.Silenced && !c.collections.excuse(r.Due, true) {
				c.samples.addAck(r)
			}
		}
	}
}

func (c *Collector) onStep(kind int, r *history.Record) {
	if c.onRequest(kind, r); !c.isMeasured(r.Due) {
		return
	}
	if c.report.StepsDue++; r.Outcome == history.Acked {
		c.report.StepsAcked++
		c.payload += r.Bytes
	}
}

func (c *Collector) onProbe(r *history.Record) {
	if r.Outcome == history.Acked && c.isMeasured(r.Due) {
		c.payload += r.Bytes
	}
	c.addPart(nodePart, r.Due, answeredAt(r)-r.Sent)
}

func (c *Collector) onRequest(kind int, r *history.Record) {
	if r.Role == history.Silenced || r.Role == history.Unfinished {
		return
	}
	c.countError(r)
	c.addWait(kind, r.Due, answeredAt(r))
	lag := r.Sent - r.Due - r.Held
	if kind != renewWait && c.isMeasured(r.Due) { // Renewals are timed by the client, not the generator.
		c.lag.add(lag)
	}
	if kind == appendWait {
		c.addPart(generatorPart, r.Due, lag)
		c.addPart(clientPart, r.Due, answeredAt(r)-r.Due-lag)
	}
}

// answeredAt is Never for a request that failed. "No such lease" is an answer, and
// whether it was deserved is the checker's business.
func answeredAt(r *history.Record) time.Duration {
	if r.Outcome == history.Acked || r.Outcome == history.NoLease {
		return r.Got
	}
	return history.Never
}

// addPart takes one part of the wait of an append.
func (c *Collector) addPart(part int, due, wait time.Duration) {
	if !c.isMeasured(due) {
		return
	}
	if c.isCalm(due, due) {
		if !c.collections.excuse(due, wait < history.Never/2) {
			c.calmParts[part].add(wait)
		}
		return
	}
	for _, e := range c.events {
		if e.covers(due) {
			e.parts[part].add(wait)
		}
	}
}

func (c *Collector) countError(r *history.Record) {
	if r.Outcome == history.Acked || r.Outcome == history.NoLease || r.Due >= c.end {
		return
	}
	text := r.Text
	if _, known := c.report.Errors[text]; !known && len(c.report.Errors) >= maxErrorKinds {
		text = "other errors"
	}
	c.report.Errors[text]++
}

func (c *Collector) addWait(kind int, due, got time.Duration) {
	wait := got - due
	c.recent.add(kind, wait)
	if !c.isMeasured(due) {
		return
	}
	c.minutes[(due-c.measured)/time.Minute].waits[kind].add(wait)
	if kind == appendWait {
		c.series.addWait(due, wait)
	}
	if c.isCalm(due, due) {
		if c.collections.excuse(due, got != history.Never) {
			if kind == appendWait {
				c.report.AppendsInCollections++
			}
			return
		}
		c.calm[kind].add(wait)
		if kind == appendWait {
			c.addCalmBeforeBursts(due, wait)
		}
		return
	}
	for _, e := range c.events {
		if e.covers(due) {
			if kind == appendWait && inMicros(wait) > e.waits[kind].longest {
				e.longestDue = due
			}
			e.waits[kind].add(wait)
		}
		if kind == appendWait && due >= e.began+settling && e.inForce(due) {
			e.settled.add(wait)
		}
	}
}

func (c *Collector) addCalmBeforeBursts(due, wait time.Duration) {
	for _, e := range c.events {
		if due < e.began && e.Do == workload.Burst {
			e.calmBefore.add(wait)
		}
	}
}

func (c *Collector) onUsage(r *history.Record) {
	if len(r.Members) < history.UsedFields {
		return
	}
	c.recent.addUsage(r)
	switch r.Role {
	case history.Servers:
		c.servers.add(r, c.measured, c.end)
		for i := range c.minutes {
			from := c.measured + time.Duration(i)*time.Minute
			c.minutes[i].servers.add(r, from, min(from+time.Minute, c.end))
		}
	case history.Auditor:
		c.checker.add(r, c.measured, c.end)
	default:
		c.clients.add(r, c.measured, c.end)
	}
}

// Delivery implements check.Timings.
func (c *Collector) Delivery(kind history.Kind, due, got time.Duration) {
	if kind == history.Event {
		c.addWait(deliveryWait, due, got)
	} else {
		c.addWait(registryDeliveryWait, due, got)
	}
	if got == history.Never {
		c.report.Undelivered++
	} else if c.isMeasured(due) {
		c.report.Deliveries++
	}
}

// CaughtUp implements check.Timings.
func (c *Collector) CaughtUp(returned, current time.Duration) {
	for _, e := range c.events {
		if e.isCut() && min(e.ended, c.end) == returned {
			e.caughtUp = max(e.caughtUp, current-returned)
		}
	}
}

// Expiry implements check.Timings.
func (c *Collector) Expiry(lastRenewal, ttl, reported time.Duration) {
	deadline := lastRenewal + ttl
	if !c.isMeasured(deadline) {
		return
	}
	c.report.ExpiryLateMaxAll = max(c.report.ExpiryLateMaxAll, milliseconds(reported-deadline))
	// An event doesn't excuse a lease that was already overdue when it began.
	c.report.ExpiryLateMax = max(c.report.ExpiryLateMax, milliseconds(min(reported, c.calmUntil(lastRenewal))-deadline))
}

// Offered implements check.Timings.
func (c *Collector) Offered(deadline, late time.Duration, asHeard bool) {
	longest := &c.report.DeadOfferedMax
	if asHeard {
		longest = &c.report.DeadOfferedAsHeardMax
	}
	if c.isMeasured(deadline) {
		*longest = max(*longest, milliseconds(late))
	}
}

// EpochChanges implements check.Timings.
func (c *Collector) EpochChanges(n int, after, before time.Duration) {
	if !c.isMeasured(before) {
		return
	}
	second, _ := c.series.at(before)
	second.epochChanges += n
	if c.isCalm(min(after, before), before) {
		c.report.CalmEpochChanges += n
		if before >= c.measured+time.Minute {
			c.report.LateCalmEpochChanges += n
		}
	}
	for _, e := range c.events {
		if e.covers(before) {
			e.epochChanges += n
		}
		if e.inForce(before) {
			e.epochChangesInForce += n
		}
	}
}

// Report returns the figures, with what the checker found.
func (c *Collector) Report(found check.Result) *Report {
	r := c.report
	r.Errors = maps.Clone(r.Errors)
	r.Violations, r.ByClause, r.Findings = found.Violations, found.Counts, found.Examples
	r.Checked, r.TooOld = found.Checked, found.TooOld
	r.LiveLeasesLost, r.LateHolders, r.LeaseWarnings = found.Counts[check.LeaseLost], found.LateHolders, found.LeaseWarnings
	r.Marks, r.LiveMarks, r.Revivals = found.Marks, found.LiveMarks, found.Revivals
	r.Resyncs, r.NeedlessResyncs = found.Resyncs, found.Counts[check.NeedlessResync]

	r.Parts = c.calmParts.p99s()
	r.P99s, r.LagP99 = c.calm.p99s(), c.lag.percentileMs(99)
	r.AppendP50, r.AppendP999 = c.calm[appendWait].percentileMs(50), c.calm[appendWait].percentileMs(99.9)

	duration := c.end - c.measured
	cores := func(cpu, over time.Duration) float64 { return ratio(cpu.Seconds(), over.Seconds()) }
	r.ServerCores, r.ServerRSS = cores(c.servers.cpu, duration), megabytes(c.servers.peakRSS)
	r.ClientCores, r.CheckerCores = cores(c.clients.cpu+c.checker.cpu, duration), cores(c.checker.cpu, duration)
	r.Machines = c.machines.report(float64(r.AppendsDue) / duration.Seconds())
	r.DiskPerByte = ratio(float64(c.servers.written), float64(copies*c.payload))

	writers, addrs := c.writers()
	r.Nodes, r.Seconds, r.BusiestAgainstMean = addrs, c.series.report(writers), c.busiestAgainstMean()
	for _, writer := range writers {
		r.CalmAppendsByWriter = append(r.CalmAppendsByWriter, c.calmByWriter[writer])
	}

	r.Stages, r.Work = c.samples.report(writers), c.reportWork()

	r.Events = []Event{}
	moves := c.terms.moves()
	for _, e := range c.events {
		r.Events = append(r.Events, c.reportEvent(e, &r, moves))
	}
	r.addLogged(c.logged, c.measured, c.end)
	for i := range c.minutes {
		m := &c.minutes[i]
		r.LongestAppendWait = max(r.LongestAppendWait, m.waits[appendWait].longestMs())
		r.LongestStepWait = max(r.LongestStepWait, m.waits[firstStepWait].longestMs(), m.waits[stepWait].longestMs())
		r.LongestDeliveryWait = max(r.LongestDeliveryWait, m.waits.longestDeliveryMs())
		r.Minutes = append(r.Minutes, Minute{
			ServerCores: cores(m.servers.cpu, min(time.Minute, duration-time.Duration(i)*time.Minute)),
			ServerRSS:   megabytes(m.servers.peakRSS), Disk: megabytes(m.servers.disk), P99s: m.waits.p99s(),
		})
	}
	return &r
}
