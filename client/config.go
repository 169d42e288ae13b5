package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"strings"
	"time"
	"unicode"

	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/input"
	"github.com/harborline/tideline/internal/netdial"
)

// Config says how to reach a cluster. Only Addrs is required.
type Config struct {
	// Addrs are some of the cluster's nodes, as HOST:PORT. The client learns the rest.
	Addrs []string
	// OnlyAddrs makes the client connect to no other address. Those nodes forward its
	// requests, which costs a hop. It suits a client behind a load balancer or a firewall:
	// if its work is stuck at a node that is cut off, it connects again. Through a single
	// address that is no member's, it keeps connections to two different nodes.
	//
	// It is off because most clients can reach every node: turn it on when they can't.
	OnlyAddrs bool
	// Relay makes the client send all its work through one node, and keep a second as a standby, in
	// place of a connection to each. Both are drawn from all the nodes, or with OnlyAddrs from Addrs.
	//
	// It is off because the hop adds about 3 ms to a call, and a fifth to the nodes' CPU. Turn it on if
	// a connection from every client to every node is too many (journal/relay.md), or if a large
	// cluster is short of packets (journal/relayed-packets.md).
	Relay bool
	// Timeout bounds a call whose context has no deadline. The default is 30 s.
	Timeout time.Duration
	// MaxPendingBytes bounds the memory of appends that have not been answered. At
	// the bound, callers wait. The default is 32 MiB.
	MaxPendingBytes int
	// MaxReadLastBytes bounds the payloads that one ReadLast gathers. Beyond it, the
	// call fails with ErrInvalid. The default is no bound.
	//
	// A bound keeps a small request from pinning much memory. It is off because it refuses reads that
	// would succeed: set it when others choose how many events to read, as the gateway does. Its gain
	// alone wasn't measured (journal/reviews/findings.md, hostile 5).
	MaxReadLastBytes int
	// Cluster is the ID of the cluster to expect. By default the client keeps to
	// the first that it meets.
	//
	// It keeps a new client from writing to the wrong cluster. It is off because the ID must be known
	// first: set it where addresses pass between clusters (journal/plain-switches.md).
	Cluster uint64
	// TLS is called for the configuration of each connection, so that what is trusted
	// can change. See TrustFile. The default is no TLS, unless there is a Token: then
	// it is TLS with the system's authorities.
	//
	// TLS and Token protect the connection and say who calls. They are off because a node without
	// --certs has neither: set them for one with. The gain wasn't measured (journal/tokens.md).
	TLS func() *tls.Config
	// Token is from `tideline token create`, or CreateToken. If it is wrong or
	// revoked, calls and watches end with ErrDenied.
	Token string
	// Dial makes a connection to a node, under any TLS. The default is TCP. It tries all of a name's
	// addresses, and keeps the last good ones for when the name servers fail.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Logger is told when a connection fails or is in doubt, and when requests go through
	// another node. It is called under the client's lock. The default logs nothing.
	Logger *slog.Logger
	// Tracing carries traces in events' headers. By default none is carried.
	Tracing Tracing

	// dialer is the default of Dial.
	dialer netdial.Dialer
	// local is set by NewLocal.
	local clientcore.LocalDialer
}

// complete validates the configuration and fills in the defaults.
func (c *Config) complete() error {
	if len(c.Addrs) == 0 {
		return errors.New("no address: give at least one node as HOST:PORT")
	}
	for _, addr := range c.Addrs {
		if err := input.CheckAddr(addr); err != nil {
			return err
		}
	}
	if c.Timeout < 0 || c.MaxPendingBytes < 0 {
		return errors.New("the timeout and the bound on pending bytes can't be negative")
	}
	if c.Token = input.Trim(c.Token); strings.ContainsFunc(c.Token, unicode.IsSpace) {
		return errors.New("the token has a space or a newline in it")
	}
	if c.Token != "" && c.TLS == nil {
		c.TLS = func() *tls.Config { return new(tls.Config) }
	}
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.Timeout = cmp.Or(c.Timeout, 30*time.Second)
	c.MaxPendingBytes = cmp.Or(c.MaxPendingBytes, 32<<20)
	if c.Dial == nil {
		c.Dial = c.dialer.Dial
	}
	return nil
}

// ParseAddrs splits and validates a list such as "a:7400,b:7400". Spaces and line ends separate
// addresses too. It refuses https://, since only Config.TLS turns TLS on.
func ParseAddrs(list string) ([]string, error) {
	addrs, secure, err := input.Addrs(list)
	if secure {
		return nil, errors.New("an address starts with https://: give HOST:PORT, and set Config.TLS")
	}
	return addrs, err
}
