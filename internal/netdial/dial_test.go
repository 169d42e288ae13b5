package netdial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	host = "nodes.test."
	// patience is far more than any dial here should need.
	patience = time.Minute
)

// A site is a name server, and machines on loopback that listen on one port.
type site struct {
	*nameServer
	t      *testing.T
	dialer Dialer
	port   string
	// dead has the machines that answer nothing.
	dead sync.Map
}

func newSite(t *testing.T, machines ...string) *site {
	t.Parallel()
	s := &site{nameServer: startNameServer(t), t: t, port: "0"}
	s.dialer.Socket = net.Dialer{Resolver: s.resolver, ControlContext: func(ctx context.Context, _, addr string, _ syscall.RawConn) error {
		ip, _, _ := net.SplitHostPort(addr)
		if _, dead := s.dead.Load(ip); dead {
			<-ctx.Done()
		}
		return ctx.Err()
	}}
	for _, ip := range machines {
		listener, err := net.Listen("tcp", net.JoinHostPort(ip, s.port))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		_, s.port, _ = net.SplitHostPort(listener.Addr().String())
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				conn.Close()
			}
		}()
	}
	s.set(host, machines...)
	return s
}

// dial returns the machine that it has reached.
func (s *site) dial(within time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), within)
	defer cancel()
	conn, err := s.dialer.Dial(ctx, net.JoinHostPort(host, s.port))
	if err != nil {
		return "", err
	}
	defer conn.Close()
	return conn.RemoteAddr().(*net.TCPAddr).IP.String(), nil
}

func (s *site) expectToReach(want string) {
	s.t.Helper()
	if got, err := s.dial(patience); got != want {
		s.t.Fatalf("reached %q, with %v, want %s", got, err, want)
	}
}

func (s *site) name() *name { return nameOf(s.resolver, host) }

// age lets the name be looked up again at once.
func (s *site) age() {
	n := s.name()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lookedUp = n.lookedUp.Add(-lookUpInterval)
}

func (s *site) awaitLookUp() {
	if ended := s.name().state().lookUpEnded; ended != nil {
		<-ended
	}
}

func TestALookUpOutlivesTheDialThatBeganIt(t *testing.T) {
	s := newSite(t, "127.71.0.1")
	release := s.hold()
	defer release()
	for range 3 {
		_, err := s.dial(10 * time.Millisecond)
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "look-up of "+host) {
			t.Fatalf("a dial that waited for a look-up ended with %v", err)
		}
	}
	release()
	s.awaitLookUp()
	if err := s.dialer.LookUpTrouble(host + ":1"); err != nil {
		t.Fatalf("the look-up ended with %v", err)
	}
	s.expectToReach("127.71.0.1")
}

func TestTheLastGoodAddressesAreDialledWhileNoNameServerAnswers(t *testing.T) {
	s := newSite(t, "127.71.1.1")
	s.expectToReach("127.71.1.1")
	defer s.hold()()
	s.age()
	s.expectToReach("127.71.1.1")
	if s.name().state().lookUpEnded == nil {
		t.Error("the dial has waited for its look-up to end")
	}
}

func TestAFailedLookUpKeepsTheLastGoodAddresses(t *testing.T) {
	s := newSite(t, "127.71.2.1")
	s.expectToReach("127.71.2.1")
	s.set(host)
	s.age()
	s.expectToReach("127.71.2.1")
	s.awaitLookUp()
	s.expectToReach("127.71.2.1")

	s.port = "1"
	_, err := s.dial(patience)
	if _, isDNS := errors.AsType[*net.DNSError](err); !isDNS || !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("the old address refuses, the name is missing, and the error is %v", err)
	}
}

func TestADialThatWaitsAtAnOldAddressFindsTheNewOne(t *testing.T) {
	s := newSite(t, "127.71.3.1", "127.71.3.2")
	s.set(host, "127.71.3.1")
	s.expectToReach("127.71.3.1")
	s.dead.Store("127.71.3.1", true)
	s.dialer.Slow = func() { s.set(host, "127.71.3.2") }
	s.expectToReach("127.71.3.2")
}

func TestEveryAddressOfANameIsTried(t *testing.T) {
	s := newSite(t, "127.71.4.4")
	s.set(host, "127.71.4.1", "127.71.4.2", "127.71.4.3", "127.71.4.4") // The second refuses.
	s.dead.Store("127.71.4.1", true)
	s.dead.Store("127.71.4.3", true)
	for _, s.dialer.Repeat = range []bool{false, true} {
		s.expectToReach("127.71.4.4")
	}
}

// A frozen node accepts connections, so only the next dial gets past it.
func TestDialsTakeANamesAddressesInTurn(t *testing.T) {
	machines := []string{"127.71.5.1", "127.71.5.2", "127.71.5.3"}
	s := newSite(t, machines...)
	var reached []string
	for dials := 0; len(reached) < len(machines); dials++ {
		ip, err := s.dial(patience)
		if err != nil || dials == 4*len(machines) { // On a busy machine, a dial's second attempt may win.
			t.Fatalf("%d dials reached only %v, and then %v", dials, reached, err)
		}
		if !slices.Contains(reached, ip) {
			reached = append(reached, ip)
		}
	}
}

func TestAMissingNameIsLookedUpOnceASecondAndFoundWhenItReturns(t *testing.T) {
	s := newSite(t, "127.71.6.1")
	s.set(host)
	began := time.Now()
	for range 100 {
		_, err := s.dial(patience)
		if _, isDNS := errors.AsType[*net.DNSError](err); !isDNS {
			t.Fatalf("a dial of a missing name ended with %v", err)
		}
	}
	if got, most := s.lookUpsOf(host), 1+int(time.Since(began)/lookUpInterval); got > most {
		t.Errorf("%d look-ups in %v", got, time.Since(began))
	}
	s.set(host, "127.71.6.1")
	s.age()
	s.expectToReach("127.71.6.1")
}

func TestAProcessKeepsABoundedNumberOfNames(t *testing.T) {
	for i := range 2 * maxNames {
		nameOf(net.DefaultResolver, fmt.Sprint("host-", i))
	}
	if len(names.byKey) > maxNames {
		t.Errorf("%d names are kept", len(names.byKey))
	}
	clear(names.byKey)
}
