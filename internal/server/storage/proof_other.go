//go:build !linux

package storage

import (
	"errors"
	"io"

	"golang.org/x/sys/unix"
)

var errNotLinux = errors.New("it needs Linux")

func mountOf(*unix.Stat_t) (string, error) { return "", errNotLinux }

func lockInPlace(d directory) (io.Closer, error) { return d.fs.Lock(d.join(lockName)) }

func checkInMemory(string) error { return errNotLinux }
