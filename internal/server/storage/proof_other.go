//go:build !linux

package storage

import (
	"errors"

	"golang.org/x/sys/unix"
)

var errNotLinux = errors.New("it needs Linux")

func mountOf(*unix.Stat_t) (string, error) { return "", errNotLinux }

func checkInMemory(string) error { return errNotLinux }
