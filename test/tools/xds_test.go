//go:build tools

package tools

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/xds"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// xdsBootstrap is the file of docs/xds.md.
const xdsBootstrap = `{
  "xds_servers": [{
    "server_uri": %q,
    "channel_creds": [{"type": "tls", "config": {"ca_certificate_file": %q}}],
    "server_features": ["xds_v3"]
  }],
  "node": {"id": "checkout", "locality": {}, "metadata": {"tideline_token": %q}}
}`

// An xdsCaller makes one call to payments/api, and returns who answered. Only with wait does that wait for a list.
type xdsCaller func(wait bool) string

func goXDSCaller(t *testing.T, bootstrap string) xdsCaller {
	stock, err := xds.NewXDSResolverWithConfigForTesting([]byte(bootstrap)) // The usual one reads the environment as the process starts.
	check(t, err)
	conn, err := grpc.NewClient("xds:///payments/api", grpc.WithResolvers(stock), grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return func(wait bool) string {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		var name wrapperspb.StringValue
		check(t, conn.Invoke(ctx, "/test.Backend/Name", &name, &name, grpc.WaitForReady(wait)))
		return name.Value
	}
}

const pythonXDSProgram = `
import sys
import grpc
from google.protobuf.wrappers_pb2 import StringValue

call = grpc.insecure_channel("xds:///payments/api").unary_unary("/test.Backend/Name", response_deserializer=StringValue.FromString)
for wait in sys.stdin:
    print(call(b"", timeout=120, wait_for_ready=wait == "true\n").value, flush=True)
`

func pythonXDSCaller(t *testing.T, bootstrap string) xdsCaller {
	cmd := command(t, "python3", "-c", pythonXDSProgram)
	cmd.Env = append(cmd.Env, "GRPC_XDS_BOOTSTRAP_CONFIG="+bootstrap, "no_grpc_proxy=127.0.0.1")
	cmd.Stderr = t.Output()
	stdin, err := cmd.StdinPipe()
	check(t, err)
	stdout, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(process{cmd: cmd}.kill)
	lines := bufio.NewScanner(stdout)
	return func(wait bool) string {
		if fmt.Fprintln(stdin, wait); !lines.Scan() {
			t.Fatal("the call failed")
		}
		return lines.Text()
	}
}

// reaches calls until all of these backends answer, and no other. No call may fail.
func (call xdsCaller) reaches(t *testing.T, names ...string) {
	t.Helper()
	await(t, func() string {
		seen := map[string]bool{}
		for range 100 {
			seen[call(false)] = true
		}
		return fmt.Sprint(slices.Sorted(maps.Keys(seen)))
	}, fmt.Sprint(names))
}

// startBackend returns a server that answers every call with its name, and its address.
func startBackend(t *testing.T, name string) (*grpc.Server, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if err := stream.RecvMsg(new(wrapperspb.StringValue)); err != nil {
			return err
		}
		return stream.SendMsg(wrapperspb.String(name))
	}))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return server, listener.Addr().String()
}

// A front is one address for all nodes. It passes each connection to the node that is its target at the time.
type front struct {
	addr   string
	target atomic.Pointer[localcluster.Node]
}

func startFront(t *testing.T, first *localcluster.Node) *front {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	f := &front{addr: listener.Addr().String()}
	f.target.Store(first)
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			if node, err := net.Dial("tcp", f.target.Load().Addr); err != nil {
				caller.Close()
			} else {
				go pass(node, caller)
				go pass(caller, node)
			}
		}
	}()
	return f
}

func TestStockResolversFollowXDSThroughARedeployAndTheLossOfANode(t *testing.T) {
	for language, newCaller := range map[string]func(*testing.T, string) xdsCaller{"Go": goXDSCaller, "Python": pythonXDSCaller} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			c, _, _ := startSecure(t, "--xds-prefix", "payments/")
			token, err := c.CreateToken(t.Context(), "checkout", client.Rights{Read: []string{"payments/api"}})
			check(t, err)
			servers, addrs := map[string]*grpc.Server{}, map[string]string{}
			register := func(name, backend, zone string) {
				c.register(client.Instance{Service: "payments/api", Name: name, Endpoint: addrs[backend], Meta: map[string]string{"zone": zone}})
			}
			deploy := func(names ...string) {
				for i, name := range names {
					servers[name], addrs[name] = startBackend(t, name)
					register(name, name, fmt.Sprint("zone-", i%2))
				}
			}
			drain := func(names ...string) {
				for _, name := range names {
					c.register(client.Instance{Service: "payments/api", Name: name, Endpoint: addrs[name], Draining: true})
				}
			}

			deploy("old-1", "old-2")
			front := startFront(t, c.Node(0))
			call := newCaller(t, fmt.Sprintf(xdsBootstrap, front.addr, c.CA(), token))
			call(true)
			call.reaches(t, "old-1", "old-2")

			// Either of the first two would make gRPC reject every later list.
			register("restarted", "old-2", "zone-2")
			c.register(client.Instance{Service: "payments/api", Name: "named", Endpoint: "backend.invalid:80"})
			deploy("new-1", "new-2", "new-3")
			call.reaches(t, "new-1", "new-2", "new-3", "old-1", "old-2")
			drain("old-1", "old-2", "restarted")
			call.reaches(t, "new-1", "new-2", "new-3")
			servers["old-1"].Stop()
			servers["old-2"].Stop()

			// While the caller can reach no node, it keeps its list, and misses a change.
			c.Node(0).Kill()
			deploy("new-4")
			drain("new-1")
			for range 5 {
				call.reaches(t, "new-1", "new-2", "new-3")
				time.Sleep(100 * time.Millisecond)
			}
			front.target.Store(c.Node(1))
			call.reaches(t, "new-2", "new-3", "new-4")
		})
	}
}
