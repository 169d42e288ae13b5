package storage

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/protocol/disk"
)

const (
	ballastName = "ballast"
	// The reserve is an eighth of the disk, up to maxReserve.
	maxReserve = 1 << 30
	// The ballast begins at firstBallast, and doubles while that is no more than a
	// quarter of the Store's size, so a busy node's holds seconds of its writes. It
	// is never more than half of the reserve.
	firstBallast = 64 << 20
	// fullFor is how long a write that found no space keeps the disk full, even if
	// the file system reports room, as it does under a quota.
	fullFor = 5 * time.Second
)

// space decides what a disk that is filling up may still be used for:
//
//	tight  Temporary homes copy nothing more, which leaves room for the node's own repair.
//	low    Repair waits. New records still have room, a tenth of the Store's size.
//	full   Events are refused, which keeps a reserve for the map and the registry.
//	none   Writes wait for room, the log's first (room.go).
//
// Another program can take the reserve, so more room is held as a ballast file,
// until a write needs it.
type space struct {
	dir    directory
	logger *slog.Logger
	// pause waits a little, and reports whether a write should go on waiting for room.
	pause                  func() bool
	measured               atomic.Pointer[disk.Usage]
	tight, low, full, none atomic.Bool
	lowRoom, lowUsed       atomic.Uint64

	mu sync.Mutex
	// ballast is the size of the ballast file, if this Store has made one.
	ballast uint64
	ranOut  time.Time
	// warnedAt is when a write that waits for room was last logged.
	warnedAt time.Time
}

func newSpace(dir directory, logger *slog.Logger, pause func() bool) *space {
	s := &space{dir: dir, logger: logger, pause: pause}
	s.measured.Store(new(disk.Usage))
	return s
}

func (s *space) isFull() bool { return s.full.Load() }

func (s *space) isTight() bool { return s.full.Load() || s.low.Load() || s.tight.Load() }

func (s *space) usage() disk.Usage {
	u := *s.measured.Load()
	u.Full = s.full.Load()
	u.RanOut = s.none.Load()
	u.Low, u.LowRoom, u.LowUsed = u.Full || s.low.Load(), s.lowRoom.Load(), s.lowUsed.Load()
	u.Tight = u.Low || s.tight.Load()
	return u
}

// update records what the Store holds, and polls the free space.
func (s *space) update(measured disk.Usage) {
	if s.usage().Low {
		measured.SetAside = s.dir.orphans()
	}
	s.measured.Store(&measured)
	s.poll()
}

func reserveOf(free vfs.DiskUsage) uint64 { return min(free.TotalBytes/8, maxReserve) }

// poll asks the file system for the free space, and acts on it.
func (s *space) poll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.ranOut) < fullFor {
		return
	}
	s.none.Store(false)
	free, err := s.dir.fs.GetDiskUsage(s.dir.path)
	if err != nil {
		s.setFull(false) // Only a failed write can tell.
		return
	}
	size, reserve := s.measured.Load().Bytes, reserveOf(free)
	// The margin keeps a disk at an edge from crossing it back and forth.
	margin := reserve / 4

	ballast := uint64(firstBallast)
	for 2*ballast <= size/4 {
		ballast *= 2
	}
	ballast = max(min(ballast, reserve/2), s.ballast)
	switch {
	case free.AvailBytes < min(firstBallast, reserve/2)/4:
		// Some file systems report a lack of space only to a sync, which is fatal.
		s.dropBallast()
		s.setFull(true)
	case free.AvailBytes < reserve:
		s.setFull(true)
	case free.AvailBytes+s.ballast >= reserve+margin+ballast:
		s.makeBallast(ballast)
		s.setFull(false)
	}

	low := reserve + max(reserve/2, size/10)
	s.lowRoom.Store(low - reserve)
	s.lowUsed.Store(low - min(low, free.AvailBytes))
	s.tight.Store(free.AvailBytes < low+low/2)
	if free.AvailBytes < low {
		s.low.Store(true)
	} else if free.AvailBytes >= low+margin {
		s.low.Store(false)
	}
}

func (s *space) setFull(full bool) {
	if s.full.Swap(full) == full {
		return
	}
	if full {
		s.logger.Warn("the disk is nearly full; its shards move to nodes that have room, or refuse events if too few have", "dir", s.dir.path)
	} else {
		s.logger.Info("the disk has room again", "dir", s.dir.path)
	}
}

// makeBallast allocates blocks without writing them. The Store works without
// them, so a failure is only logged.
func (s *space) makeBallast(size uint64) {
	if s.ballast == size {
		return
	}
	f, err := s.dir.fs.Create(s.dir.join(ballastName), vfs.WriteCategoryUnspecified)
	if isNoDescriptor(err) {
		return // The next poll tries again.
	}
	s.ballast = size
	if err == nil {
		err = errors.Join(f.Preallocate(0, int64(size)), f.Close())
	}
	if err != nil {
		s.logger.Warn("cannot make the ballast file", "error", err)
	}
}

func (s *space) dropBallast() {
	s.ballast = 0
	if err := s.dir.remove(ballastName); err != nil {
		s.logger.Warn("cannot remove the ballast file", "error", err)
	}
}

// runOut records that a write found no room, and gives up the ballast for it.
func (s *space) runOut() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.none.Store(true)
	s.ranOut = time.Now()
	s.dropBallast()
	s.setFull(true)
}
