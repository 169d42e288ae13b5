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
}

// A Taker got some Shards, and had acknowledged the last of the appends that they Held at Done.
type Taker struct {
	Node   int     `json:"node"`
	Shards int     `json:"shards"`
	Held   int     `json:"held_appends"`
	Done   float64 `json:"done_ms"`
}

type stampedStep struct {
	stamp.Stamp
	node uint64
	at   time.Duration
}

// shardTimes has when each of some shards first took a step, counted from the fault.
type shardTimes map[uint32]time.Duration

func (t shardTimes) note(shard uint32, at time.Duration) {
	if known, ok := t[shard]; !ok || at < known {
		t[shard] = at
	}
}

func (f *Failover) addStep(what string, times shardTimes) {
	if len(times) > 0 {
		f.Steps = append(f.Steps, newStep(what, slices.Collect(maps.Values(times))))
	}
}

// reportFailover takes the first move of each shard from a struck node, and returns nil if there is none.
func (c *Collector) reportFailover(e *event, moved map[uint32]move, struck map[uint64]bool) *Failover {
	if len(moved) == 0 {
		return nil
	}
	stamped := func(point stamp.Point) shardTimes {
		times := shardTimes{}
		for _, s := range c.steps {
			if m, ok := moved[uint32(s.Shard)]; ok && s.Point == point && !struck[s.node] && e.struck <= s.at && s.at <= m.at {
				times.note(m.shard, s.at-e.struck)
			}
		}
		return times
	}
	suspected, entered := c.loggedSteps(e, moved, struck)
	maps.Copy(entered, stamped(stamp.EpochEntered))

	// An append was held if it fell due before the new epoch. A quiet shard may have none, and its first may come much later.
	first, done, held := shardTimes{}, shardTimes{}, map[uint32]int{}
	for _, a := range e.acks {
		if m, ok := moved[a.shard]; ok && a.due-e.struck < cmp.Or(entered[a.shard], m.at-e.struck) && a.got >= m.at && !struck[a.writer] {
			first.note(a.shard, a.got-e.struck)
			done[a.shard] = max(done[a.shard], a.got-e.struck)
			held[a.shard]++
		}
	}

	f := &Failover{Shards: len(moved)}
	f.addStep("suspected", suspected)
	f.addStep("seal", stamped(stamp.Sealing))
	f.addStep("tail safe", stamped(stamp.TailSafe))
	f.addStep("close proposed", stamped(stamp.CloseProposed))
	f.addStep("close at leader", stamped(stamp.CloseAtLeader))
	f.addStep("new epoch", entered)
	f.addStep("first held acked", first)
	f.addStep("all held acked", done)

	writers, _ := c.writers()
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

// loggedSteps returns when each shard's new writer first suspected a struck node, and when any node logged the end of its epoch.
func (c *Collector) loggedSteps(e *event, moved map[uint32]move, struck map[uint64]bool) (suspected, ended shardTimes) {
	suspected, ended = shardTimes{}, shardTimes{}
	for _, l := range c.logged {
		since := l.At - e.struck
		if since <= -logPrecision || since >= StepsSpan || l.Node >= len(c.members) {
			continue
		}
		isSuspicion := l.Message == logSuspected && struck[history.NodeID(l.Attributes["peer"])]
		isEnd := l.Message == logEnded && struck[history.NodeID(l.Attributes["writer"])]
		shards := l.shards()
		for shard, m := range moved {
			if isSuspicion && m.to == history.NodeID(c.members[l.Node]) {
				suspected.note(shard, since)
			}
			if isEnd && slices.Contains(shards, strconv.Itoa(int(shard))) {
				ended.note(shard, since)
			}
		}
	}
	return suspected, ended
}
