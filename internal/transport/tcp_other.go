//go:build !linux

package transport

import (
	"net"
	"time"
)

// Elsewhere a stalled link is noticed only by its write timeout.

func limitUnacknowledged(net.Conn, time.Duration) {}

func sendState(net.Conn) (inFlight, backingOff bool) { return false, false }
