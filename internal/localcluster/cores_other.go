//go:build !linux

package localcluster

import (
	"errors"
	"os/exec"
)

var errNoPinning = errors.New("holding a process to some cores needs Linux")

func allowedCores() ([]CPUSet, error) { return nil, errNoPinning }

func startOn(CPUSet, *exec.Cmd) error { return errNoPinning }

// Confine always fails, because it needs Linux.
func Confine(CPUSet) (release func() error, err error) { return nil, errNoPinning }
