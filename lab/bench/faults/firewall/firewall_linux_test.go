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
	var rules []Rule
	for _, source := range sources {
		rules = append(rules, Rule{Source: source})
	}
	if err := f.Drop(rules); err != nil {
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

func TestARuleMaySpareSmallPacketsOrAShareOfAll(t *testing.T) {
	const sent, small, large = 400, 100, 1200
	for rule, want := range map[Rule][2]float64{{UpToBytes: 1000}: {1, 0}, {Spared: 0.5}: {0.5, 0.5}} {
		var f Firewall
		server, err := (&net.ListenConfig{Control: f.Control}).ListenPacket(t.Context(), "udp4", "127.0.0.2:0")
		if err != nil {
			t.Fatal(err)
		}
		defer server.Close()
		client, err := net.DialUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 3)}, server.LocalAddr().(*net.UDPAddr))
		rule.Source = netip.MustParseAddr("127.0.0.3")
		if err = errors.Join(err, f.Drop([]Rule{rule})); err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		for i, size := range []int{small, large} {
			passed, packet := 0, make([]byte, size)
			for range sent / 20 { // More at once could overflow the socket.
				for range 20 {
					client.Write(packet)
				}
				server.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
				for _, _, err := server.ReadFrom(packet); err == nil; _, _, err = server.ReadFrom(packet) {
					passed++
				}
			}
			if share := float64(passed) / sent; share < want[i]-0.15 || share > want[i]+0.15 {
				t.Errorf("%+v passed %.2f of the packets of %d bytes, want %v", rule, share, size, want[i])
			}
		}
	}
}
