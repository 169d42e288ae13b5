package poller

import (
	"net"

	"github.com/harborline/tideline/internal/prefetch"
)

// This file asks for the memory that reads and writes are about to need. It changes nothing. See package prefetch.

const (
	// connsPerPrefetch is few enough that the kernel's work for them doesn't push the last one's memory out of the cache again.
	connsPerPrefetch = 16
	// messagesPerPrefetch is how many of one connection's messages are asked for at a time.
	messagesPerPrefetch = 32
)

// layersOf returns the first few connections on the way from conn to its socket.
func layersOf(conn net.Conn) (layers [4]any) {
	for i := range layers {
		layers[i] = conn
		wrapper, wraps := conn.(interface{ NetConn() net.Conn })
		if _, last := conn.(*Socket); last || !wraps {
			break
		}
		conn = wrapper.NetConn()
	}
	return layers
}

// PrefetchSend asks for the memory that Send and Congested need. The rest is for the connection's thread to keep in its cache.
func (c *Conn) PrefetchSend() { prefetch.ToWrite(c) }

func (t *thread) prefetchReads(ready []event) {
	for _, e := range ready[:min(len(ready), connsPerPrefetch)] {
		prefetch.Visit(&t.prefetches, e.conn, (*Conn).prefetchRead, 0)
	}
	t.prefetches.Run()
}

func (c *Conn) prefetchRead(*prefetch.Queue, uint64) {
	prefetch.Behind(c.handler)
	c.prefetchLayers()
}

func (c *Conn) prefetchLayers() {
	for _, layer := range c.layers {
		prefetch.Behind(layer)
	}
}

func (t *thread) prefetchWrites(writable []*Conn) {
	for _, c := range writable[:min(len(writable), connsPerPrefetch)] {
		c.prefetchLayers()
		t.prefetchMessages(c.outbox)
	}
	t.prefetches.Run()
}

func (t *thread) prefetchMessages(outbox []outgoing) {
	for _, o := range outbox[:min(len(outbox), messagesPerPrefetch)] {
		if m, ok := o.message.(prefetch.Target); ok {
			m.Prefetch(&t.prefetches)
		}
	}
}

// prefetchSorting prepares for putting letters in their outboxes.
func (t *thread) prefetchSorting(mail []letter) {
	var last *Conn
	for _, l := range mail[:min(len(mail), messagesPerPrefetch)] {
		if l.to != last {
			last = l.to
			prefetch.Visit(&t.prefetches, l.to, func(c *Conn, _ *prefetch.Queue, _ uint64) {
				prefetch.Slice(c.held[:min(len(c.held)+1, cap(c.held))])
				prefetch.Slice(c.outbox[len(c.outbox):min(len(c.outbox)+1, cap(c.outbox))])
			}, 0)
		}
	}
	t.prefetches.Run()
}
