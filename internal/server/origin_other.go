//go:build !linux

package server

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birthStamp returns what a file keeps for life, and a copy of it seldom has.
func birthStamp(path string) (string, error) {
	var s unix.Stat_t
	err := unix.Stat(path, &s)
	return fmt.Sprintf("%x", s.Ino), err
}
