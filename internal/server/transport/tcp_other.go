//go:build !linux

package transport

import "time"

// Elsewhere a stalled link is noticed only by TCP's own limits.

func limitUnacknowledged(int, time.Duration) {}
