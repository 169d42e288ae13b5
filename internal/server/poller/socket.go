package poller

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/pages"
	"github.com/harborline/tideline/internal/socketio"
)

// errLater is temporary, so a tls.Conn on top of a Socket survives it.
var errLater error = syscall.EAGAIN

// A Socket is an ordinary connection until a Poller adopts it, and from then on
// never blocks. Whatever was layered on it in between, such as TLS, goes on working.
type Socket struct {
	net.Conn
	detached bool
	// secured is set if TLS is layered on it.
	secured bool
	fd      int
	// allowance is what may still be read in this round.
	allowance int
	// mayHaveMore is set if the last read filled its buffer.
	mayHaveMore bool
	// unwritten is what the socket had no room for.
	unwritten []byte
	// gathered, if set, takes all writes until gather ends.
	gathered *[]byte
}

// Listener makes Sockets of the connections that it accepts.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Socket{Conn: conn}, nil
}

// NetConn returns the connection underneath, which is closed once the socket has been adopted.
func (s *Socket) NetConn() net.Conn { return s.Conn }

func socketUnder(conn net.Conn) (*Socket, error) {
	for secured := false; ; {
		switch c := conn.(type) {
		case *Socket:
			c.secured = secured
			return c, nil
		case *tls.Conn:
			conn, secured = c.NetConn(), true
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil, fmt.Errorf("a %T can't be polled", conn)
		}
	}
}

// detach takes the descriptor away from Go's own poller, which would otherwise
// wake a thread for every packet. The new one is no lower than least, if any
// of those is free.
func (s *Socket) detach(least int) error {
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var dupErr error
	err = raw.Control(func(fd uintptr) {
		if s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, least); dupErr != nil {
			s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	if err := errors.Join(err, dupErr); err != nil {
		return err
	}
	s.detached = true
	s.Conn.Close() // If someone was quicker, the new descriptor still needs its owner.
	return nil
}

// leastDescriptor puts peers' connections above the others. Linux closes a killed
// process's sockets from the top down, and a peer shouldn't hear of it only after
// thousands of clients have.
func leastDescriptor(o Options) int {
	var files unix.Rlimit
	if o.Class == Ordinary || unix.Getrlimit(unix.RLIMIT_NOFILE, &files) != nil {
		return 0
	}
	return int(min(files.Cur/2, 8000))
}

// Read implements net.Conn.
func (s *Socket) Read(p []byte) (int, error) {
	if !s.detached {
		return s.Conn.Read(p)
	}
	if s.allowance <= 0 {
		return 0, errLater
	}
	n, err := socketio.Read(uintptr(s.fd), p)
	s.mayHaveMore = n == len(p)
	switch {
	case n == 0:
		return 0, cmp.Or(err, errLater)
	case n < len(p):
		s.allowance = 0 // There is no more, and asking would cost a system call.
	default:
		s.allowance -= n
	}
	return n, nil
}

// Write implements net.Conn. Once detached, it keeps what doesn't fit.
func (s *Socket) Write(p []byte) (n int, err error) {
	if !s.detached {
		return s.Conn.Write(p)
	}
	if s.gathered != nil {
		*s.gathered = append(*s.gathered, p...)
		return len(p), nil
	}
	if !s.full() {
		n, err = socketio.Write(uintptr(s.fd), p)
	}
	s.unwritten = append(pages.Grow(s.unwritten, len(p)-n), p[n:]...)
	return len(p), err
}

// TLS writes each record of up to tlsRecordBytes by itself. Batches beyond mostGathered are rare, and not worth the memory.
const (
	tlsRecordBytes = 16 << 10
	mostGathered   = 2 * writeBatchBytes
)

// gather writes p to a stream that is layered on s, in one system call. Each further call would cost
// a packet, and far more time than a copy into the scratch memory does.
func (s *Socket) gather(stream net.Conn, p []byte, scratch *[]byte) error {
	if !s.secured || len(p) <= tlsRecordBytes || len(p) > mostGathered {
		_, err := stream.Write(p)
		return err
	}
	*scratch = (*scratch)[:0]
	s.gathered = scratch
	_, err := stream.Write(p)
	s.gathered = nil
	if err == nil {
		_, err = s.Write(*scratch)
	}
	return err
}

func (s *Socket) full() bool { return len(s.unwritten) > 0 }

func (s *Socket) drain() error {
	if !s.full() {
		return nil
	}
	n, err := socketio.Write(uintptr(s.fd), s.unwritten)
	if s.unwritten = s.unwritten[n:]; !s.full() {
		s.unwritten = nil
	}
	return err
}

// An event says that a connection may have bytes, an error, or room.
type event struct {
	fd       int
	writable bool
	conn     *Conn
}
