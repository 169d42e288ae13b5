package transport

import (
	"net"
	"net/netip"
	"sync"
)

// hosts counts the open connections from each address.
type hosts struct {
	mu   sync.Mutex
	open map[netip.Addr]int
}

// enter counts a connection, and returns nil if its host has limit already. The
// result may be called more than once.
func (h *hosts) enter(conn net.Conn, limit int) (release func()) {
	remote, _ := conn.RemoteAddr().(*net.TCPAddr)
	host := remote.AddrPort().Addr()
	h.mu.Lock()
	defer h.mu.Unlock()
	if limit > 0 && h.open[host] >= limit {
		return nil
	}
	h.open[host]++
	return sync.OnceFunc(func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.open[host]--; h.open[host] == 0 {
			delete(h.open, host)
		}
	})
}
