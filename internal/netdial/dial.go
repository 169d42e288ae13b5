// Package netdial makes TCP connections by the one rule for names that clients, commands and nodes share:
//
//  1. A look-up runs apart from any dial, and no dial's timeout cancels it. With a dead name server
//     it takes seconds, which is longer than most dials get.
//  2. A process keeps each name's last good addresses, and dials those unless a new look-up answers
//     within 50 ms. A failed look-up leaves them as they are. A name is looked up at most once a second.
//  3. A dial tries all of a name's addresses, 100 ms apart, and the next dial begins at another.
//  4. An error says when the look-up was the trouble.
//
// A kept address may since have passed to another machine, so the caller must check who has answered.
package netdial

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"
)

const (
	// stagger is the time between the attempts of one dial.
	stagger = 100 * time.Millisecond
	// maxRepeats bounds the repeated attempts that a dial keeps open. A node
	// that has lost touch with many others would otherwise run out of descriptors.
	maxRepeats = 2
)

// A Dialer is safe for concurrent use, and its zero value is ready.
type Dialer struct {
	// Socket makes each attempt. Its Resolver looks names up.
	Socket net.Dialer
	// Repeat has a dial try silent addresses again, beside its first attempts. The kernel waits a
	// second before it repeats a lost SYN, and one short timeout would never reach a distant node.
	//
	// It is off because every client of a dead node would send it ten SYNs a second: turn it on for
	// links between nodes, which must return as soon as a partition ends (journal/names.md).
	Repeat bool
	// Slow, if set, is called for each 100 ms that a dial lasts.
	Slow func()
}

// Dial connects to addr, which is HOST:PORT. It fails once every address has, or when ctx ends.
func (d *Dialer) Dial(ctx context.Context, addr string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &race{
		ctx: ctx, dialer: d, name: nameOf(d.resolver(), cmp.Or(host, "0.0.0.0")), port: port,
		results: make(chan result), tried: map[netip.Addr]error{},
	}
	return r.run()
}

// LookUpTrouble says why addr's name has no address to dial. It is nil if it has one, or was never dialled.
func (d *Dialer) LookUpTrouble(addr string) error {
	host, _, _ := net.SplitHostPort(addr)
	if n := knownName(d.resolver(), host); n != nil {
		return n.trouble()
	}
	return nil
}

func (d *Dialer) resolver() *net.Resolver { return cmp.Or(d.Socket.Resolver, net.DefaultResolver) }

// A race is one dial, whose attempts overlap. The first connection wins.
type race struct {
	ctx     context.Context
	dialer  *Dialer
	name    *name
	port    string
	results chan result
	// tried has each address that has had an attempt, with its error once one has failed.
	tried map[netip.Addr]error
	// repeats cancel the attempts that were not their address's first, the oldest first.
	repeats []context.CancelFunc
}

type result struct {
	addr netip.Addr
	conn net.Conn
	err  error
}

func (r *race) run() (net.Conn, error) {
	ticker := time.NewTicker(stagger)
	defer ticker.Stop()
	r.name.refresh()
	r.name.awaitHeadStart(r.ctx)
	for mayRepeat := false; ; {
		known := r.name.state()
		r.attemptNext(mayRepeat)
		if err := r.failure(known); err != nil {
			return nil, err
		}
		mayRepeat = false
		select {
		case got := <-r.results:
			if got.err == nil {
				return got.conn, nil
			}
			r.tried[got.addr] = got.err
		case <-known.lookUpEnded:
		case <-ticker.C:
			if r.dialer.Slow != nil {
				r.dialer.Slow()
			}
			r.name.refresh()
			mayRepeat = r.dialer.Repeat
		case <-r.ctx.Done():
			return nil, r.gaveUp()
		}
	}
}

// attemptNext dials an address that has not been tried, or else, with mayRepeat, one that is silent.
func (r *race) attemptNext(mayRepeat bool) {
	addr, found := r.name.next(func(a netip.Addr) bool {
		_, tried := r.tried[a]
		return !tried
	})
	if found {
		r.tried[addr] = nil
		go r.attempt(r.ctx, addr)
		return
	}
	if !mayRepeat {
		return
	}
	addr, found = r.name.next(func(a netip.Addr) bool { return r.tried[a] == nil })
	if !found {
		return
	}
	if len(r.repeats) == maxRepeats {
		r.repeats[0]()
		r.repeats = r.repeats[1:]
	}
	ctx, cancel := context.WithCancel(r.ctx)
	r.repeats = append(r.repeats, cancel)
	r.tried[addr] = nil
	go r.attempt(ctx, addr)
}

func (r *race) attempt(ctx context.Context, addr netip.Addr) {
	conn, err := r.dialer.Socket.DialContext(ctx, "tcp", net.JoinHostPort(addr.String(), r.port))
	if err != nil && ctx.Err() != nil {
		return // It was given up.
	}
	select {
	case r.results <- result{addr, conn, err}:
	case <-r.ctx.Done():
		if err == nil {
			conn.Close()
		}
	}
}

// failure returns nil while there is something to wait for: an attempt, or a name's first addresses.
func (r *race) failure(known state) (all error) {
	if len(known.addrs) == 0 && known.lookUpEnded != nil {
		return nil
	}
	for _, addr := range known.addrs {
		if r.tried[addr] == nil {
			return nil
		}
		all = both(all, r.tried[addr])
	}
	return both(all, known.err)
}

func (r *race) gaveUp() error {
	return both(cmp.Or(r.name.trouble(), r.name.state().err), r.ctx.Err())
}

// both is errors.Join for a message of one line.
func both(first, second error) error {
	if first == nil || second == nil {
		return cmp.Or(first, second)
	}
	return fmt.Errorf("%w; %w", first, second)
}
