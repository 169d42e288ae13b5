package report

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/tideline/internal/protocol/stamp"
	"github.com/harborline/tideline/lab/bench/history"
)

// This file follows each shard that a fault has moved, from the suspicion to its last held append.

// A Failover is of the shards that left a struck node within StepsSpan.
type Failover struct {
	Shards int `json:"shards"`
	// Steps has one time for each shard that is known to have taken the step.
	Steps []Step `json:"steps"`
	// Takers are the nodes that took the shards over, and the one that finished last is first.
	Takers []Taker `json:"takers"`
	// Threads are those of all the takers, from the fault until 90% of the shards had acknowledged their held appends.
	Threads

	takerOf map[uint32]int
}

// A Taker got some Shards, and had acknowledged the last of the appends that they Held at Done.
type Taker struct {
	Node   int     `json:"node"`
	Shards int     `json:"shards"`
	Held   int     `json:"held_appends"`
	Done   float64 `json:"done_ms"`
}

const (
	suspectedStep = "suspected"
	enteredStep   = "new epoch"
	firstAckStep  = "first ack"
	heldAckedStep = "held appends acked"
)

// failoverSteps has their names in order, and the points of those that are stamped.
var failoverSteps = []struct {
	name  string
	point stamp.Point
}{
	{name: suspectedStep}, {"seal", stamp.Sealing}, {"tail safe", stamp.TailSafe}, {"close proposed", stamp.CloseProposed},
	{enteredStep, stamp.EpochEntered}, {name: firstAckStep}, {name: heldAckedStep},
}

type stampedStep struct {
	stamp.Stamp
	node uint64
	at   time.Duration
}

// addStep adds a step that each of some shards took at a time, unless there are none or the step is known already.
func (f *Failover) addStep(what string, byShard map[uint32]time.Duration) {
	if len(byShard) == 0 || slices.ContainsFunc(f.Steps, func(s Step) bool { return s.What == what }) {
		return
	}
	rank := map[string]int{}
	for i, step := range failoverSteps {
		rank[step.name] = i
	}
	f.Steps = append(f.Steps, newStep(what, slices.Collect(maps.Values(byShard))))
	slices.SortFunc(f.Steps, func(a, b Step) int { return cmp.Compare(rank[a.What], rank[b.What]) })
}

// reportFailover takes the first move of each shard from a struck node, and returns nil if there is none.
func (c *Collector) reportFailover(e *event, moved map[uint32]move, struck map[uint64]bool) *Failover {
	if len(moved) == 0 {
		return nil
	}
	writers, _ := c.writers()
	f := &Failover{Shards: len(moved), takerOf: map[uint32]int{}}
	served, held := map[uint32]time.Duration{}, map[uint32]int{}
	for shard, m := range moved {
		served[shard] = m.at - e.struck
		f.takerOf[shard] = slices.Index(writers, m.to)
	}
	f.addStep(firstAckStep, served)

	done := map[uint32]time.Duration{}
	for _, a := range e.acks {
		if m, ok := moved[a.shard]; ok && a.due < m.at && a.got >= m.at && !struck[a.writer] {
			done[a.shard] = max(done[a.shard], a.got-e.struck)
			held[a.shard]++
		}
	}
	f.addStep(heldAckedStep, done)

	for _, step := range failoverSteps {
		first := map[uint32]time.Duration{}
		for _, s := range c.steps {
			shard := uint32(s.Shard)
			if m, ok := moved[shard]; ok && s.Point == step.point && !struck[s.node] && e.struck <= s.at && s.at <= m.at {
				first[shard] = min(cmp.Or(first[shard], history.Never), s.at-e.struck)
			}
		}
		f.addStep(step.name, first)
	}

	var takers []uint64
	for node, id := range writers {
		t := Taker{Node: node}
		for shard, m := range moved {
			if m.to == id {
				t.Shards++
				t.Held += held[shard]
				t.Done = max(t.Done, milliseconds(done[shard]))
			}
		}
		if t.Shards > 0 {
			f.Takers, takers = append(f.Takers, t), append(takers, id)
		}
	}
	slices.SortStableFunc(f.Takers, func(a, b Taker) int { return cmp.Compare(b.Done, a.Done) })
	if times := slices.Sorted(maps.Values(done)); len(times) > 0 {
		f.Threads = c.threads(takers, e.struck, e.struck+nineTenths(times))
	}
	return f
}

// addLoggedFailover adds when each shard's new writer first suspected a struck node. For nodes
// that have no stamps, it also takes the new epoch from when they logged the end of the last.
func (r *Report) addLoggedFailover(e *Event, lines []Logged) {
	suspected, ended := map[uint32]time.Duration{}, map[uint32]time.Duration{}
	for _, l := range slices.Backward(lines) { // So the first of each is what remains.
		since := l.At - e.StruckAt
		if since <= -logPrecision || since >= StepsSpan || e.struck(l.Node) {
			continue
		}
		isSuspicion := l.Message == logSuspected && e.struck(slices.Index(r.Nodes, l.Attributes["peer"]))
		isEnd := l.Message == logEnded && e.struck(slices.Index(r.Nodes, l.Attributes["writer"]))
		shards := l.shards()
		for shard, taker := range e.Failover.takerOf {
			if isSuspicion && taker == l.Node {
				suspected[shard] = since
			}
			if isEnd && slices.Contains(shards, strconv.Itoa(int(shard))) {
				ended[shard] = since
			}
		}
	}
	e.Failover.addStep(suspectedStep, suspected)
	e.Failover.addStep(enteredStep, ended)
}
