//go:build !linux

package socketio

// DelayAck does nothing on this system.
func DelayAck(uintptr) {}

// AckNow does nothing on this system.
func AckNow(uintptr) {}
