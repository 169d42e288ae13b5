package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"syscall"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/faults/firewall"
)

// hubSocket is the hub's name in the rendezvous directory.
const hubSocket = "hub"

// startAgent applies a host's conditions now, and whenever they change.
func startAgent(rendezvous string, host netip.Addr, apply func(conditions) error) (io.Closer, error) {
	conn, err := net.Dial("unix", filepath.Join(rendezvous, hubSocket))
	if err != nil {
		return nil, fmt.Errorf("reach the fault injector: %w", err)
	}
	encoder, decoder := json.NewEncoder(conn), json.NewDecoder(conn)
	obey := func() error {
		var c conditions
		if err := decoder.Decode(&c); err != nil {
			return err
		}
		if err := apply(c); err != nil {
			return encoder.Encode(err.Error())
		}
		return encoder.Encode("")
	}
	if err = encoder.Encode(host); err == nil {
		err = obey()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("reach the fault injector: %w", err)
	}
	go func() {
		for obey() == nil {
		}
	}()
	return conn, nil
}

// A Dialer makes the clients' connections, and is their end of a cut.
type Dialer struct {
	dialer net.Dialer
	agent  io.Closer
}

// NewDialer returns a dialer for any process on this machine, given
// Injector.Rendezvous. For "" it is an ordinary dialer. Set wholeProcess if the connections'
// descriptors will be taken away from Go, or a cut would miss them.
func NewDialer(rendezvous string, wholeProcess bool) (d *Dialer, err error) {
	d = &Dialer{}
	if rendezvous == "" {
		return d, nil
	}
	wall := &firewall.Firewall{WholeProcess: wholeProcess}
	d.dialer.Control = func(network, addr string, socket syscall.RawConn) error {
		useEveryPort(socket)
		return wall.Control(network, addr, socket)
	}
	d.agent, err = startAgent(rendezvous, localcluster.ClientHost, func(c conditions) error { return wall.Drop(c.Drop) })
	return d, err
}

// Dial returns a *net.TCPConn.
func (d *Dialer) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return d.dialer.DialContext(ctx, "tcp", addr)
}

// Close leaves the connections open, and as cut or whole as they are.
func (d *Dialer) Close() error {
	if d.agent == nil {
		return nil
	}
	return d.agent.Close()
}
