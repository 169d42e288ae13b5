package server

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// birthStamp returns what a file keeps until it is touched, and no copy of it has. An inode's number alone may be used again.
func birthStamp(path string) (string, error) {
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &s)
	return fmt.Sprintf("%x.%x.%x.%x.%x", s.Ino, s.Btime.Sec, s.Btime.Nsec, s.Ctime.Sec, s.Ctime.Nsec), err
}

// birthTime returns when a file was made, or zero if that is not known.
func birthTime(path string) time.Time {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &s) != nil || s.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}
	}
	return time.Unix(s.Btime.Sec, int64(s.Btime.Nsec))
}
