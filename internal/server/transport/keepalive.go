package transport

import (
	"sync"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
)

// keepalives runs peer.Keepalives on a goroutine of its own.
type keepalives struct {
	born   time.Time
	wanted chan struct{}
	mu     sync.Mutex
	peer.Keepalives
}

func (k *keepalives) note(addr string, e *peer.Envelope) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.Note(time.Since(k.born), addr, e) {
		signal(k.wanted)
	}
}

// keepAlive sends keepalives until the node closes. It sleeps while none is promised.
func (p *Peers) keepAlive() {
	k := &p.keepalives
	due := map[string]*peer.Envelope{}
	for {
		k.mu.Lock()
		next := k.Send(time.Since(k.born), func(addr string, e *peer.Envelope) { due[addr] = e })
		k.mu.Unlock()
		for addr, e := range due { // A turn must not wait for these writes.
			p.writeAtOnce(addr, e)
		}
		clear(due)
		if next != 0 {
			time.Sleep(next - time.Since(k.born))
			signal(k.wanted)
		}
		select {
		case <-k.wanted:
		case <-p.closing:
			return
		}
	}
}

// writeAtOnce writes e on the control link to addr, if that is up, without waiting for the protocol thread.
func (p *Peers) writeAtOnce(addr string, e *peer.Envelope) {
	p.mu.Lock()
	l := p.links[linkID{addr, peer.Control}]
	p.mu.Unlock()
	if l == nil {
		return
	}
	l.mu.Lock()
	conn, e := l.conn, l.carried(e)
	l.mu.Unlock()
	if conn != nil && e != nil {
		conn.Interject(e)
	}
}
