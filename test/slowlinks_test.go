//go:build slow

package test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// throttle returns an address that passes each connection on to addr, at so many Mbit/s each way.
func throttle(t *testing.T, addr string, mbits time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	pass := func(from, to net.Conn) {
		defer from.Close()
		defer to.Close()
		for buffer := make([]byte, 16<<10); ; {
			n, err := from.Read(buffer)
			if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
				return
			}
			time.Sleep(time.Duration(n) * 8 * time.Microsecond / mbits)
		}
	}
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			if out, err := net.Dial("tcp", addr); err != nil {
				in.Close()
			} else {
				go pass(in, out)
				go pass(out, in)
			}
		}
	}()
	return listener.Addr().String()
}

// Each of the holder's links has a batch in its way that takes 16 s to send.
func TestAHoldersOwnAppendsDoNotCostItsLease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	slow := map[string]string{}
	for _, addr := range c.addrs {
		slow[addr] = throttle(t, addr, 2)
	}
	holder, err := client.New(client.Config{Addrs: c.addrs, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", slow[addr])
	}})
	check(t, err)
	defer holder.Close()
	lease, err := holder.Register(deadline(t), client.Instance{Service: "billing", Name: "a", TTL: 5 * time.Second}, client.LeaseOptions{})
	check(t, err)

	batch, stored := slices.Repeat([][]byte{make([]byte, 1000_000)}, 4), make(chan error, shards)
	for shard, name := uint32(0), "s"; shard < shards; name += "s" {
		if api.ShardOf(name, shards) == shard {
			check(t, holder.AppendAsync(deadline(t), name, func(_ client.Ack, err error) { stored <- err }, batch...))
			shard++
		}
	}
	check(t, <-stored)
	check(t, holder.Renew(deadline(t), "billing", "a", lease.Incarnation()))
}
