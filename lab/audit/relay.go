package main

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A relay stands between the drivers and the nodes, so that it can lose answers. A node that fails seldom
// does so just between storing a write and answering, which is when a careless retry stores a second copy.
type relay struct {
	conns     sync.Map
	listeners []net.Listener
}

// listen returns an address that leads to a node. It has the node's host, which is what the certificate names.
func (r *relay) listen(node string) (string, error) {
	host, _, _ := net.SplitHostPort(node)
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		return "", err
	}
	r.listeners = append(r.listeners, listener)
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go r.serve(&relayedConn{Conn: caller}, node)
		}
	}()
	return listener.Addr().String(), nil
}

func (r *relay) serve(caller *relayedConn, addr string) {
	defer caller.Close()
	node, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	r.conns.Store(caller, nil)
	defer r.conns.Delete(caller)
	go func() {
		io.Copy(node, caller)
		node.Close()
	}()
	io.Copy(caller, node)
}

// loseAnswers lets only requests through for a moment, and then breaks the connections.
func (r *relay) loseAnswers() {
	for key := range r.conns.Range {
		key.(*relayedConn).muted.Store(true)
		defer key.(*relayedConn).Close()
	}
	time.Sleep(200 * time.Millisecond)
}

func (r *relay) close() {
	for _, listener := range r.listeners {
		listener.Close()
	}
}

type relayedConn struct {
	net.Conn
	muted atomic.Bool
}

func (c *relayedConn) Write(p []byte) (int, error) {
	if c.muted.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}
