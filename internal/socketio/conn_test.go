package socketio

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// eachKind runs a test on TCP and on a connection that hides its socket, each with and without TLS.
func eachKind(t *testing.T, test func(t *testing.T, near *Conn, far net.Conn)) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	trusting := certified.Client().Transport.(*http.Transport).TLSClientConfig
	trusting.ServerName = "127.0.0.1"
	for name, kind := range map[string]struct{ layered, secure bool }{
		"plain": {}, "layered": {layered: true}, "TLS": {secure: true}, "layered TLS": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			dialled, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer dialled.Close()
			far, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer far.Close()
			dialled.SetDeadline(time.Now().Add(time.Minute))
			if kind.layered {
				dialled = struct{ net.Conn }{dialled}
			}
			near := New(dialled)
			if kind.secure {
				server, done := tls.Server(far, certified.TLS), make(chan error)
				go func() { done <- server.Handshake() }()
				if err := errors.Join(near.Secure(trusting), <-done); err != nil {
					t.Fatal(err)
				}
				far = server
			}
			test(t, near, far)
		})
	}
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func TestWriteCarriesOnWhereSendStopped(t *testing.T) {
	want := randomBytes(32 << 20)
	eachKind(t, func(t *testing.T, near *Conn, far net.Conn) {
		rest := want
		for unsent := 0; unsent < 3; rest = rest[10_000:] { // Nobody reads yet, so this must not wait.
			if !near.Send(rest[:10_000]) {
				unsent++
			}
		}
		go func() {
			near.Write(rest)
			near.socket.Close()
		}()
		if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%d of %d bytes came, or not the same ones: %v", len(got), len(want), err)
		}
	})
}

func TestReadAllGivesEverythingBeforeTheEnd(t *testing.T) {
	want := randomBytes(16 << 20)
	eachKind(t, func(t *testing.T, near *Conn, far net.Conn) {
		go func() {
			far.Write(want)
			far.Close()
		}()
		var got []byte
		err := near.ReadAll(func(b []byte) error { got = append(got, b...); return nil })
		if !errors.Is(err, io.EOF) || !bytes.Equal(got, want) {
			t.Errorf("%d of %d bytes came, or not the same ones: %v", len(got), len(want), err)
		}
	})
}

func TestReadAllEndsWhenTakeFails(t *testing.T) {
	eachKind(t, func(t *testing.T, near *Conn, far net.Conn) {
		far.Write([]byte("x"))
		enough := errors.New("enough")
		if err := near.ReadAll(func([]byte) error { return enough }); !errors.Is(err, enough) {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestCloseEndsReadAllAndSend(t *testing.T) {
	eachKind(t, func(t *testing.T, near *Conn, far net.Conn) {
		far.Write([]byte("x"))
		if err := near.ReadAll(func([]byte) error { go near.socket.Close(); return nil }); !errors.Is(err, net.ErrClosed) {
			t.Errorf("it ended with %v", err)
		}
		if near.Send([]byte("late")) || !errors.Is(near.Flush(), net.ErrClosed) {
			t.Error("bytes went to a closed descriptor")
		}
	})
}
