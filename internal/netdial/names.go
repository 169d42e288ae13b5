package netdial

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// lookUpInterval is the least time between the starts of two look-ups of a name. With
	// Kubernetes's search list, a look-up of a name that is missing takes ten queries.
	lookUpInterval = time.Second
	// headStart is how long kept addresses wait for a look-up. While the name servers are
	// well, that keeps a dial from going to an address that has passed to another machine.
	headStart = 50 * time.Millisecond
	// lookUpTimeout is for a resolver that hangs. It allows a dead server's 5 s for each entry of a search list.
	lookUpTimeout = time.Minute
	// maxNames bounds what a process keeps. One that is dropped is looked up again.
	maxNames = 4096
)

type nameKey struct {
	resolver *net.Resolver
	host     string
}

// names is shared by all of a process's dials, so that one look-up serves its clients, links and lanes.
var names = struct {
	sync.Mutex
	byKey map[nameKey]*name
}{byKey: map[nameKey]*name{}}

// A name is what is known of a host. One without a resolver is an IP address, and is never looked up.
type name struct {
	nameKey

	mu    sync.Mutex // guards the rest
	known state
	// lookedUp is when the last look-up began.
	lookedUp time.Time
	// turn is the place in known.addrs of the one that is to be tried next.
	turn int
}

// A state is what a name's look-ups have found so far.
type state struct {
	// addrs are from the last look-up that succeeded. The slice is never changed.
	addrs []netip.Addr
	// err is from the last look-up that ended.
	err error
	// lookUpEnded is nil unless a look-up is running, and is closed when that ends.
	lookUpEnded chan struct{}
}

func nameOf(resolver *net.Resolver, host string) *name {
	if addr, err := netip.ParseAddr(host); err == nil {
		return &name{known: state{addrs: []netip.Addr{addr}}}
	}
	names.Lock()
	defer names.Unlock()
	key := nameKey{resolver, host}
	if names.byKey[key] == nil {
		for other := range names.byKey {
			if len(names.byKey) < maxNames {
				break
			}
			delete(names.byKey, other)
		}
		names.byKey[key] = &name{nameKey: key}
	}
	return names.byKey[key]
}

func knownName(resolver *net.Resolver, host string) *name {
	names.Lock()
	defer names.Unlock()
	return names.byKey[nameKey{resolver, host}]
}

func (n *name) state() state {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.known
}

// refresh starts a look-up, unless one is running or has begun within lookUpInterval.
func (n *name) refresh() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.resolver == nil || n.known.lookUpEnded != nil || time.Since(n.lookedUp) < lookUpInterval {
		return
	}
	n.lookedUp = time.Now()
	n.known.lookUpEnded = make(chan struct{})
	go n.lookUp()
}

func (n *name) lookUp() {
	ctx, cancel := context.WithTimeout(context.Background(), lookUpTimeout)
	defer cancel()
	addrs, err := n.resolver.LookupNetIP(ctx, "ip", n.host)
	for i, addr := range addrs {
		addrs[i] = addr.Unmap()
	}
	if err == nil && len(addrs) == 0 {
		err = &net.DNSError{Name: n.host, Err: "no address", IsNotFound: true}
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil {
		n.known.addrs = addrs
	}
	n.known.err = err
	close(n.known.lookUpEnded)
	n.known.lookUpEnded = nil
}

// awaitHeadStart waits for the running look-up, if any, until that is headStart old.
func (n *name) awaitHeadStart(ctx context.Context) {
	n.mu.Lock()
	ended := n.known.lookUpEnded
	left := headStart - time.Since(n.lookedUp)
	n.mu.Unlock()
	if ended == nil {
		return
	}
	select {
	case <-ended:
	case <-time.After(left):
	case <-ctx.Done():
	}
}

// next returns the next address in turn that is wanted.
func (n *name) next(wanted func(netip.Addr) bool) (_ netip.Addr, found bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	addrs := n.known.addrs
	for i := range addrs {
		if at := (n.turn + i) % len(addrs); wanted(addrs[at]) {
			n.turn = at + 1
			return addrs[at], true
		}
	}
	return netip.Addr{}, false
}

// trouble says why the name has no address, or is nil if it has one.
func (n *name) trouble() error {
	switch known := n.state(); {
	case len(known.addrs) > 0:
		return nil
	case known.err != nil:
		return known.err
	}
	return fmt.Errorf("no name server has answered the look-up of %s", n.host)
}
