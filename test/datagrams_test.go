package test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// A meddler stands between a client's datagrams and the nodes. It sends each request twice,
// and loses all answers while it is told to.
type meddler struct {
	losing            atomic.Bool
	requests, answers atomic.Int64
}

func (m *meddler) dial(ctx context.Context, addr string) (net.Conn, error) {
	toNode, err := new(net.Dialer).DialContext(ctx, "udp", addr)
	if err != nil {
		return nil, err
	}
	toClient, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { toNode.Close(); toClient.Close() })
	conn, err := net.Dial("udp", toClient.LocalAddr().String())
	if err != nil {
		return nil, err
	}
	go func() {
		for b := make([]byte, 2000); ; {
			n, _, err := toClient.ReadFrom(b)
			if err != nil {
				return
			}
			m.requests.Add(1)
			toNode.Write(b[:n])
			toNode.Write(b[:n])
		}
	}()
	go func() {
		for b := make([]byte, 2000); ; {
			n, err := toNode.Read(b)
			if err != nil {
				return
			}
			m.answers.Add(1)
			if !m.losing.Load() {
				toClient.WriteTo(b[:n], conn.LocalAddr())
			}
		}
	}()
	return conn, nil
}

func TestAppendsByDatagramAreStoredOnceThroughReplaysAndLoss(t *testing.T) {
	c := startSecure(t, localcluster.Config{})
	m := new(meddler)
	cl, err := client.New(client.Config{Addrs: c.addrs, TLS: c.trust, Token: c.token("app", writesApp), DialDatagrams: m.dial})
	check(t, err)
	defer cl.Close()
	ctx, appended := deadline(t), 0
	appendUntil := func(done func() bool) {
		for ; !done(); appended++ {
			check(t, errOf(cl.Append(ctx, "app/s", fmt.Append(nil, appended))))
		}
	}
	appendUntil(func() bool { return m.answers.Load() >= 10 || appended == 500 })
	if m.requests.Load() == 0 {
		t.Skip("the nodes take no datagrams on this system")
	}
	if m.answers.Load() == 0 {
		t.Fatal("no datagram was answered")
	}
	m.losing.Store(true)
	goal := appended + 10
	appendUntil(func() bool { return appended == goal })

	if answers, requests := m.answers.Load(), m.requests.Load(); answers > requests {
		t.Errorf("%d datagrams got %d answers, so a replay was answered", requests, answers)
	}
	page, err := c.admin.Read(ctx, "app/s", client.ReadOptions{})
	check(t, err)
	if len(page.Events) != appended {
		t.Errorf("%d appends stored %d events", appended, len(page.Events))
	}
}
