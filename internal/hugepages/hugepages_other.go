//go:build !linux

package hugepages

// Request does nothing on this system.
func Request(int) {}
