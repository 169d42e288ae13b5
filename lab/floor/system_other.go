//go:build !linux

package floor

import "os"

// FileLog returns the Log that appends to f, which must stay open.
func FileLog(f *os.File) Log { return f }
