package client_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

// openConns dials, and counts the connections that are open to each address.
type openConns struct {
	mu     sync.Mutex
	byAddr map[string]int
}

type countedConn struct {
	net.Conn
	closed func()
}

func (c countedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

func (o *openConns) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	o.add(addr, 1)
	return countedConn{conn, sync.OnceFunc(func() { o.add(addr, -1) })}, nil
}

func (o *openConns) add(addr string, n int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byAddr[addr] += n; o.byAddr[addr] == 0 {
		delete(o.byAddr, addr)
	}
}

// awaitTwo returns one of the two nodes that have a connection, once there are no others. It is not except.
func (o *openConns) awaitTwo(t *testing.T, except string) (addr string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		o.mu.Lock()
		found := len(o.byAddr) == 2 && o.byAddr[except] == 0
		for addr = range o.byAddr {
			found = found && o.byAddr[addr] == 1
		}
		o.mu.Unlock()
		if found {
			return addr
		}
	}
	t.Fatal("the client has not settled on two connections to two nodes")
	return ""
}

func TestARelayedClientKeepsTwoNodesAndGoesOnWithoutOne(t *testing.T) {
	cluster, conns := ownCluster(t, time.Hour), &openConns{byAddr: map[string]int{}}
	c := must(client.New(client.Config{Addrs: cluster.addrs[:1], Relay: true, Dial: conns.dial, Timeout: time.Minute}))
	defer c.Close()
	appendToEachShard := func() {
		for _, stream := range "abcdefghijklmnop" {
			if _, err := c.Append(t.Context(), string(stream), []byte("event")); err != nil {
				t.Fatal(err)
			}
		}
	}
	appendToEachShard()
	stopped := conns.awaitTwo(t, "")
	cluster.stop[stopped]()
	appendToEachShard()
	conns.awaitTwo(t, stopped)
}
