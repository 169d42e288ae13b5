package socketio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"
)

// eachKind runs a test on plain TCP, and on a connection that hides its socket, as TLS does.
func eachKind(t *testing.T, test func(t *testing.T, near *Conn, far net.Conn)) {
	for name, wrap := range map[string]func(net.Conn) net.Conn{
		"plain":   func(c net.Conn) net.Conn { return c },
		"layered": func(c net.Conn) net.Conn { return struct{ net.Conn }{c} },
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			near, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer near.Close()
			far, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer far.Close()
			near.SetDeadline(time.Now().Add(time.Minute))
			test(t, New(wrap(near)), far)
		})
	}
}

func TestWriteCarriesOnWhereTryWriteStopped(t *testing.T) {
	want := make([]byte, 16<<20)
	rand.NewChaCha8([32]byte{}).Read(want)
	eachKind(t, func(t *testing.T, near *Conn, far net.Conn) {
		rest := want
		for n := -1; n != 0; rest = rest[n:] { // Nobody reads yet, so this must not wait.
			n = near.TryWrite(rest)
		}
		go func() {
			near.Write(rest)
			near.Close()
		}()
		var got []byte
		err := New(far).ReadAll(func(b []byte) error { got = append(got, b...); return nil })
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

func TestCloseEndsReadAllAndTryWrite(t *testing.T) {
	eachKind(t, func(t *testing.T, near *Conn, far net.Conn) {
		far.Write([]byte("x"))
		if err := near.ReadAll(func([]byte) error { go near.Close(); return nil }); !errors.Is(err, net.ErrClosed) {
			t.Errorf("it ended with %v", err)
		}
		if n := near.TryWrite([]byte("late")); n != 0 {
			t.Errorf("%d bytes went to a closed descriptor", n)
		}
	})
}
