package storage

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

const (
	ballastName = "ballast"
	// The reserve is an eighth of the disk and the ballast half of that, up to
	// these sizes.
	maxReserve = 1 << 30
	maxBallast = 64 << 20
	// fullFor is how long a write that found no space keeps the disk full, even if
	// the file system reports room, as it does under a quota.
	fullFor = 5 * time.Second
)

// space decides when the disk is full. Events are refused from then on, which
// keeps a reserve for the map and the registry. Another program can take that
// reserve, so part of it is held as a ballast file, until a write needs it.
type space struct {
	dir      directory
	logger   *slog.Logger
	maxBytes uint64
	measured atomic.Pointer[disk.Usage]
	full     atomic.Bool

	mu         sync.Mutex
	hasBallast bool
	ranOut     time.Time
}

func newSpace(dir directory, logger *slog.Logger, maxBytes uint64) *space {
	return &space{dir: dir, logger: logger, maxBytes: maxBytes}
}

func (s *space) usage() disk.Usage {
	u := *s.measured.Load()
	u.Full = s.full.Load()
	return u
}

// update records the Store's size, and polls the free space.
func (s *space) update(size uint64, excess map[record.ShardID]record.Offset) {
	s.measured.Store(&disk.Usage{Bytes: size, Excess: excess})
	free, err := s.dir.fs.GetDiskUsage(s.dir.path)
	reserve := min(free.TotalBytes/8, maxReserve)
	ballast := min(reserve/2, maxBallast)

	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case time.Since(s.ranOut) < fullFor:
	case err != nil:
		s.setFull(false) // Only a failed write can tell.
	case free.AvailBytes < ballast/4:
		// Some file systems report a lack of space only to a sync, which is fatal.
		s.dropBallast()
		s.setFull(true)
	case free.AvailBytes < reserve:
		s.setFull(true)
	case free.AvailBytes >= reserve+reserve/4+ballast:
		// The margin keeps a disk at the edge from taking and refusing by turns.
		s.makeBallast(int64(ballast))
		s.setFull(false)
	}
}

func (s *space) setFull(full bool) {
	if s.full.Swap(full) == full {
		return
	}
	if full {
		s.logger.Warn("the disk is nearly full; refusing events", "dir", s.dir.path)
	} else {
		s.logger.Info("the disk has room again", "dir", s.dir.path)
	}
}

// makeBallast allocates blocks without writing them. The Store works without
// them, so a failure is only logged.
func (s *space) makeBallast(size int64) {
	if s.hasBallast {
		return
	}
	s.hasBallast = true
	f, err := s.dir.fs.Create(s.dir.join(ballastName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(f.Preallocate(0, size), f.Close())
	}
	if err != nil {
		s.logger.Warn("cannot make the ballast file", "error", err)
	}
}

func (s *space) dropBallast() {
	s.hasBallast = false
	if err := s.dir.remove(ballastName); err != nil {
		s.logger.Warn("cannot remove the ballast file", "error", err)
	}
}

// madeRoom reports whether err is a lack of space. If so, it has dropped the
// ballast, and the call is worth making once more.
func (s *space) madeRoom(err error) bool {
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ranOut = time.Now()
	s.dropBallast()
	s.setFull(true)
	return true
}

// ballastFS gives a create or write that finds no space a second chance. That is
// safe, because the kernel has said just what it didn't take. A sync gets none.
type ballastFS struct {
	vfs.FS
	space *space
}

func (fs ballastFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if fs.space.madeRoom(err) {
		f, err = fs.FS.Create(name, category)
	}
	if err != nil {
		return nil, err
	}
	return ballastFile{f, fs.space}, nil
}

func (fs ballastFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.ReuseForWrite(old, name, category)
	if err != nil {
		return nil, err
	}
	return ballastFile{f, fs.space}, nil
}

type ballastFile struct {
	vfs.File
	space *space
}

func (f ballastFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	if f.space.madeRoom(err) {
		more, err := f.File.Write(p[n:])
		return n + more, err
	}
	return n, err
}
