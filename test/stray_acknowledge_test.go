package test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestAnAcknowledgeIsPassedOnOnlyToAMemberAndWithItsOwnToken(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	ctx, first := c.grpc(c.root)
	othersToken := c.token("other", client.Rights{Admin: everyName})
	others, othersFirst := c.grpc(othersToken)
	second, err := grpc.NewClient(c.addrs[1], grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(c.trust())))
	check(t, err)
	defer second.Close()

	// A node that stalls says UNAVAILABLE, and takes no token for a moment.
	codeOf := func(call func() error) codes.Code {
		for {
			if code := status.Code(call()); code != codes.Unavailable {
				return code
			}
		}
	}
	var pulse *api.Batch
	if code := codeOf(func() error {
		batches, err := api.NewTidelineClient(second).Consume(ctx, &api.ConsumeRequest{Group: "g@h", Streams: new("s"), TtlMs: 600_000})
		if err == nil {
			pulse, err = batches.Recv()
		}
		return err
	}); code != codes.OK {
		t.Fatalf("joining got %v", code)
	}
	for _, r := range []struct {
		ctx    context.Context
		conn   *grpc.ClientConn
		member string
		want   codes.Code
	}{
		{ctx, first, pulse.Member, codes.OK},
		{others, othersFirst, pulse.Member, codes.NotFound},
		{ctx, first, strings.Replace(pulse.Member, c.addrs[1], clustertest.FreeAddr(t), 1), codes.NotFound},
	} {
		if code := codeOf(func() error {
			return errOf(api.NewTidelineClient(r.conn).Acknowledge(r.ctx, &api.AcknowledgeRequest{Member: r.member}))
		}); code != r.want {
			t.Errorf("%s got %v, want %v", r.member, code, r.want)
		}
	}
	for token, want := range map[string]int{c.root: http.StatusOK, othersToken: http.StatusNotFound} {
		got := http.StatusServiceUnavailable
		for got == http.StatusServiceUnavailable {
			got = c.https(0, token, "/v1/acknowledge", fmt.Sprintf(`{"member": %q}`, pulse.Member)).StatusCode
		}
		if got != want {
			t.Errorf("over HTTP it got %d, want %d", got, want)
		}
	}
}
