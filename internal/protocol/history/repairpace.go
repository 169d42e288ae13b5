package history

import (
	"cmp"
	"math"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// The budget for bulk flows keeps repair from delaying appends. This file has repair's own limits: how
// much it has in flight, the operator's rate, and the rate of pages, whose cost that budget can't see.

const (
	// mostPages bounds the shards that wait for a page, or for the disk to take one.
	mostPages = 16
	// mostPacks and mostPackBytes bound the packs that are being copied, and so the memory that those take.
	mostPacks, mostPackBytes = 4 * mostPages, 64 << 20
	// These bound the fetches in flight to one peer.
	firstWindow, widestWindow = 2, 32
	// defaultPageRate bounds the bytes a second that go by pages, whose records take time in the turns of both nodes.
	defaultPageRate = 256 << 20
	// On a busy cluster pages go at busyPageRate, or at the operator's rate over busySlowdown.
	busyPageRate, busySlowdown = 8 << 20, 8
)

// A window bounds repair's fetches from one peer. It grows until answers queue, since
// a failover's fetches share that lane, and would wait behind them.
type window struct {
	open, size int
	// quickest is the shortest time that an answer has taken.
	quickest time.Duration
}

func (h *History) windowTo(node shardmap.NodeID) *window {
	if h.repair.windows[node] == nil {
		h.repair.windows[node] = &window{size: firstWindow, quickest: timing.Forever}
	}
	return h.repair.windows[node]
}

func (w *window) hasRoom() bool { return w.open < w.size }

// send counts a fetch until answered is called.
func (w *window) send(now func() time.Duration) (answered func()) {
	w.open++
	sentAt, filled := now(), !w.hasRoom()
	return func() {
		took := now() - sentAt
		w.open--
		w.quickest = min(w.quickest, took)
		if took > 2*w.quickest+timing.RepairQueue {
			w.size = max(w.size-1, 1)
		} else if filled {
			w.size = min(w.size+1, widestWindow)
		}
	}
}

// mayTakePage reports whether the shard on top of the plan may take its next step.
func (h *History) mayTakePage() bool {
	r := &h.repair
	// Half a plan could lack the shard whose turn it is.
	if len(r.plan) == 0 || r.nextShard != 0 {
		return false
	}
	next, pages := r.plan[0], h.pagesAtOnce()
	if next.isDated() {
		pages = min(pages, h.pagesAtRate())
	}
	_, full := h.packsInMemory()
	return r.pages < pages && len(r.packs) < h.pagesAtOnce()*mostPacks/mostPages && !full && h.windowTo(next.nextSource()).hasRoom()
}

// pagesAtOnce is low on a small or full disk: pages take room that was free when they were asked for, and arrive out of order.
func (h *History) pagesAtOnce() int {
	const limitPerPage = 256 * PageBytes
	switch usage := h.Disk.Usage(); {
	case usage.Tight || usage.NearLimit:
		return 1
	case usage.Limit != 0:
		return int(min(max(usage.Limit/limitPerPage, 1), mostPages))
	}
	return mostPages
}

// pagesAtRate bounds those that are sure to bring records. They are paid for only when they arrive.
func (h *History) pagesAtRate() int {
	if h.detector.View().OutOfCPU() {
		return 1
	}
	return max(int(float64(h.pageRate())*timing.RepairSpan.Seconds())/PageBytes, 1)
}

// pageRate returns the bytes a second that may go by pages. On a busy cluster they would take the CPU that appends
// need. But unless the operator says so they go no slower than the node follows new records, or they might never catch up.
func (h *History) pageRate() int {
	switch {
	case !h.detector.View().Busy():
		return cmp.Or(h.RepairBytesPerSecond, defaultPageRate)
	case h.RepairBytesPerSecond != 0:
		return max(h.RepairBytesPerSecond/busySlowdown, 1)
	}
	return max(busyPageRate, h.Bulk.Followed())
}

// packRate is the same for packs, which cost a turn next to nothing.
func (h *History) packRate() int { return cmp.Or(h.RepairBytesPerSecond, math.MaxInt) }

// pay puts off the next fetch for as long as so many bytes take at a rate. Fewer than none are a refund.
func (h *History) pay(bytes, rate int) {
	h.repair.readyAt += time.Duration(bytes) * time.Second / time.Duration(rate)
}
