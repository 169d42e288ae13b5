//go:build !linux

package netloop

import (
	"errors"
	"time"
)

// Sleep waits for d.
func Sleep(d time.Duration) { time.Sleep(d) }

type readiness struct{}

func newReadiness() (*readiness, error) {
	return nil, errors.New("thin clients and the floor need Linux")
}

func (*readiness) add(int) error          { return errors.ErrUnsupported }
func (*readiness) remove(int)             {}
func (*readiness) ready(func(int32) bool) {}
func (*readiness) close()                 {}
