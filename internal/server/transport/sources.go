package transport

import (
	"hash/maphash"
	"math/bits"
	"net"
	"net/netip"
	"sync"
	"time"
)

// sources counts the recent handshakes of each address, in fixed memory. A handshake shows no
// token, so the address is all that tells a flood from the callers that it would keep waiting.
type sources struct {
	mu sync.Mutex
	// counts are halved every second.
	counts   [4096]uint32
	halvedAt time.Time
}

var sourceSeed = maphash.MakeSeed()

// heats is how many classes of address there are. Each has made four times the handshakes of the one before.
const heats = 4

// note counts a handshake, and returns its address's class: 0 for up to about eight a second.
func (s *sources) note(from net.Addr) rank {
	var source netip.Prefix
	if tcp, ok := from.(*net.TCPAddr); ok {
		addr := tcp.AddrPort().Addr().Unmap()
		source, _ = addr.Prefix(min(addr.BitLen(), 64)) // One machine may have a whole /64.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if seconds := time.Since(s.halvedAt) / time.Second; seconds > 0 {
		for i := range s.counts {
			s.counts[i] >>= seconds
		}
		s.halvedAt = time.Now()
	}
	count := &s.counts[maphash.Comparable(sourceSeed, source)%uint64(len(s.counts))]
	*count++
	return rank(min((bits.Len32(*count/16)+1)/2, heats-1))
}
