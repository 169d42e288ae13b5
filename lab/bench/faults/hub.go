package faults

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/harborline/tideline/lab/bench/faults/baddisk"
	"github.com/harborline/tideline/lab/bench/faults/firewall"
)

// conditions are what the processes on one host must do to themselves.
type conditions struct {
	Drop []firewall.Rule
	Disk baddisk.Fault
}

// An impairment is one fault, as the conditions that it puts on each host.
type impairment map[netip.Addr]conditions

func (i impairment) drop(from, to netip.Addr) { i.add(to, firewall.Rule{Source: from}) }

func (i impairment) add(to netip.Addr, rule firewall.Rule) {
	c := i[to]
	c.Drop = append(c.Drop, rule)
	i[to] = c
}

func (i impairment) cut(a, b netip.Addr) {
	i.drop(a, b)
	i.drop(b, a)
}

// A hub tells agents their conditions, over a Unix socket. An agent says which
// host it is, and answers each JSON value with an error text, or "".
type hub struct {
	listener net.Listener
	frozen   func(host netip.Addr) bool // Such a host's agent can't answer.

	mu     sync.Mutex
	active map[*impairment]bool
	agents map[*remoteAgent]bool
}

// remoteAgent's fields are guarded by the hub's mutex.
type remoteAgent struct {
	host    netip.Addr
	encoder *json.Encoder
	owed    int // Answers.
	failure string
	// caughtUp is made when it begins to owe, and set when it owes nothing again.
	caughtUp *time.Time
}

// agentTimeout is how long an agent may take to apply its conditions.
const agentTimeout = 10 * time.Second

func newHub(path string, frozen func(netip.Addr) bool) (*hub, error) {
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	h := &hub{listener: listener, frozen: frozen, active: map[*impairment]bool{}, agents: map[*remoteAgent]bool{}}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go h.serve(conn)
		}
	}()
	return h, nil
}

func (h *hub) serve(conn net.Conn) {
	defer conn.Close()
	a, decoder := &remoteAgent{encoder: json.NewEncoder(conn)}, json.NewDecoder(conn)
	if decoder.Decode(&a.host) != nil {
		return
	}
	h.mu.Lock()
	h.agents[a] = true
	h.tell(a)
	h.mu.Unlock()
	for failure := ""; decoder.Decode(&failure) == nil; {
		h.mu.Lock()
		if a.owed, a.failure = a.owed-1, failure; a.owed == 0 {
			*a.caughtUp = time.Now()
		}
		h.mu.Unlock()
	}
	h.mu.Lock()
	if delete(h.agents, a); a.owed > 0 {
		*a.caughtUp = time.Now() // Its sockets have gone with it.
	}
	h.mu.Unlock()
}

// tell sends an agent the sum of the active impairments.
func (h *hub) tell(a *remoteAgent) {
	var sum conditions
	for i := range h.active {
		c := (*i)[a.host]
		sum.Drop = append(sum.Drop, c.Drop...)
		sum.Disk.SyncDelay += c.Disk.SyncDelay
		sum.Disk.FailSync = sum.Disk.FailSync || c.Disk.FailSync
		sum.Disk.Full = sum.Disk.Full || c.Disk.Full
		sum.Disk.Quota = sum.Disk.Quota.Tighter(c.Disk.Quota)
	}
	slices.SortStableFunc(sum.Drop, func(a, b firewall.Rule) int { return a.Source.Compare(b.Source) })
	sum.Drop = slices.Compact(sum.Drop)
	if a.owed++; a.owed == 1 {
		a.caughtUp = new(time.Time)
	}
	_ = a.encoder.Encode(sum) // If the agent is gone, serve is about to notice.
}

// impose returns once i is in force, with the function that lifts it.
func (h *hub) impose(i impairment) (lift func() error, err error) {
	return func() error { return h.set(&i, false) }, h.set(&i, true)
}

func (h *hub) set(i *impairment, active bool) error {
	h.mu.Lock()
	if h.active[i] = true; !active {
		delete(h.active, i)
	}
	agents := slices.Collect(maps.Keys(h.agents))
	for _, a := range agents {
		h.tell(a)
	}
	h.mu.Unlock()

	deadline := time.Now().Add(agentTimeout)
	for _, a := range agents {
		if err := h.await(a, deadline); err != nil {
			return err
		}
	}
	return nil
}

// behind notes the agents that have yet to apply their conditions. The function
// that it returns says when each did, or gives the present if it still hasn't.
func (h *hub) behind() (caughtUp func() map[netip.Addr]time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	pending := map[netip.Addr]*time.Time{}
	for a := range h.agents {
		if a.owed > 0 {
			pending[a.host] = a.caughtUp
		}
	}
	return func() map[netip.Addr]time.Time {
		h.mu.Lock()
		defer h.mu.Unlock()
		times := map[netip.Addr]time.Time{}
		for host, at := range pending {
			times[host] = cmp.Or(*at, time.Now())
		}
		return times
	}
}

// await waits until an agent has answered, gone or frozen. One that is frozen
// finds its conditions waiting when it wakes. Until then its kernel takes packets.
func (h *hub) await(a *remoteAgent, deadline time.Time) error {
	for ; time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		h.mu.Lock()
		settled, failure := a.owed == 0 || !h.agents[a], a.failure
		h.mu.Unlock()
		if failure != "" {
			return fmt.Errorf("impair %s: %s", a.host, failure)
		}
		if settled || h.frozen(a.host) {
			return nil
		}
	}
	return fmt.Errorf("impair %s: no answer in %v", a.host, agentTimeout)
}
