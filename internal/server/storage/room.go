package storage

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A create or write that finds no room can safely be made again, because the kernel
// has said just what it didn't take. So the Store gives up its ballast and, if that
// is not enough, waits. To its peers the node then looks stuck, and its work moves
// away, but it still answers reads and runs retention, which may be what frees the
// room. A failed sync of the log or the Raft log gets no second chance.

const (
	// maxLastRoom is the most free space that records leave alone. Retention needs it
	// for the Raft log and the checkpoints, without which no horizon can move.
	maxLastRoom = 4 << 20
	// noRoomLogEvery paces the error that a waiting write logs.
	noRoomLogEvery = 10 * time.Second
)

// errGaveUp marks a call that would have waited for room or a descriptor, had the node been running.
var errGaveUp = errors.New("gave up waiting")

// GaveUp reports whether Close's error is only that it ended such a wait.
func GaveUp(err error) bool { return errors.Is(err, errGaveUp) }

func ignoreGaveUp(err error) error {
	if GaveUp(err) {
		return nil
	}
	return err
}

func isNoRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// wait gives the disk a moment to get room, and reports whether to try again.
func (s *space) wait() bool {
	s.mu.Lock()
	if time.Since(s.warnedAt) >= noRoomLogEvery {
		s.warnedAt = time.Now()
		s.logger.Error("the disk has no room left, and writes are waiting: free some space, or restart with a lower --max-bytes", "dir", s.dir.path)
	}
	s.mu.Unlock()
	return s.pause()
}

// untilRoom repeats write for as long as it fails for lack of room.
func (s *space) untilRoom(write func() error) error {
	err := write()
	for isNoRoom(err) {
		if !s.wait() {
			return fmt.Errorf("%w: %w", errGaveUp, err)
		}
		err = write()
	}
	return err
}

// awaitRoomForRecords waits while the disk is down to its last room.
func (s *space) awaitRoomForRecords() error {
	if !s.isFull() {
		return nil
	}
	return s.untilRoom(func() error {
		return s.withBallast(func() error {
			free, err := s.dir.fs.GetDiskUsage(s.dir.path)
			if err == nil && free.AvailBytes < min(maxLastRoom, reserveOf(free)/8) {
				return fmt.Errorf("write to the log: %w", syscall.ENOSPC)
			}
			return nil
		})
	})
}

// withBallast runs write and, if it finds no room, runs it again without the ballast.
func (s *space) withBallast(write func() error) error {
	err := write()
	if isNoRoom(err) {
		s.runOut()
		err = write()
	}
	return err
}

// ballastFS gives up the ballast for a create or write that finds no room.
type ballastFS struct {
	vfs.FS
	space *space
	// patient makes the call wait for room, if the ballast wasn't enough.
	patient bool
}

func (fs ballastFS) retry(write func() error) error {
	if !fs.patient {
		return fs.space.withBallast(write)
	}
	return fs.space.untilRoom(func() error { return fs.space.withBallast(write) })
}

func (fs ballastFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs ballastFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.ReuseForWrite(old, name, category) })
}

func (fs ballastFS) Rename(old, name string) error {
	return fs.retry(func() error { return fs.FS.Rename(old, name) })
}

func (fs ballastFS) MkdirAll(dir string, perm os.FileMode) error {
	return fs.retry(func() error { return fs.FS.MkdirAll(dir, perm) })
}

func (fs ballastFS) open(open func() (vfs.File, error)) (vfs.File, error) {
	var f vfs.File
	err := fs.retry(func() (err error) {
		f, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return &ballastFile{f, fs}, nil
}

type ballastFile struct {
	vfs.File
	fs ballastFS
}

func (f *ballastFile) Write(p []byte) (int, error) {
	written := 0
	err := f.fs.retry(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
}

// WriteAt can find no room even where it overwrites, if the file shares its blocks with a copy.
func (f *ballastFile) WriteAt(p []byte, pos int64) (int, error) {
	written := 0
	err := f.fs.retry(func() error {
		n, err := f.File.WriteAt(p[written:], pos+int64(written))
		written += n
		return err
	})
	return written, err
}
