//go:build !linux

package server

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// birthStamp returns what a file keeps until it is touched, and a copy of it seldom has.
func birthStamp(path string) (string, error) {
	var s unix.Stat_t
	err := unix.Stat(path, &s)
	return fmt.Sprintf("%x.%x", s.Ino, s.Ctim.Nano()), err
}

// birthTime returns zero, for a time that is not known.
func birthTime(string) time.Time { return time.Time{} }
