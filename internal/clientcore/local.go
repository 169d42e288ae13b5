package clientcore

import "github.com/harborline/tideline/api"

// A LocalDialer begins a session with a node in the same process, without blocking.
type LocalDialer func() LocalConn

// A LocalConn is a connection in memory. Its messages are never encoded, so both
// ends share them, and neither may change one.
type LocalConn interface {
	// Send and Close don't block.
	Send(*api.Request)
	Close()
	// Receive waits for responses, or for the connection's end. It is for one
	// goroutine, which may use the slice until its next call.
	Receive() ([]*api.Response, error)
}
