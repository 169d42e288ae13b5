package test

import (
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/server/transport"
)

// Each bad input gets an error that says what to do, and harms nothing.
func TestBadInput(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	other := startCluster(t, localcluster.Config{})
	c.run("append", "s", "before")
	serve := func(dir, addr string) *process {
		return c.start("serve", "--data", dir, "--listen", addr, "--join", strings.Join(c.addrs, ","))
	}

	c.start("append", "s").feed(strings.Repeat("x", api.DefaultMaxEventBytes+1)).fails("1048576")
	c.start("append", "s").feed(strings.Repeat("x", 2*api.MaxBatchBytes)).fails("limit")
	c.start("append", "two words", "x").fails("without spaces")
	c.start("read", strings.Repeat("s", api.MaxNameBytes+1)).fails("1 to 255")
	c.start("watch", "--shard", "4000").fails("shard")

	foreign := other.run("append", "s", "theirs")[0].Cursor
	c.start("read", "s", "--after", foreign).fails("cluster")
	c.start("watch", "--stream", "s", "--after", foreign).fails("cluster")
	c.start("read", "s", "--after", "garbled").fails("cursor")

	for _, n := range c.Nodes() {
		sendJunk(t, n.Addr)
	}

	stray := other.Node(0)
	localcluster.Kill(other.Nodes()...)
	serve(c.Node(0).Dir, stray.Addr).fails("in use")
	serve(t.TempDir(), c.Node(0).Addr).fails("--listen")
	serve(t.TempDir(), "0.0.0.0:7400").fails("--advertise")
	astray := serve(stray.Dir, stray.Addr)
	eventually(t, "the node on another cluster's directory says so", func() bool {
		status, _ := stray.Status(t.Context())
		return strings.Contains(strings.Join(status.GetProblems(), "\n"), "belongs to cluster")
	})
	c.start("read", "s", "--addr", stray.Addr, "--timeout=500ms").fails("belongs to cluster")
	astray.signal(syscall.SIGKILL).wait()

	c.run("append", "s", "after")
	c.expect("before after", "s")
	if status := c.run("status")[0]; len(status.Nodes) != 3 {
		t.Errorf("the members are now %+v", status.Nodes)
	}
}

// sendJunk follows the opening of each protocol on the port with random bytes.
func sendJunk(t *testing.T, addr string) {
	junk := make([]byte, 4096)
	random := rand.NewChaCha8([32]byte{})
	for _, opening := range []string{
		"", "GET / HTTP/1.1\r\n", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", api.SessionPreamble,
		transport.PeerPreamble, transport.PeerPreamble + "1 0 127.0.0.1:1\n",
	} {
		conn, err := net.Dial("tcp", addr)
		check(t, err)
		conn.SetDeadline(time.Now().Add(patience))
		random.Read(junk)
		conn.Write(append([]byte(opening), junk...))
		conn.(*net.TCPConn).CloseWrite()
		if _, err := io.Copy(io.Discard, conn); err != nil && err.(net.Error).Timeout() {
			t.Errorf("after %q and junk, the node kept the connection open", opening)
		}
		conn.Close()
	}
}
