//go:build !linux

package socketio

func delayAck(uintptr) {}
