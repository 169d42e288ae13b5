package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

// Its links take longer to open than a producer's mark waits. A mark that lacked a shard's offset would be outdated at once.
func TestAKeyMarkOfADistantClientIsAsNewAsANearOnes(t *testing.T) {
	cluster := ownCluster(t, time.Hour)
	ctx, near := connect(t, client.Config{Addrs: cluster.addrs})
	for i := range 20 {
		must(near.Append(ctx, fmt.Sprint("s", i), nil))
	}
	_, far := connect(t, client.Config{Addrs: cluster.addrs[:1], Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		time.Sleep(300 * time.Millisecond)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	known := must(near.Mark(ctx))
	if mark := must(far.KeyMark(ctx, "")); !bytes.Equal(mark.Bytes(), mark.Max(known).Bytes()) {
		t.Errorf("the mark is %v, though %v was known before", mark, known)
	}
}

func TestAKeyMarkForOneNameIsRefusedForAnotherShard(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	cluster, name, other := must(c.Cluster(ctx)), newName(), newName()
	for cluster.ShardOf(other) == cluster.ShardOf(name) {
		other = newName()
	}
	options := client.AppendOptions{IdempotencyKey: "k", Mark: new(must(cluster.ParseMark(must(c.KeyMark(ctx, name)).Bytes())))}
	must(c.AppendWith(ctx, name, options, nil))
	if _, err := c.AppendWith(ctx, other, options, nil); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}

func TestALeaseWithTheLongestNamesHasAFence(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	lease := must(c.Register(ctx, client.Instance{Service: newName(), Name: strings.Repeat("x", 255)}, client.LeaseOptions{IfAbsent: true}))
	must(c.AppendWith(ctx, newName(), client.AppendOptions{Fence: lease.Fence()}, nil))
}
