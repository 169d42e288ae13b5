package client_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/operator"
)

// throughATunnel is for a caller that has a tunnel to one node, and a cluster of its own at the addresses that the nodes advertise.
func throughATunnel(far cluster) client.Config {
	const tunnel = "tunnel:1"
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		to := far.addrs[0]
		if addr != tunnel {
			to = nodes[slices.Index(far.addrs, addr)]
		}
		return new(net.Dialer).DialContext(ctx, "tcp", to)
	}
	return client.Config{Addrs: []string{tunnel}, Dial: dial}
}

func TestAnUpgradeFinishesThroughATunnelBesideAnotherCluster(t *testing.T) {
	ctx, c := connect(t, throughATunnel(ownCluster(t, time.Hour)))
	if version, err := operator.New(c).FinishUpgrade(ctx); err != nil || version != api.NewestClusterVersion {
		t.Errorf("got version %d and %v", version, err)
	}
}
