package nameserver

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
)

func start(t *testing.T, limit func(net.Listener) net.Listener) *Server {
	s, err := Start(Config{Listen: "127.0.0.1:0", Domain: "tideline", Prefixes: []string{"app/"}}, testZone().registry, limit)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// withFirst accepts one connection before its listener's own.
type withFirst struct {
	net.Listener
	first net.Conn
	once  sync.Once
}

func (l *withFirst) Accept() (conn net.Conn, err error) {
	if l.once.Do(func() { conn = l.first }); conn != nil {
		return conn, nil
	}
	return l.Listener.Accept()
}

func TestAClientThatReadsNothingDoesNotHoldUpAStop(t *testing.T) {
	clients, servers := net.Pipe() // It is like a socket whose buffers are full.
	defer clients.Close()
	s := start(t, func(l net.Listener) net.Listener { return &withFirst{Listener: l, first: servers} })
	if err := (&dns.Conn{Conn: clients}).WriteMsg(new(dns.Msg).SetQuestion("api.app.tideline.", dns.TypeA)); err != nil {
		t.Fatal(err)
	}
	closed := make(chan struct{})
	go func() {
		s.Close()
		close(closed)
	}()
	select {
	case <-closed:
	case <-time.After(30 * time.Second):
		t.Error("the server has not closed")
	}
}

func TestQueriesWithEDNSAreTakenAsAdvertised(t *testing.T) {
	s := start(t, func(l net.Listener) net.Listener { return l })
	defer s.Close()
	for want, change := range map[int]func(*dns.OPT){
		dns.RcodeSuccess: func(o *dns.OPT) { o.Option = []dns.EDNS0{&dns.EDNS0_PADDING{Padding: make([]byte, 1000)}} },
		dns.RcodeBadVers: func(o *dns.OPT) { o.SetVersion(1) },
	} {
		query := new(dns.Msg).SetQuestion("api.app.tideline.", dns.TypeA).SetEdns0(1232, false)
		change(query.IsEdns0())
		reply, _, err := (&dns.Client{Timeout: time.Minute}).Exchange(query, s.servers[1].PacketConn.LocalAddr().String())
		if err != nil || reply.Rcode != want {
			t.Errorf("got %v, %v, want the code %d", reply, err, want)
		}
	}
}
