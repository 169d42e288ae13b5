//go:build !linux

package socketio

// SendState reports nothing where the system doesn't tell.
func SendState(uintptr) (inFlight, resending bool) { return false, false }

// Packets reports nothing where the system doesn't tell.
func Packets(uintptr) (sent, resent uint32) { return 0, 0 }
