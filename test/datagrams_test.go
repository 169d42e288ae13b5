package test

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/datagram"
	"github.com/harborline/tideline/internal/frame"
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

// A datagramClient sends datagrams of its own making beside a session.
type datagramClient struct {
	t      *testing.T
	conn   net.Conn
	keys   *datagram.Keys
	number uint64
	seen   datagram.Window
}

func (c secureCluster) datagramClient(addr, token string) *datagramClient {
	session, err := dialTLS(c.t, addr, c.trust())
	check(c.t, err)
	io.WriteString(session, api.SessionPreamble)
	session.Write(frame.AppendMessage(nil, &api.Request{Id: 1, Hello: &api.Hello{Version: api.Version, Token: token, Datagrams: true}}))
	payload, err := frame.Read(session, api.MaxResponseBytes) // An offer comes before the Hello's answer.
	check(c.t, err)
	first := new(api.Response)
	check(c.t, first.Decode(payload))
	offer := first.Datagrams
	if offer == nil {
		c.t.Skip("the nodes take no datagrams on this system")
	}
	secret, err := datagram.Export(session)
	check(c.t, err)
	if len(offer.Secret) > 0 {
		c.t.Error("a session with TLS was sent its keys")
	}
	conn, err := net.Dial("udp", addr)
	check(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return &datagramClient{t: c.t, conn: conn, keys: datagram.ClientKeys(offer.Session, (*[datagram.SecretBytes]byte)(secret))}
}

// ask returns the answer that comes by datagram, or nil if none does in time.
func (d *datagramClient) ask(r *api.Request, least int, patience time.Duration) *api.Response {
	d.number++
	r.Id = 1 + d.number
	sent, _ := d.conn.Write(d.keys.Seal(nil, d.number, r, least))
	d.conn.SetReadDeadline(time.Now().Add(patience))
	b := make([]byte, 2*datagram.MaxBytes)
	n, err := d.conn.Read(b)
	if err != nil {
		return nil
	}
	if n > sent {
		d.t.Errorf("%d bytes were answered with %d", sent, n)
	}
	_, message, err := d.keys.Open(b[:n], &d.seen)
	check(d.t, err)
	answer := new(api.Response)
	check(d.t, answer.Decode(message))
	return answer
}

func TestADatagramGetsNoMoreThanItsSessionMayHave(t *testing.T) {
	const silence, patience = 300 * time.Millisecond, 20 * time.Second
	c, ctx := startSecure(t, localcluster.Config{}), deadline(t)
	check(t, errOf(c.admin.Append(ctx, "app/s", []byte("first"))))
	writer, err := c.Writer(ctx, api.ShardOf("app/s", shards))
	check(t, err)
	d := c.datagramClient(writer.Addr, c.token("app", writesApp))
	appendTo := func(stream string, sequence uint64) *api.Request {
		w := &api.Write{Name: stream, Producer: 1, Sequence: sequence, Floor: sequence, Events: [][]byte{{1}}}
		return &api.Request{Shard: api.ShardOf(stream, shards), Write: w}
	}
	if answer := d.ask(appendTo("app/s", 1), datagram.MaxBytes, patience); answer == nil {
		t.Fatal("an honest append got no answer")
	}
	wantSilence := func(what string, r *api.Request, least int) {
		if answer := d.ask(r, least, silence); answer != nil {
			t.Errorf("%s got %v", what, answer)
		}
	}
	wantSilence("an append without the right", appendTo("other/s", 2), datagram.MaxBytes)
	wantSilence("an append that is smaller than its refusal", appendTo("app/s", 0), 0)
	wantSilence("a ping that is too large", &api.Request{Ping: true}, datagram.MaxBytes+1)
	wantSilence("a ping for another node", &api.Request{Ping: true, To: c.otherThan(writer.Addr)}, datagram.MaxBytes)
	if answer := d.ask(&api.Request{Ping: true}, datagram.MaxBytes, patience); answer.GetId() != 1+d.number {
		t.Errorf("an honest ping got %v", answer)
	}
	c.revoke("app")
	wantSilence("an append with a revoked token", appendTo("app/s", 3), datagram.MaxBytes)
}
