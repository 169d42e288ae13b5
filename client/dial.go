package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/harborline/tideline/internal/input"
	"github.com/harborline/tideline/internal/socketio"
)

// TrustFile returns a Config.TLS that trusts the authorities in a PEM file, such as
// the ca.crt of `tideline certs`. It follows the file when that is replaced.
func TrustFile(path string) (func() *tls.Config, error) {
	var last atomic.Pointer[tls.Config]
	load := func() error {
		text, err := input.ReadPEM(path)
		if err != nil {
			return err
		}
		trusted := x509.NewCertPool()
		if !trusted.AppendCertsFromPEM(text) {
			return fmt.Errorf("%s has no certificate in PEM", path)
		}
		last.Store(&tls.Config{RootCAs: trusted, DynamicRecordSizingDisabled: true})
		return nil
	}
	if err := load(); err != nil {
		return nil, err
	}
	return func() *tls.Config {
		_ = load() // While the file is being replaced, the last good one stands.
		return last.Load()
	}, nil
}

// dial connects to addr. The connection is closed when ctx ends.
func (c *Config) dial(ctx context.Context, addr string) (*socketio.Conn, error) {
	conn, err := c.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	socketio.DropUnsentOnClose(conn)
	// Closing its TLS instead could wait for room to say goodbye.
	context.AfterFunc(ctx, func() { conn.Close() })
	wrapped := socketio.New(conn)
	if c.TLS == nil {
		return wrapped, nil
	}
	config := c.TLS().Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	return wrapped, wrapped.Secure(config)
}
