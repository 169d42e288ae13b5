package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
)

// What counts as having recovered from an event.
const (
	// steadySeconds is how long a recovery must hold, so that one lucky second isn't taken for it.
	steadySeconds = 2
	// fairShare is the part of the nodes' mean count of appends that a healed node must write.
	fairShare = 0.8
	// calmFactor is how many times the calm p99 a second's p99 may be.
	calmFactor = 1.5
	// clearedBacklog is how much of the normal traffic may be waiting once a backlog is through.
	clearedBacklog = 100 * time.Millisecond
)

// reportEvent returns an event's figures. The report must already have the calm ones.
func (c *Collector) reportEvent(e *event, r *Report, moves []move) Event {
	event := Event{
		Do: string(e.Do), At: e.At.D().Seconds(), Detail: e.detail, EpochChanges: e.epochChanges,
		LongestAppendWait: e.waits[appendWait].longestMs(), P99s: e.waits.p99s(), Parts: e.parts.p99s(),
		LongestDeliveryWait: e.waits.longestDeliveryMs(), SettledAppendP99: e.settled.percentileMs(99),
	}
	event.SettledAgainstCalm = ratio(event.SettledAppendP99, r.AppendP99)
	if e.isCut() {
		event.CaughtUp = new(milliseconds(e.caughtUp))
	}
	if e.Do == workload.Burst {
		event.Burst = c.reportBurst(e, r.AppendP99)
	}
	for _, node := range e.nodes {
		event.Nodes = append(event.Nodes, c.reportStruck(e, node, moves))
	}
	event.LongestAppendDue, event.StruckAt = milliseconds(max(e.longestDue-c.measured, 0))/1000, e.struck
	c.addSteps(&event, e, moves)
	return event
}

func (c *Collector) reportStruck(e *event, node int, moves []move) Struck {
	struck := Struck{Node: node}
	if node >= len(c.members) {
		return struck
	}
	id := history.NodeID(c.members[node])
	struck.ShardsLost, struck.ShardsGained, struck.ShardReturns = countMoves(moves, id, e.began, e.inForceUntil())
	first := min(c.series.indexOf(e.began), len(c.series.seconds))
	before := c.series.seconds[max(first-steadySeconds, 0):first]
	struck.ShareBefore = shareOf(before, id, c.nodesAt(e.began-1))
	if e.losesNode() || e.ended >= c.end {
		return struck
	}

	until := c.end
	for _, other := range c.events {
		if other.began > e.began && slices.Contains(other.nodes, node) {
			until = min(until, other.began)
		}
	}
	// An event is lifted a moment after its planned end, which is often the start
	// of a second. Beginning with that second saves rounding up by almost a whole one.
	back := c.series.firstStretch(c.series.indexOf(e.ended), until, func(seconds []second) bool {
		return shareOf(seconds, id, c.nodesAt(e.ended)) >= fairShare
	})
	struck.ShareBack, struck.ShareWatched = new(msAfter(e.ended, back)), new(msAfter(e.ended, until))
	return struck
}

// shareOf returns the appends that a node acknowledged, against the mean of so many nodes.
func shareOf(seconds []second, id uint64, nodes int) float64 {
	own, total := 0, 0
	for i := range seconds {
		own, total = own+seconds[i].byWriter[id], total+seconds[i].acked
	}
	return ratio(float64(own*nodes), float64(total))
}

func (c *Collector) reportBurst(e *event, runCalmP99 float64) *Burst {
	// A backlog can outlast the aftermath. Its waits then raise the whole run's calm
	// p99, against which they would pass for calm.
	calmP99 := cmp.Or(e.calmBefore.percentileMs(99), runCalmP99)
	end := min(e.ended, c.end)
	b := &Burst{
		EpochChanges: e.epochChangesInForce, BestSecond: c.series.bestSecond(),
		AckedRate: ratio(float64(e.ackedInForce), max(end-e.began, 0).Seconds()),
		CalmP99:   calmP99, BacklogThrough: NeverMs, CalmBack: NeverMs,
	}
	b.RateAgainstBest = ratio(b.AckedRate, float64(b.BestSecond))

	through := c.series.backlogAtMost(c.workload.Appends.Rate*clearedBacklog.Seconds(), end)
	if through == history.Never {
		return b
	}
	calm := c.series.firstStretch(c.series.indexOf(through), c.end, func(seconds []second) bool {
		return !slices.ContainsFunc(seconds, func(s second) bool { return s.p99Ms() > calmFactor*calmP99 })
	})
	b.BacklogThrough, b.CalmBack = msAfter(end, through), msAfter(through, calm)
	return b
}

// msAfter returns how long after one moment another came: 0 if it was no later,
// and NeverMs if it never came.
func msAfter(from, to time.Duration) float64 { return milliseconds(max(to-from, 0)) }
