//go:build !linux

package storage

// resident can't tell, so no file stays mapped.
func resident([]byte) bool { return false }
