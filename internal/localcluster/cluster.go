// Package localcluster runs a cluster on this machine, a real process for each
// node, for `tideline dev`, the bench and the tests.
//
// It does only what an operator could: it starts the tideline program, sends it
// signals, asks nodes for their status, and reads what the operating system
// says about them. Everything lives in one directory:
//
//	node0/     node 0's data
//	node0.log  its output, from every start
//
// On Linux the nodes die with the process that started them, however it ends.
// All methods are safe for concurrent use.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/operator"
)

// Config describes a cluster. Its zero value is three nodes of this program.
type Config struct {
	// Binary is the tideline program. The default is the running one.
	Binary string
	// Command is the subcommand that runs a node. The default is "serve".
	Command string
	// Args are more flags for every node, and Env more of its environment.
	Args, Env []string
	// NodeArgs are more flags for each node, by index.
	NodeArgs [][]string
	// Dir holds the data and the logs. A cluster already in it is restarted,
	// given the same Port. The default is a new directory that Close removes.
	Dir string

	Nodes int
	// Shards and Retention are left to the nodes if zero.
	Shards    int
	Retention time.Duration

	// CPUs holds each node, by index, to some CPUs at every start: see DivideCores.
	// A node beyond its end shares those of this process.
	CPUs []CPUSet

	// Port is node 0's, and the others count up from it. 0 picks free ports.
	Port int
	// OwnHosts gives each node a loopback address of its own, so that a packet's
	// source says who sent it. Clients remain 127.0.0.1. It needs Linux.
	OwnHosts bool
	// Secure turns on TLS and tokens, with certificates made for the purpose.
	Secure bool
}

// A Cluster is a set of node processes.
type Cluster struct {
	config    Config
	temporary bool
	founders  []string
	crashes   chan error
	crashed   atomic.Bool

	mu     sync.Mutex
	nodes  []*Node
	claims []net.Listener
}

// Start starts the nodes and returns when every shard is served.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := New(config)
	if err != nil {
		return nil, err
	}
	if err := c.Boot(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// New lays out a cluster and starts nothing. Boot starts it.
func New(config Config) (c *Cluster, err error) {
	config.Command = cmp.Or(config.Command, "serve")
	config.Nodes = cmp.Or(config.Nodes, 3)
	if config.Binary == "" {
		if config.Binary, err = os.Executable(); err != nil {
			return nil, fmt.Errorf("find the tideline program: %w", err)
		}
	}
	c = &Cluster{config: config, temporary: config.Dir == "", crashes: make(chan error, 16)}
	if c.temporary {
		c.config.Dir, err = os.MkdirTemp("", "tideline-cluster-")
	} else {
		err = os.MkdirAll(config.Dir, 0o755)
	}
	if err != nil {
		return nil, fmt.Errorf("make the cluster's directory: %w", err)
	}
	for range config.Nodes {
		n, err := c.newNode()
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		c.founders = append(c.founders, n.Addr)
	}
	return c, nil
}

// Boot starts every node, founds the cluster if it is new, and returns when every shard is served.
func (c *Cluster) Boot(ctx context.Context) error {
	for _, n := range c.Nodes() {
		if err := n.Start(); err != nil {
			return err
		}
	}
	if err := c.Init(ctx); err != nil {
		return err
	}
	return c.WaitServing(ctx)
}

// Init founds a cluster on the nodes, which must have been started, unless any is in one.
func (c *Cluster) Init(ctx context.Context) error {
	return c.poll(ctx, func() error {
		statuses := c.Statuses(ctx)
		if slices.ContainsFunc(statuses, func(s *api.NodeStatus) bool { return s.GetCluster() != 0 }) {
			return nil
		}
		if i := slices.Index(statuses, nil); i >= 0 {
			return fmt.Errorf("node %d doesn't answer", i)
		}
		admin, err := c.operator()
		if err != nil {
			return err
		}
		defer admin.Close()
		ctx, cancel := context.WithTimeout(ctx, statusTimeout) // So that a crash is soon noticed.
		defer cancel()
		_, err = operator.New(admin).Init(ctx)
		return err
	})
}

// Add starts one more node, which joins the others. It doesn't wait for that.
func (c *Cluster) Add() (*Node, error) {
	n, err := c.newNode()
	if err != nil {
		return nil, err
	}
	return n, n.Start()
}

func (c *Cluster) newNode() (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := len(c.nodes)
	addr, err := c.freeAddr(index)
	if err != nil {
		return nil, err
	}
	dir := filepath.Join(c.config.Dir, "node"+strconv.Itoa(index))
	n := &Node{Index: index, Addr: addr, Dir: dir, Log: dir + ".log", cluster: c}
	n.memory = fmt.Sprintf("/dev/shm/tideline-node-%016x", rand.Uint64())
	if c.config.Secure {
		if err := n.issueCerts(); err != nil {
			return nil, err
		}
	}
	c.nodes = append(c.nodes, n)
	return n, nil
}

// Random ports come from below those that the kernel gives to outgoing
// connections, one of which could otherwise take a node's port while it is down.
const lowestPort, highestPort = 10000, 32000

// ClientHost is where every client's packets come from.
var ClientHost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// OwnHost returns the address that Config.OwnHosts gives the node with this index.
func OwnHost(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 0, byte((index + 2) >> 8), byte(index + 2)})
}

func (c *Cluster) freeAddr(index int) (addr string, err error) {
	host := ClientHost.String()
	if c.config.OwnHosts {
		host = OwnHost(index).String()
	}
	if c.config.Port != 0 {
		addr = net.JoinHostPort(host, strconv.Itoa(c.config.Port+index))
		return addr, c.checkFree(addr)
	}
	for range 100 {
		addr = net.JoinHostPort(host, strconv.Itoa(lowestPort+rand.IntN(highestPort-lowestPort)))
		if err = c.claim(addr); err == nil {
			break
		}
	}
	return addr, err
}

// ReserveAddr returns a free address that no local cluster, and no other call of this, takes until release is called.
func ReserveAddr() (addr string, release func(), err error) {
	c := new(Cluster)
	addr, err = c.freeAddr(0)
	return addr, c.releaseClaims, err
}

// claim keeps other local clusters from choosing a free address while its node is
// starting or down. The claim lasts until Close, and is Linux's alone.
func (c *Cluster) claim(addr string) error {
	if runtime.GOOS == "linux" {
		lock, err := net.Listen("unix", "@tideline-"+addr)
		if err != nil {
			return err
		}
		c.claims = append(c.claims, lock)
	}
	return c.checkFree(addr)
}

func (c *Cluster) releaseClaims() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, lock := range c.claims {
		lock.Close()
	}
	c.claims = nil
}

func (c *Cluster) checkFree(addr string) error {
	if slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.Addr == addr }) {
		return fmt.Errorf("%s belongs to another node", addr)
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return fmt.Errorf("%w: stop what uses it, or choose another port", err)
	}
	return listener.Close()
}

// args is a node's command line, which is the same at every start.
func (c *Cluster) args(n *Node) []string {
	args := []string{c.config.Command, "--data", n.Dir, "--listen", n.Addr, "--join", strings.Join(c.founders, ",")}
	// Even when empty, so that a TIDELINE_CERTS meant for another cluster has no say.
	certs := ""
	if c.config.Secure {
		certs = n.Certs()
	}
	args = append(args, "--certs="+certs)
	if c.config.Shards != 0 {
		args = append(args, "--shards", strconv.Itoa(c.config.Shards))
	}
	if c.config.Retention != 0 {
		args = append(args, "--retention", c.config.Retention.String())
	}
	if n.Index < len(c.config.NodeArgs) {
		args = append(args, c.config.NodeArgs[n.Index]...)
	}
	return append(args, c.config.Args...)
}

// Binary returns the tideline program that the nodes run.
func (c *Cluster) Binary() string { return c.config.Binary }

// Dir returns the directory that holds the data and the logs.
func (c *Cluster) Dir() string { return c.config.Dir }

// Nodes returns every node ever added, running or not, by index.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Node returns the node with this index, which must exist.
func (c *Cluster) Node(index int) *Node { return c.Nodes()[index] }

// Addrs returns the addresses of Nodes.
func (c *Cluster) Addrs() []string {
	var addrs []string
	for _, n := range c.Nodes() {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// Crashes reports nodes that exit without being asked to, each with the end of
// its log. Reports that no one takes are dropped after the first few.
func (c *Cluster) Crashes() <-chan error { return c.crashes }

// Stop asks every node to stop, and waits. Those left when ctx ends are killed.
func (c *Cluster) Stop(ctx context.Context) error {
	nodes := c.Nodes()
	errs := make([]error, len(nodes))
	var wg sync.WaitGroup
	for i, n := range nodes {
		wg.Go(func() { errs[i] = n.Stop(ctx) })
	}
	wg.Wait()
	return errors.Join(errs...)
}

// Close kills the nodes, and removes the directory if it was temporary. If a
// node has crashed, the logs stay: the reason may be far from the end, or in another's.
func (c *Cluster) Close() (err error) {
	CutPower(c.Nodes()...)
	c.releaseClaims()
	if !c.temporary {
		return nil
	}
	if !c.crashed.Load() {
		return os.RemoveAll(c.config.Dir)
	}
	entries, err := os.ReadDir(c.config.Dir)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".log" {
			err = errors.Join(err, os.RemoveAll(filepath.Join(c.config.Dir, entry.Name())))
		}
	}
	return err
}
