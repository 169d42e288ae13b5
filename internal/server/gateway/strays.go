package gateway

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/harborline/tideline/api"
)

// A member lives in the gateway that has its Consume call, and a balancer can send its Acknowledge elsewhere,
// as it does when that has a connection of its own. So the node passes the call on, with the caller's own token.

// memberAt is what a caller knows a member by.
func memberAt(name, addr string) string { return name + "@" + addr }

// splitMember is the inverse of memberAt. A group's name may have an @, and ends at the last #.
func splitMember(member string) (name, addr string) {
	if at := strings.LastIndex(member, "@"); at > strings.LastIndex(member, "#") {
		return member[:at], member[at+1:]
	}
	return member, ""
}

// passOn sends an Acknowledge to the member's node. r names no node, so it goes no further than that.
func (g *Gateway) passOn(ctx context.Context, t *tenant, addr string, r *api.AcknowledgeRequest) (*api.AcknowledgeResponse, error) {
	headers, _ := metadata.FromIncomingContext(ctx)
	cluster, err := t.client.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(cluster.Nodes, addr) {
		return nil, errNoMember
	}
	conn, err := t.gateways.at(g, addr)
	if err != nil {
		return nil, err
	}
	return api.NewTidelineClient(conn).Acknowledge(metadata.NewOutgoingContext(ctx, metadata.MD{"authorization": headers.Get("authorization")}), r)
}

// otherGateways is one token's connections to other nodes.
type otherGateways struct {
	mu     sync.Mutex
	byAddr map[string]*grpc.ClientConn
	closed bool
}

func (o *otherGateways) at(g *Gateway, addr string) (*grpc.ClientConn, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return nil, errStopping
	}
	if conn := o.byAddr[addr]; conn != nil {
		return conn, nil
	}
	conn, err := grpc.NewClient("passthrough:///"+addr,
		grpc.WithContextDialer(g.DialNode), grpc.WithTransportCredentials(insecure.NewCredentials()), // DialNode does the TLS.
		grpc.WithIdleTimeout(idleAfter/2),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 2, MaxDelay: time.Second}, MinConnectTimeout: 2 * time.Second,
		}))
	if err != nil {
		return nil, err
	}
	if o.byAddr == nil {
		o.byAddr = map[string]*grpc.ClientConn{}
	}
	o.byAddr[addr] = conn
	return conn, nil
}

func (o *otherGateways) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
	for _, conn := range o.byAddr {
		_ = conn.Close()
	}
}
