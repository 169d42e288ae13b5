//go:build !linux

package socketio

// Resending is false where the system doesn't tell.
func (c *Conn) Resending() bool { return false }
