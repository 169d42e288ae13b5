package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/server/poller"
	"github.com/harborline/tideline/lab/bench/history"
)

// This file says what the nodes did with their time.

// Work is what one node did, from the end of warm-up until just before the first event.
type Work struct {
	Node int `json:"node"`
	// These are of all its threads. KernelCores is part of Cores, and mostly goes on sockets and the log.
	Cores        float64 `json:"cores"`
	KernelCores  float64 `json:"kernel_cores"`
	WaitingCores float64 `json:"waiting_for_cpu_cores"`
	// LogSyncing is the share of the time in which its log was being written and synced.
	LogSyncing *float64 `json:"log_syncing,omitempty"`
	MeanSync   *float64 `json:"mean_sync_ms,omitempty"`
	Threads
}

// Threads are the poller's. One is nil if the node gave no stamps, or no such thread was at work.
type Threads struct {
	Protocol *Shares `json:"protocol_thread,omitempty"`
	// Others are the socket threads and the link thread.
	Others *Shares `json:"other_threads,omitempty"`
}

// Shares divide the time of some threads, of which Count were at work on average.
type Shares struct {
	Count float64 `json:"count"`
	// Turns and Sockets are both computing. Sockets is reading, decoding, encoding and sending.
	Turns         float64 `json:"turns"`
	Sockets       float64 `json:"sockets"`
	WaitingForCPU float64 `json:"waiting_for_cpu"`
	// Idle is the rest, and so includes waits for Go's scheduler, its collector and the host.
	Idle float64 `json:"idle"`
}

type spell struct {
	poller.Spell
	node  uint64
	ended time.Duration
}

// AddSpell takes a spell that has ended on the node at addr.
func (c *Collector) AddSpell(addr string, ended time.Duration, s poller.Spell) {
	c.spells = append(c.spells, spell{s, history.NodeID(addr), ended})
}

// threads sums up the spells of some nodes whose middle is between two times.
func (c *Collector) threads(nodes []uint64, from, to time.Duration) Threads {
	var protocol, others poller.Spell
	for _, s := range c.spells {
		if middle := s.ended - s.Length/2; middle < from || middle >= to || !slices.Contains(nodes, s.node) {
			continue
		}
		sum := &others
		if s.Protocol {
			sum = &protocol
		}
		sum.Length += s.Length
		sum.Ran += s.Ran
		sum.InTurns += s.InTurns
		sum.Queued += s.Queued
	}
	shares := func(sum poller.Spell) *Shares {
		if sum.Length == 0 {
			return nil
		}
		share := func(d time.Duration) float64 { return ratio(float64(d), float64(sum.Length)) }
		return &Shares{
			Count: ratio(float64(sum.Length), float64(protocol.Length)), // Each node always has one of those.
			Turns: share(sum.InTurns), Sockets: share(sum.Ran - sum.InTurns),
			WaitingForCPU: share(sum.Queued), Idle: share(max(sum.Length-sum.Ran-sum.Queued, 0)),
		}
	}
	return Threads{shares(protocol), shares(others)}
}

func (c *Collector) reportWork() (all []Work) {
	for _, r := range c.work {
		share := func(field int) float64 { return ratio(float64(r.Members[field]), float64(r.Got-r.Due)) }
		w := Work{
			Node: int(r.Offset), Threads: c.threads([]uint64{history.NodeID(r.Text)}, r.Due, r.Got),
			Cores: share(history.WorkRan), KernelCores: share(history.WorkInKernel), WaitingCores: share(history.WorkQueued),
		}
		if syncs := r.Members[history.WorkSyncs]; syncs > 0 {
			w.LogSyncing = new(share(history.WorkSyncing))
			w.MeanSync = new(milliseconds(time.Duration(r.Members[history.WorkSyncing] / syncs)))
		}
		all = append(all, w)
	}
	slices.SortFunc(all, func(a, b Work) int { return cmp.Compare(a.Node, b.Node) })
	return all
}
