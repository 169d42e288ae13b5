// Package nameserver publishes live instances in DNS, for programs that can't be
// changed to ask the registry.
//
// A service's name is written backwards under the domain, with a dot for each
// slash: payments/api is api.payments.tideline (names.go). It has an SRV record for each
// instance that is not draining, and an A or AAAA record for each address.
//
// DNS can't say that an answer is partial, or how stale it is. So an answer is
// either every endpoint that DNS can carry and that fits (fit.go), at most maxStaleness old,
// or SERVFAIL. DNS has no credentials either, so only the services under the configured prefixes are served.
package nameserver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/miekg/dns"

	"github.com/harborline/tideline/api"
)

// Config says what to publish, and where.
type Config struct {
	// Listen is a HOST:PORT, for both UDP and TCP.
	Listen string
	Domain string
	// Prefixes pick the services to publish, by the start of their names.
	Prefixes []string
}

// A Registry is the part of the public service that DNS needs.
type Registry interface {
	Discover(context.Context, *api.DiscoverRequest) (*api.DiscoverResponse, error)
}

// A Server answers queries until it is closed.
type Server struct {
	servers []*dns.Server
	cancel  context.CancelFunc
	serving sync.WaitGroup
}

// Start begins to answer queries from what registry says, which must bound the look-ups
// under way. It accepts TCP connections through limit, which must bound their number.
func Start(c Config, registry Registry, limit func(net.Listener) net.Listener) (*Server, error) {
	domain := dns.CanonicalName(c.Domain)
	if _, ok := dns.IsDomainName(domain); !ok || domain == "." {
		return nil, fmt.Errorf("%q is not a domain: use one like tideline.internal", c.Domain)
	}
	tcp, tcpErr := net.Listen("tcp", c.Listen)
	udp, udpErr := net.ListenPacket("udp", c.Listen)
	if err := errors.Join(tcpErr, udpErr); err != nil {
		if tcp != nil {
			tcp.Close()
		}
		if udp != nil {
			udp.Close()
		}
		return nil, err
	}

	ctx, cancel := context.WithCancel(context.Background())
	z := &zone{domain: domain, prefixes: c.Prefixes, registry: registry}
	s := &Server{servers: []*dns.Server{{Listener: timedListener{limit(tcp)}}, {PacketConn: udp, UDPSize: maxUDPBytes}}, cancel: cancel}
	for _, server := range s.servers {
		server.Handler = dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
			if w.WriteMsg(z.reply(ctx, query, asker{server.PacketConn != nil, w.RemoteAddr().String()})) != nil {
				_ = w.Close() // Over TCP, half an answer may have left. The resolver asks again.
			}
		})
		if server.PacketConn != nil {
			limitPackets(server)
		} else {
			server.DecorateReader = func(r dns.Reader) dns.Reader { return shortQueries{r} }
		}
		// Shutdown works only on a server that has started.
		started := make(chan struct{})
		server.NotifyStartedFunc = sync.OnceFunc(func() { close(started) })
		s.serving.Go(func() {
			defer server.NotifyStartedFunc()
			_ = server.ActivateAndServe() // With its socket open, it ends only by Close.
		})
		<-started
	}
	return s, nil
}

// writeTimeout bounds how long a client that doesn't read can hold up Close. Package dns has such a setting, and ignores it.
const writeTimeout = 2 * time.Second

type timedListener struct{ net.Listener }

func (l timedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return timedConn{conn}, nil
}

type timedConn struct{ net.Conn }

func (c timedConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// Close fails the queries under way, and closes the sockets.
func (s *Server) Close() {
	s.cancel()
	for _, server := range s.servers {
		_ = server.Shutdown()
	}
	s.serving.Wait()
}
