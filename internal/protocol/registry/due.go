package registry

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/access"
)

// dueFlips orders the flips that a sweep has found due, for when there are more than the node's pace allows.
// Tenants take turns, so that one whose leases keep lapsing delays no other's. Within a tenant the oldest
// goes first, so that each waits for at most those that were due before it.
type dueFlips struct {
	queues []flipQueue
	// index finds a tenant's queue while the sweep adds to them. The first pop ends that.
	index map[access.Tenant]int
	turn  int
	// together has the counts of silentWith.
	together map[*service]outage
}

type dueFlip struct {
	incarnation uint64
	since       time.Duration
}

func (a dueFlip) compare(b dueFlip) int {
	return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.incarnation, b.incarnation))
}

func (d *dueFlips) add(t *lease) {
	due := dueFlip{t.Incarnation, t.lapse.deadline}
	if t.Unheard {
		due.since = math.MinInt64 // Its holder is waiting. Each revival takes a mark first, so they can't crowd marks out.
	} else if t.Lock {
		due.since -= t.TTL // A successor may be waiting, so it gets a head start.
	}
	if d.index == nil {
		d.index = map[access.Tenant]int{}
	}
	i, ok := d.index[t.tenant]
	if !ok {
		i, d.index[t.tenant], d.queues = len(d.queues), len(d.queues), append(d.queues, nil)
	}
	d.queues[i] = append(d.queues[i], due)
}

func (d *dueFlips) pop() (incarnation uint64, ok bool) {
	if d.index != nil {
		for i := range d.queues {
			heap.Init(&d.queues[i])
		}
		slices.SortFunc(d.queues, func(a, b flipQueue) int { return a[0].compare(b[0]) })
		d.index = nil
	}
	if len(d.queues) == 0 {
		return 0, false
	}
	d.turn %= len(d.queues)
	due := heap.Pop(&d.queues[d.turn]).(dueFlip)
	if len(d.queues[d.turn]) == 0 {
		d.queues = slices.Delete(d.queues, d.turn, d.turn+1)
	} else {
		d.turn++
	}
	return due.incarnation, true
}

// A flipQueue is a heap, since a sweep may find many more than it takes.
type flipQueue []dueFlip

func (q flipQueue) Len() int           { return len(q) }
func (q flipQueue) Less(i, j int) bool { return q[i].compare(q[j]) < 0 }
func (q flipQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *flipQueue) Push(due any)      { *q = append(*q, due.(dueFlip)) }

func (q *flipQueue) Pop() any {
	due := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return due
}
