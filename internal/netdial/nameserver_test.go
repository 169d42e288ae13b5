package netdial

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/dns"
)

// A nameServer answers with the IPv4 addresses that it has been given, always in that order.
type nameServer struct {
	// resolver asks only this server.
	resolver *net.Resolver

	mu      sync.Mutex // guards the rest
	addrs   map[string][]string
	lookUps map[string]int
	// released is nil unless answers are held back, and is closed when they no longer are.
	released chan struct{}
}

// startNameServer starts a server that lasts until the test ends.
func startNameServer(t testing.TB) *nameServer {
	t.Helper()
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &nameServer{addrs: map[string][]string{}, lookUps: map[string]int{}}
	s.resolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "udp", socket.LocalAddr().String())
	}}
	go (&dns.Server{PacketConn: socket, Handler: dns.HandlerFunc(s.answer)}).ActivateAndServe()
	t.Cleanup(func() { socket.Close() })
	return s
}

// set gives a name its addresses. With none, the name is missing.
func (s *nameServer) set(name string, addrs ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addrs[dns.Fqdn(name)] = addrs
}

// hold holds all answers back until release is called.
func (s *nameServer) hold() (release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	released := make(chan struct{})
	s.released = released
	return sync.OnceFunc(func() { close(released) })
}

// lookUpsOf counts the queries for a name's IPv4 addresses.
func (s *nameServer) lookUpsOf(name string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lookUps[dns.Fqdn(name)]
}

func (s *nameServer) answer(w dns.ResponseWriter, query *dns.Msg) {
	question := query.Question[0]
	name := strings.ToLower(question.Name)
	s.mu.Lock()
	if question.Qtype == dns.TypeA {
		s.lookUps[name]++
	}
	addrs := s.addrs[name]
	released := s.released
	s.mu.Unlock()
	if released != nil {
		<-released
	}

	reply := new(dns.Msg).SetReply(query)
	reply.Authoritative = true
	if len(addrs) == 0 {
		reply.Rcode = dns.RcodeNameError
	}
	for _, addr := range addrs {
		if question.Qtype == dns.TypeA {
			header := dns.RR_Header{Name: question.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}
			reply.Answer = append(reply.Answer, &dns.A{Hdr: header, A: net.ParseIP(addr)})
		}
	}
	_ = w.WriteMsg(reply) // The asker may have gone.
}
