package poller

import (
	"bytes"
	"crypto/tls"
	"net/http/httptest"
	"testing"

	"github.com/harborline/tideline/internal/frame"
)

// The client reads late, so most of these gathered writes meet a full socket.
func TestLargeFramesComeBackWholeThroughTLS(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	plain, accepted := socketPair(t)
	client, server := tls.Client(plain, &tls.Config{InsecureSkipVerify: true}), tls.Server(accepted, certified.TLS)
	shaken := make(chan error)
	go func() { shaken <- server.Handshake() }()
	check(t, client.Handshake())
	check(t, <-shaken)
	e := echo{closed: make(chan struct{})}
	check(t, start(t).Adopt(server, Options{MaxFrame: 2 * mostGathered}, func(c *Conn) Handler { e.Conn = c; return e }))

	var sent [][]byte
	for i := range 120 {
		size := []int{1, tlsRecordBytes, 5 * tlsRecordBytes, mostGathered + 1}[i%4]
		sent = append(sent, bytes.Repeat([]byte{byte(i)}, size))
		sendFrame(t, client, sent[i])
	}
	for i, want := range sent {
		got, err := frame.Read(client, len(want))
		check(t, err)
		if !bytes.Equal(got, want) {
			t.Fatalf("frame %d came back changed", i)
		}
	}
}
