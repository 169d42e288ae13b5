package xds

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	corepb "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	discoverypb "github.com/envoyproxy/go-control-plane/envoy/service/discovery/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

// ask begins a stream, and returns its first answer. It calls again while the node says UNAVAILABLE.
func (c cluster) ask(r *discoverypb.DiscoveryRequest) (discoverypb.AggregatedDiscoveryService_StreamAggregatedResourcesClient, *discoverypb.DiscoveryResponse) {
	c.t.Helper()
	for {
		call, err := discoverypb.NewAggregatedDiscoveryServiceClient(c.conn).StreamAggregatedResources(c.ctx, grpc.WaitForReady(true))
		check(c.t, err)
		_ = call.Send(r) // Recv has the error.
		answer, err := call.Recv()
		if status.Code(err) != codes.Unavailable {
			check(c.t, err)
			return call, answer
		}
	}
}

// Each acknowledgement repeats all the names, so a few fill the stream's window.
func TestACallerThatAcknowledgesEachListBeforeItReadsOnGetsThemAll(t *testing.T) {
	c := start(t, false)
	var err error
	c.conn, err = grpc.NewClient(c.Addrs()[0], grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	check(t, err)
	defer c.conn.Close()
	request := asking(endpointsKind)
	for i := range maxNames {
		request.ResourceNames = append(request.ResourceNames, fmt.Sprint("app/", i, strings.Repeat("x", 200)))
	}
	call, _ := c.ask(request)
	for got := 1; got < maxNames; got++ {
		if got < 300 { // The rest would only take time.
			_ = call.Send(request)
		}
		if _, err := call.Recv(); status.Code(err) == codes.Unavailable {
			call, _ = c.ask(request)
			got = 0
		} else if err != nil {
			t.Fatalf("after %d lists: %v", got, err)
		}
	}
}

func TestARefusedNameEndsNoStreamThatServesOtherTargets(t *testing.T) {
	c := start(t, false)
	nodeJS := asking(listenerKind, "other/web")
	nodeJS.Node = &corepb.Node{UserAgentName: "gRPC Node Pure JS"}
	for _, request := range []*discoverypb.DiscoveryRequest{asking(listenerKind, "app/web", "other/web", "not a name"), nodeJS} {
		call, answer := c.ask(request)
		if want := min(len(request.ResourceNames), 2); len(answer.Resources) != want {
			t.Errorf("%q got %d listeners", request.ResourceNames, len(answer.Resources))
		}
		check(t, call.Send(asking(clusterKind, "other/web")))
		_, err := call.Recv()
		check(t, err)
		both := &caller{cluster: c, call: call, request: asking(endpointsKind, "app/web", "other/web")}
		check(t, call.Send(both.request))
		if before := both.gets(first); !slices.Equal(slices.Compact(before), []string{"other/web is PermissionDenied"}) {
			t.Errorf("before its list, it got %q", before)
		}
	}
}
