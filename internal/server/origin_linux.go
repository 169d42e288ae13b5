package server

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birthStamp returns what a file keeps for life, and no copy of it has. An inode's number alone may be used again.
func birthStamp(path string) (string, error) {
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &s)
	return fmt.Sprintf("%x.%x.%x", s.Ino, s.Btime.Sec, s.Btime.Nsec), err
}
