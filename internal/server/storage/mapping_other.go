//go:build !linux

package storage

// absentPages can't tell, so no file stays mapped.
func absentPages([]byte) (absent []int64, ok bool) { return nil, false }
