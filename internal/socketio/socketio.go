// Package socketio reads and writes a non-blocking socket as cheaply as the system
// allows. Most messages are small, so the calls cost more than the bytes.
//
// Read and Write are for the poller, which has taken its descriptors away from Go.
// A Conn is for the client, which leaves the waiting to Go.
package socketio

import (
	"io"
	"syscall"
)

// Read returns 0 and no error if nothing has arrived.
func Read(fd uintptr, p []byte) (int, error) {
	n, err := read(fd, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return max(n, 0), unlessLater(err)
}

// Write writes as much as the socket has room for, which may be nothing.
func Write(fd uintptr, p []byte) (int, error) {
	n, err := write(fd, p)
	return max(n, 0), unlessLater(err)
}

func unlessLater(err error) error {
	if err == syscall.EAGAIN || err == syscall.EINTR {
		return nil
	}
	return err
}
