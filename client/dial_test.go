package client_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

func TestAnErrorSaysThatNoNameServerAnswers(t *testing.T) {
	t.Parallel()
	silent := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		<-t.Context().Done()
		return nil, net.ErrClosed
	}}
	_, c := connect(t, client.Config{Addrs: []string{"nodes.test:7400"}}.WithResolver(silent))
	for _, wait := range []time.Duration{500 * time.Millisecond, time.Second} { // The first dial is given up between the two.
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		if _, err := c.Cluster(ctx); err == nil || !strings.Contains(err.Error(), "no name server has answered the look-up of nodes.test") {
			t.Errorf("got %v", err)
		}
	}
}
