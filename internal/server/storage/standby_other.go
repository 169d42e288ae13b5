//go:build !linux

package storage

// A standby does nothing here: the goroutine waits through Go's scheduler.
type standby struct{}

func (standby) await(signal)    {}
func (standby) notify(s signal) { s.notify() }
