//go:build !linux

package socketio

// SendState reports nothing where the system doesn't tell.
func SendState(uintptr) (inFlight, resending bool) { return false, false }
