package bench

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A virtual machine's host provides a page only when it is first touched, which takes over 2 s a GiB. The page cache
// grows with the log, so that would be paid in every commit. Pages that have just been freed are the first to be used again.

const (
	// logOverhead is about what a record takes beyond its payload. Each of its three copies is written twice, if it is packed.
	logOverhead  = 60
	timesWritten = 3 * 2
	// A run that writes less than leastTouched doesn't wait for this.
	leastTouched = 1 << 30
	// nodeHeap is about what a busy node takes. An idle one takes less than it writes.
	nodeHeap = 1 << 30
)

// touchMemory touches and frees about as much memory as the run will use, but at most half of what is free.
func (r *run) touchMemory() {
	w := r.plan.Workload
	bytes := int(w.Appends.Rate * r.plan.End().Seconds() * float64((w.Appends.Size.Min+w.Appends.Size.Max)/3+logOverhead) * timesWritten)
	if bytes < leastTouched {
		return
	}
	_, ready := heapSizes(r.plan, 1)
	if bytes = min(bytes+ready+min(w.Nodes*nodeHeap, bytes), freeMemory()/2); bytes == 0 {
		return
	}
	began := time.Now()
	memory, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		r.say("no memory was touched ahead of the run: %v", err)
		return
	}
	var threads sync.WaitGroup
	for part := range slices.Chunk(memory, bytes/runtime.GOMAXPROCS(0)+1) {
		threads.Go(func() {
			for i := 0; i < len(part); i += os.Getpagesize() {
				part[i] = 1
			}
		})
	}
	threads.Wait()
	_ = unix.Munmap(memory) // It was just mapped.
	r.say("touched %.1f GiB of memory in %.1f s", float64(bytes)/(1<<30), time.Since(began).Seconds())
}

// freeMemory returns 0 where the system doesn't say. It counts no page cache, and no more than half of a container's limit.
func freeMemory() int {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	info, err := proc.Meminfo()
	if err != nil || info.MemFreeBytes == nil {
		return 0
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		return int(min(*info.MemFreeBytes, limit/2))
	}
	return int(*info.MemFreeBytes)
}
