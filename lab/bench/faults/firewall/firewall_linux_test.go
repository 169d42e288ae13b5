package firewall

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"
)

// echoServer returns the address of a server on 127.0.0.2, behind f.
func echoServer(t *testing.T, f *Firewall) string {
	config := net.ListenConfig{Control: f.Control}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.2:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	return listener.Addr().String()
}

func dial(t *testing.T, d net.Dialer, addr string) net.Conn {
	conn, err := d.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	wantEcho(t, conn)
	return conn
}

func echo(conn net.Conn, patience time.Duration) error {
	_ = conn.SetDeadline(time.Now().Add(patience))
	_, writeErr := conn.Write([]byte{1})
	_, readErr := conn.Read(make([]byte, 1))
	return errors.Join(writeErr, readErr)
}

func wantEcho(t *testing.T, conn net.Conn) {
	t.Helper()
	if err := echo(conn, 30*time.Second); err != nil {
		t.Fatal(err)
	}
}

func wantSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	if err := echo(conn, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("want silence, got %v", err)
	}
}

func drop(t *testing.T, f *Firewall, sources ...netip.Addr) {
	t.Helper()
	if err := f.Drop(sources); err != nil {
		t.Fatal(err)
	}
}

func TestServerDropsOneSource(t *testing.T) {
	f := &Firewall{WholeProcess: true}
	addr := echoServer(t, f)
	from3 := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 3)}}
	cut, spared := dial(t, from3, addr), dial(t, net.Dialer{}, addr)

	drop(t, f, netip.MustParseAddr("127.0.0.3"))
	wantSilence(t, cut)
	wantEcho(t, spared)
	dial(t, net.Dialer{}, addr)
	from3.Timeout = 100 * time.Millisecond
	var netErr net.Error
	if _, err := from3.Dial("tcp", addr); !errors.As(err, &netErr) || !netErr.Timeout() {
		t.Fatalf("a new connection should time out, got %v", err)
	}

	drop(t, f)
	wantEcho(t, cut)
}

func TestDialerGuardsOnlyItsOwnSockets(t *testing.T) {
	addr := echoServer(t, &Firewall{})
	var f Firewall
	cut, spared := dial(t, net.Dialer{Control: f.Control}, addr), dial(t, net.Dialer{}, addr)

	drop(t, &f, netip.MustParseAddr("127.0.0.2"))
	wantSilence(t, cut)
	wantEcho(t, spared)

	drop(t, &f)
	wantEcho(t, cut)
}
