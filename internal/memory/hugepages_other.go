//go:build !linux

package memory

// A reservation does nothing on this system.
type reservation struct{}

func reserve(int) *reservation { return nil }

func (*reservation) touch(uint64) {}
