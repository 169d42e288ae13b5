//go:build !linux

package socketio

func hungUp(uintptr) bool { return false }
