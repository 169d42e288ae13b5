package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborline/tideline/client"
)

// guestPrefix is all that a guest's token may write.
const guestPrefix = "guest/"

// secure makes certificates for the cluster, which must not have started. It returns
// a client's TLS with a node's key: that has every right, and outlives all tokens.
func (c *cluster) secure(ctx context.Context) (func() *tls.Config, error) {
	pki := filepath.Join(c.dir, "pki")
	if output, err := exec.CommandContext(ctx, c.binary, "certs", pki, "127.0.0.1").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("tideline certs: %w: %s", err, output)
	}
	certs := filepath.Join(pki, "127.0.0.1")
	c.flags = []string{"--certs", certs}
	trust, err := client.TrustFile(filepath.Join(certs, "ca.crt"))
	if err != nil {
		return nil, err
	}
	key, err := tls.LoadX509KeyPair(filepath.Join(certs, "tls.crt"), filepath.Join(certs, "tls.key"))
	return func() *tls.Config {
		config := trust().Clone()
		config.Certificates = []tls.Certificate{key}
		return config
	}, err
}

// A guest is a client that has only a token.
type guest struct {
	name   string
	config client.Config
}

// host lets guests in, one after another. Each returns later, on a new connection,
// so that a node which has since restarted or got an old disk meets its token again.
func (l *load) host(config client.Config) {
	admin := config.TLS
	config.TLS = func() *tls.Config {
		withoutKey := admin()
		withoutKey.Certificates = nil
		return withoutKey
	}
	var past []guest
	for sleep(l.running, 200*time.Millisecond) {
		g := guest{l.newID(), config}
		o := op{Kind: kindGrant, Token: g.name, Sent: l.now()}
		var err error
		g.config.Token, err = l.anyClient().CreateToken(context.Background(), g.name, client.Rights{Write: []string{guestPrefix}})
		if l.finish(o, err); err != nil {
			continue
		}
		l.visit(g, func(c *client.Client) {
			l.appendAs(g, c, guestPrefix)
			l.appendAs(g, c, "private/")
			if !oneIn(20) {
				o := op{Kind: kindRevoke, Token: g.name, Sent: l.now()}
				l.finish(o, l.anyClient().RevokeToken(context.Background(), g.name))
			}
		})
		past = append(past, g)
		for range 3 {
			g := past[rand.N(len(past))]
			l.work.Go(func() { l.visit(g, func(*client.Client) {}) })
		}
	}
}

// visit connects a guest, runs first, and then appends on the same connections.
func (l *load) visit(g guest, first func(*client.Client)) {
	c, err := client.New(g.config)
	if err != nil {
		panic(err) // The load's own clients took the same addresses.
	}
	defer c.Close()
	first(c)
	l.appendAs(g, c, guestPrefix)
}

func (l *load) appendAs(g guest, c *client.Client, prefix string) {
	stream := prefix + streamName(rand.N(streams))
	o, payloads := l.newEvents(stream, 1)
	o.Token = g.name
	ack, err := c.Append(context.Background(), stream, payloads...)
	l.finishWrite(o, ack, err)
}

// checkTokens wants a token to work within its rights, from its creation until it is
// revoked, and never otherwise. A rebuild of the epoch store revokes them all.
func (c *checker) checkTokens() {
	revocations := map[string]*op{}
	for o := range c.each(kindRevoke) {
		revocations[o.Token] = o
	}
	for loss := range c.each(kindLoss) {
		for o := range c.each(kindGrant) {
			if r := revocations[o.Token]; o.Got < loss.Sent && (r == nil || !r.ok()) {
				revocations[o.Token] = &op{Sent: min(loss.Sent, sentOrNever(r)), Got: loss.Got}
			}
		}
	}
	for o := range c.each(kindWrite) {
		if o.Token == "" {
			continue
		}
		r, allowed := revocations[o.Token], strings.HasPrefix(o.Entries[0].Name, guestPrefix)
		switch {
		case !allowed && o.ok():
			c.breach("D7", "token %s wrote %+v, beyond its rights", o.Token, o.Entries[0])
		case allowed && o.failedWith(client.ErrDenied) && o.Got < sentOrNever(r):
			c.breach("D7", "token %s was denied at %v, and not revoked: %s", o.Token, o.Got, o.Error)
		case r != nil && r.ok() && r.Got < o.Sent && o.ok():
			c.breach("D7", "token %s was revoked by %v, and wrote %+v at %v", o.Token, r.Got, o.Entries[0], o.Sent)
		}
	}
}

func sentOrNever(o *op) time.Duration {
	if o == nil {
		return never
	}
	return o.Sent
}
