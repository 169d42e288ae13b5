package forkjoin

import (
	"slices"
	"sync"
	"testing"

	"github.com/harborline/tideline/internal/prefetch"
)

func TestEveryItemIsDoneOnceBeforeRunReturns(t *testing.T) {
	p := New(3)
	for items := range 200 {
		done := make([]int, items)
		p.Run(items, items*10, func(item int, q *prefetch.Queue) {
			prefetch.Later(q, &done[item], func(count *int, _ *prefetch.Queue, _ uint64) { *count++ }, 0)
			q.Run()
		})
		if slices.ContainsFunc(done, func(count int) bool { return count != 1 }) {
			t.Fatalf("the items were done %v times", done)
		}
	}
}

func TestALargeBatchRunsOnEveryThreadAtOnce(t *testing.T) {
	const threads = 3
	var all sync.WaitGroup
	var queues [threads]*prefetch.Queue
	all.Add(threads)
	New(threads).Run(threads, threads*recordsPerThread, func(item int, q *prefetch.Queue) {
		queues[item] = q
		all.Done()
		all.Wait()
	})
	if queues[0] == queues[1] || queues[1] == queues[2] || queues[0] == queues[2] {
		t.Error("two threads shared a queue")
	}
}
