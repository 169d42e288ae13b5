package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/operator"
)

// These tests run real nodes, in processes of their own. If they imported the server, `go mod tidy`
// would download its storage engine and Raft for every program that imports the client.

const testShards = 4

// nodes are the addresses of a cluster that the tests and examples share.
var nodes []string

var nodeProgram string

// buildNode builds nodeProgram, with the race detector if the tests have it.
func buildNode() {
	info, _ := debug.ReadBuildInfo()
	race := fmt.Sprint("-race=", slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}))
	output, err := exec.Command("go", "build", race, "-o", nodeProgram, "../internal/localcluster/clustertest/tunednode").CombinedOutput()
	if err != nil {
		log.Fatalf("building a node: %v\n%s", err, output)
	}
}

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "tideline-client-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	nodeProgram = filepath.Join(dir, "node")
	buildNode()
	shared := startCluster(dir, time.Hour)
	defer shared.stopAll()
	nodes = shared.addrs
	m.Run()
}

type cluster struct {
	addrs []string
	stop  map[string]func()
}

func startCluster(dir string, retention time.Duration) cluster {
	return startTunedCluster(dir, retention, nil)
}

// startTunedCluster takes fields of node.Tuning by name.
func startTunedCluster(dir string, retention time.Duration, tuning map[string]any) cluster {
	c := cluster{addrs: freeAddrs(3), stop: make(map[string]func())}
	config := must(json.Marshal(map[string]any{"Join": c.addrs, "Shards": testShards, "Retention": retention, "MaxEventBytes": 1 << 20, "Tuning": tuning}))
	for i, addr := range c.addrs {
		cmd := exec.Command(nodeProgram, filepath.Join(dir, fmt.Sprint(i)), addr, string(config))
		cmd.Stderr = os.Stderr
		input := must(cmd.StdinPipe())
		var running sync.WaitGroup
		running.Go(func() {
			if err := cmd.Run(); err != nil {
				log.Fatalf("node %s: %v", addr, err)
			}
		})
		c.stop[addr] = func() {
			input.Close()
			running.Wait()
		}
	}
	admin := must(client.New(client.Config{Addrs: c.addrs, Timeout: time.Minute}))
	defer admin.Close()
	must(operator.New(admin).Init(context.Background()))
	return c
}

// ownCluster starts a cluster for a test that would disturb the shared one.
func ownCluster(t *testing.T, retention time.Duration) cluster {
	t.Parallel()
	c := startCluster(t.TempDir(), retention)
	t.Cleanup(c.stopAll)
	return c
}

func (c cluster) stopAll() {
	var stopping sync.WaitGroup
	for _, stop := range c.stop {
		stopping.Go(stop)
	}
	stopping.Wait()
}

// Hosts count from a random one, in case another run of these tests is under way.
var (
	firstHost = rand.Uint32N(1 << 21)
	hosts     atomic.Uint32
)

// The addresses of a test that has yet to start its nodes must not be given to another.
func TestNoTwoNodesOfTheTestsShareAnAddress(t *testing.T) {
	given := map[string]bool{}
	for range 2000 {
		addr := freeAddrs(1)[0]
		if given[addr] {
			t.Fatalf("%s was given out twice", addr)
		}
		given[addr] = true
	}
}

// freeAddrs gives each node a host of its own. A port that the kernel had found free could be taken before its node starts.
func freeAddrs(n int) (addrs []string) {
	for range n {
		host := 64<<16 + firstHost + hosts.Add(1)
		addrs = append(addrs, fmt.Sprintf("127.%d.%d.%d:7390", byte(host>>16), byte(host>>8), byte(host)))
	}
	return addrs
}

// connect returns a client, and a context that bounds the whole test.
func connect(t *testing.T, config client.Config) (context.Context, *client.Client) {
	t.Helper()
	if config.Addrs == nil {
		config.Addrs = nodes
	}
	c := must(client.New(config))
	t.Cleanup(func() { c.Close() })
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx, c
}

var names atomic.Int64

// newName returns a name that no other test, or run of this one, has used.
func newName() string { return fmt.Sprintf("name-%d.", names.Add(1)) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func writerOf(ctx context.Context, c *client.Client, name string) string {
	_, replicas := c.Route(must(c.Cluster(ctx)).ShardOf(name))
	return replicas[0]
}

// next returns the watcher's next event other than a progress mark.
func next(ctx context.Context, w *client.Watcher) client.Event {
	for {
		if e := must(w.Next(ctx)); e.Type != client.Progress {
			return e
		}
	}
}

// A firewall is a dialer that can silently drop what a client sends to some nodes.
type firewall struct{ blocked sync.Map }

func (f *firewall) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return &filteredConn{Conn: conn, addr: addr, firewall: f}, nil
}

type filteredConn struct {
	net.Conn
	addr     string
	firewall *firewall
	stuck    atomic.Bool // TCP would not deliver anything after a hole.
}

func (c *filteredConn) Write(p []byte) (int, error) {
	if _, blocked := c.firewall.blocked.Load(c.addr); blocked || c.stuck.Load() {
		c.stuck.Store(true)
		return len(p), nil
	}
	return c.Conn.Write(p)
}
