package transport

import (
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/protocol/peer"
)

// deafen makes the kernel drop every packet for e, or stop doing so.
func (e *endpoint) deafen(t *testing.T, deaf bool) {
	t.Helper()
	verdict := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	if !deaf {
		verdict.K = 1 << 20
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	sockets := []syscall.Conn{e.listener.(syscall.Conn)}
	for _, conn := range e.accepted {
		sockets = append(sockets, conn)
	}
	for _, socket := range sockets {
		raw, _ := socket.SyscallConn()
		_ = raw.Control(func(fd uintptr) { // It skips sockets that are closed.
			program := &unix.SockFprog{Len: 1, Filter: &verdict}
			if err := unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program); err != nil {
				t.Skipf("no socket filters here: %v", err)
			}
		})
	}
}

// Run with -v to see how long each link took to come back.
func TestALinkReturnsAfterASilentPartition(t *testing.T) {
	for _, ms := range []time.Duration{250, 450, 700, 1000, 1700, 3300} {
		silence := ms * time.Millisecond
		t.Run(silence.String(), func(t *testing.T) {
			t.Parallel()
			a, b := startEndpoint(t, "127.0.0.1:0"), startEndpoint(t, "127.0.0.1:0")
			a.reach(t, b, 1)
			b.deafen(t, true)
			for end := time.Now().Add(silence); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				a.Send(b.addr, peer.Control, numbered(2))
			}
			b.deafen(t, false)
			healed := time.Now()
			a.reach(t, b, 3)
			t.Logf("back after %v", time.Since(healed).Round(time.Millisecond))
			if len(a.disconnected) > 0 {
				t.Error("silence was reported as the end of the peer's process")
			}
		})
	}
}
