// Package hotpath measures what an append costs in a node's own code, stage by stage:
//
//	TMPDIR=/dev/shm go test ./lab/hotpath -run - -bench . -benchtime 1000000x
//
// Three real nodes take turns on one thread, with real codecs and storage, a virtual clock and
// no sockets. So the batches are the same in every run, and the kernel's share is left out.
// Memory stays in the cache here more than in a real node (journal/prefetching.md). Package floor is the yardstick for the whole cost.
package hotpath
