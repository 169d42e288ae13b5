package socketio

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// errDrained is temporary, so a tls.Conn keeps its unfinished record and can be read again.
var errDrained error = syscall.EAGAIN

// A socket lies beneath a Conn and its TLS. After the handshake its Read and Write
// never wait: readAll and flush do the waiting, with no lock of the tls.Conn held.
type socket struct {
	net.Conn
	raw         syscall.RawConn // nil unless Conn is TCP
	handshaking bool
	arrived     []byte // what Read has left to give
	delaysAcks  atomic.Bool

	mu     sync.Mutex // TLS also writes while it reads: alerts, and answers to new keys.
	unsent []byte     // what the socket had no room for, until flush has written it
	err    error

	// These are Write's, kept here so that it allocates nothing.
	try     func(fd uintptr)
	trying  []byte
	written int
}

func (s *socket) init(conn net.Conn) {
	s.Conn = conn
	if tcp, ok := conn.(*net.TCPConn); ok && supported {
		s.raw, _ = tcp.SyscallConn() // It fails only for a nil connection.
	}
	s.try = func(fd uintptr) { s.written, _ = Write(fd, s.trying) } // flush meets the error again.
}

// Read implements net.Conn.
func (s *socket) Read(p []byte) (int, error) {
	if s.handshaking {
		return s.Conn.Read(p)
	}
	if len(s.arrived) == 0 {
		s.arrived = nil // Don't pin the shared buffer.
		return 0, errDrained
	}
	n := copy(p, s.arrived)
	s.arrived = s.arrived[n:]
	return n, nil
}

// Write implements net.Conn.
func (s *socket) Write(p []byte) (int, error) {
	if s.handshaking {
		return s.Conn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.written = 0; s.raw != nil && len(s.unsent) == 0 {
		s.trying = p
		_ = s.raw.Control(s.try)
		s.trying = nil
	}
	s.unsent = append(s.unsent, p[s.written:]...)
	return len(p), nil
}

func (s *socket) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = err
}

func (s *socket) isFlushed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unsent) == 0 && s.err == nil
}

// flush leaves bytes in unsent while it writes them, so that Write can't overtake them.
func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.err == nil && len(s.unsent) > 0 {
		unsent := s.unsent
		s.mu.Unlock()
		n, err := s.Conn.Write(unsent)
		s.mu.Lock()
		if s.unsent, s.err = s.unsent[n:], err; len(s.unsent) == 0 {
			s.unsent = nil
		}
	}
	return s.err
}

func (s *socket) readAll(take func([]byte) error) (err error) {
	if s.raw == nil {
		return s.readBuffered(take)
	}
	closed := s.raw.Read(func(fd uintptr) (done bool) {
		buffer := buffers.Get().(*[bufferBytes]byte)
		defer buffers.Put(buffer)
		if s.delaysAcks.Load() {
			delayAck(fd)
		}
		for n := 0; err == nil; err = take(buffer[:n]) {
			if n, err = Read(fd, buffer[:]); n == 0 {
				break
			}
		}
		return err != nil
	})
	if closed != nil {
		return closed
	}
	return err
}

func (s *socket) readBuffered(take func([]byte) error) error {
	for buffer := make([]byte, 16<<10); ; {
		n, err := s.Conn.Read(buffer)
		if n > 0 {
			if err := take(buffer[:n]); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
	}
}
