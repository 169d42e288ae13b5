package prefetch

import (
	"slices"
	"testing"
)

type link struct {
	name string
	next *link
	once Once
	log  *[]string
}

func (l *link) follow(q *Queue, depth uint64) {
	if l.once.First(q) {
		*l.log = append(*l.log, l.name[:depth])
		String(l.name)
		Visit(q, l.next, (*link).follow, depth+1)
	}
}

func TestAQueueFollowsChainsLevelByLevelWithoutAllocating(t *testing.T) {
	var log []string
	shared := &link{name: "ccc", log: &log}
	a := &link{name: "aaa", log: &log, next: &link{name: "aaa", log: &log, next: shared}}
	b := &link{name: "bbb", log: &log, next: &link{name: "bbb", log: &log, next: shared}}
	var q Queue
	allocations := testing.AllocsPerRun(100, func() {
		log = log[:0]
		Visit(&q, a, (*link).follow, 1)
		Visit(&q, b, (*link).follow, 1)
		q.Run()
	})
	if want := []string{"a", "b", "aa", "bb", "ccc"}; !slices.Equal(log, want) || allocations > 0 {
		t.Errorf("visited %v with %v allocations, want %v with none", log, allocations, want)
	}
}
