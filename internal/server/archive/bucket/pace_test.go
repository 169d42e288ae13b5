package bucket

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPacedUploadArrivesWholeAndItsWaitsDoNotCountTowardsItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const grant, grants, timeout = 10_000, 100, 15 * time.Second
		p := &pacer{pace: func(int) int {
			time.Sleep(time.Second)
			return grant
		}}
		near, far := net.Pipe()
		arrived := make(chan []byte)
		go func() {
			all, _ := io.ReadAll(far)
			arrived <- all
		}()
		ctx, cancel := p.withTimeout(t.Context(), timeout)
		defer cancel()
		conn, began := &pacedConn{Conn: near, pacer: p}, time.Now()
		header, body := []byte("PUT"), bytes.Repeat([]byte("0123456789"), grant*grants/10)
		for _, part := range [][]byte{header, body} {
			if n, err := conn.Write(part); n != len(part) || err != nil {
				t.Fatalf("wrote %d of %d bytes: %v", n, len(part), err)
			}
		}
		conn.Close()
		if took := time.Since(began); took != grants*time.Second || ctx.Err() != nil {
			t.Errorf("it took %v, and its context says %v", took, ctx.Err())
		}
		if !bytes.Equal(<-arrived, append(header, body...)) {
			t.Error("other bytes arrived")
		}
		time.Sleep(3 * timeout)
		if ctx.Err() == nil {
			t.Error("a bucket that never answers is waited for without end")
		}
	})
}
