package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
	grpcresolver "google.golang.org/grpc/resolver"
	"google.golang.org/grpc/serviceconfig"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/resolver"
)

const (
	fleetTTL = 3 * time.Second
	// promptly is how long after its TTL a dead instance must be marked or expired.
	promptly = 3 * time.Second
)

// A fleet is a service whose instances each have a client of their own. The first also holds a lock.
type fleet struct {
	cluster
	dnsAddr  string
	observer *client.Client
	machines []*client.Client
	leases   []*client.Lease
}

const fleetService, fleetLocks = "app/web", "app/locks"

var fleetLock = client.Instance{Service: fleetLocks, Name: "leader", TTL: fleetTTL}

func endpointOf(i int) string { return fmt.Sprintf("10.0.0.1:%d", 1000+i) }

// startFleet has the last node serve DNS, and deals the nodes to three zones if there are six.
func startFleet(t *testing.T, nodes, size int) *fleet {
	f, args := &fleet{dnsAddr: freeAddr(t)}, make([][]string, nodes)
	if nodes == 6 {
		for i := range args {
			args[i] = []string{"--zone", fmt.Sprint("zone-", i%3)}
		}
	}
	args[nodes-1] = append(args[nodes-1], "--dns-listen", f.dnsAddr, "--dns-prefix", "app/")
	f.cluster = startCluster(t, localcluster.Config{Nodes: nodes, NodeArgs: args})
	f.observer = f.newClient()
	for i := range size {
		f.machines = append(f.machines, f.newClient())
		f.leases = append(f.leases, f.keep(f.machines[i], client.Instance{Service: fleetService, Name: fmt.Sprint(i), Endpoint: endpointOf(i), TTL: fleetTTL}, false))
	}
	lock := f.keep(f.machines[0], fleetLock, true)
	registered := time.Now()
	eventually(t, "every lease is renewed, so that its client counts for a crowd", func() bool {
		return !slices.ContainsFunc(append(f.leases, lock), func(l *client.Lease) bool { return l.Status().Renewed.Before(registered) })
	})
	return f
}

func (c cluster) newClient() *client.Client {
	cl, err := client.New(client.Config{Addrs: c.Addrs(), Timeout: patience})
	check(c.t, err)
	c.t.Cleanup(func() { cl.Close() })
	return cl
}

func (f *fleet) keep(c *client.Client, in client.Instance, ifAbsent bool) *client.Lease {
	lease, err := c.Register(deadline(f.t), in, client.LeaseOptions{IfAbsent: ifAbsent})
	check(f.t, err)
	return lease
}

// awaitPromptly fails unless done holds within a TTL and 3 s of the later of now and the last change of the
// service's writer. A writer that a busy machine has stalled says so, and the time then starts again too.
func (c cluster) awaitPromptly(what, service string, observer *client.Client, done func() bool) {
	c.t.Helper()
	began := time.Now()
	var writer *localcluster.Node
	for since := began; ; time.Sleep(50 * time.Millisecond) {
		asked := time.Now()
		if done() {
			c.t.Logf("%s after %v", what, time.Since(began).Round(10*time.Millisecond))
			return
		}
		listing, err := observer.Discover(deadline(c.t), service, client.DiscoverOptions{})
		check(c.t, err)
		now, _ := c.Writer(deadline(c.t), api.ShardOf(service, shards))
		if now != writer || listing.ExpiryHeldReason.IsTrouble() && listing.ExpiryHeldReason != api.HoldBacklog {
			writer, since = now, time.Now()
		}
		if asked.Sub(since) > fleetTTL+promptly || time.Since(began) > patience {
			c.t.Fatalf("after %v, it is not so that %s: %+v", time.Since(began), what, listing)
		}
	}
}

// lose kills some nodes and the first machines together. The dead must leave every list
// and the lock must pass on, promptly and not early, while the living stay and none expires.
func (f *fleet) lose(machines int, nodes ...*localcluster.Node) {
	t := f.t
	lists := f.lists()
	localcluster.Kill(nodes...)
	for _, machine := range f.machines[:machines] {
		machine.Close()
	}
	var living []string
	for i := machines; i < len(f.machines); i++ {
		living = append(living, endpointOf(i))
	}

	var lockTaken sync.WaitGroup
	defer lockTaken.Wait()
	lockTaken.Go(func() {
		t.Run("lock", func(t *testing.T) {
			c := cluster{f.Cluster, f.in(t)}
			c.awaitPromptly("the lock has passed on", fleetLocks, f.observer, func() bool {
				_, err := f.observer.RegisterOnce(deadline(t), fleetLock, true)
				return err == nil
			})
		})
	})
	f.awaitPromptly("a look-up has only the living", fleetService, f.observer, func() bool {
		listed := lists["a Go look-up"]()
		for i, lease := range f.leases[:machines] {
			if !slices.Contains(listed, endpointOf(i)) && time.Since(lease.Status().Renewed) < fleetTTL {
				t.Fatalf("instance %d has left the list within its TTL", i)
			}
		}
		return slices.Equal(listed, living)
	})
	for way, list := range lists {
		eventually(t, way+" has only the living", func() bool { return slices.Equal(list(), living) })
	}

	all, err := f.observer.Discover(deadline(t), fleetService, client.DiscoverOptions{IncludeUnheard: true})
	check(t, err)
	if len(all.Instances) != len(f.machines) {
		t.Errorf("only %d instances are left, so the dead were not held, and the test shows nothing about marks", len(all.Instances))
	}
	eventually(t, "no answer warns", func() bool {
		listing, err := f.observer.Discover(deadline(t), fleetService, client.DiscoverOptions{})
		return err == nil && !listing.ExpiryHeld
	})
}

// lists returns each way to find the service's endpoints.
func (f *fleet) lists() map[string]func() []string {
	t, node := f.t, f.Node(len(f.Nodes())-1)
	endpoints := func(instances []client.Instance) (list []string) {
		for _, in := range instances {
			list = append(list, in.Endpoint)
		}
		return slices.Sorted(slices.Values(list))
	}
	getJSON := func(path string, into any) {
		if response, err := http.Get("http://" + node.Addr + path + "?service=" + fleetService); err == nil {
			defer response.Body.Close()
			_ = json.NewDecoder(response.Body).Decode(into) // An error leaves a wrong list, which is asked for again.
		}
	}
	view, err := f.observer.View(deadline(t), fleetService)
	check(t, err)
	resolved := new(resolvedAddresses)
	r, err := resolver.New(f.observer).Build(grpcresolver.Target{URL: url.URL{Path: "/" + fleetService}}, resolved, grpcresolver.BuildOptions{})
	check(t, err)
	t.Cleanup(r.Close)

	return map[string]func() []string{
		"a Go look-up": func() []string {
			listing, err := f.observer.Discover(deadline(t), fleetService, client.DiscoverOptions{})
			check(t, err)
			return endpoints(listing.Instances)
		},
		"a view":       func() []string { return endpoints(view.Listing().Instances) },
		"the resolver": resolved.list,
		"HTTP": func() (list []string) {
			var listing struct{ Instances []struct{ Endpoint string } }
			getJSON("/v1/discover", &listing)
			for _, in := range listing.Instances {
				list = append(list, in.Endpoint)
			}
			return slices.Sorted(slices.Values(list))
		},
		"Prometheus": func() (list []string) {
			var groups []struct{ Targets []string }
			getJSON("/v1/prometheus", &groups)
			for _, group := range groups {
				list = append(list, group.Targets...)
			}
			return slices.Sorted(slices.Values(list))
		},
		"DNS": func() (list []string) {
			answer, _, err := (&dns.Client{Net: "tcp"}).Exchange(new(dns.Msg).SetQuestion("web.app.tideline.", dns.TypeSRV), f.dnsAddr)
			if err != nil {
				return nil
			}
			for _, record := range answer.Answer {
				list = append(list, endpointOf(int(record.(*dns.SRV).Port)-1000))
			}
			return slices.Sorted(slices.Values(list))
		},
	}
}

// resolvedAddresses stands in for a gRPC connection.
type resolvedAddresses struct {
	grpcresolver.ClientConn
	mu    sync.Mutex
	addrs []string
}

func (r *resolvedAddresses) UpdateState(state grpcresolver.State) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.addrs = nil
	for _, endpoint := range state.Endpoints {
		r.addrs = append(r.addrs, endpoint.Addresses[0].Addr)
	}
	return nil
}

func (*resolvedAddresses) ReportError(error)                                    {}
func (*resolvedAddresses) ParseServiceConfig(string) *serviceconfig.ParseResult { return nil }

func (r *resolvedAddresses) list() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Sorted(slices.Values(r.addrs))
}

func TestAnInstanceThatDiesWithANodeLeavesEveryListAndItsLock(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3, 3)
	f.lose(1, f.Node(0))
}

func TestAThirdOfAServiceThatDiesAtOnceLeavesEveryListAndStatusPasses(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3, 48)
	f.lose(16)
	eventually(t, "status passes", func() bool { return len(f.start("status").finish(0)[0].Problems) == 0 })
}

func TestTheInstancesOfADeadZoneLeaveEveryList(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 6, 9)
	f.lose(3, f.Node(0), f.Node(3))
}

func TestALingeringInstanceOutlastsAFreezeAndThenExpires(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	watch := c.start("watch", "--service", "lone")
	holder := c.start("register", "lone", "a", "--endpoint", "a:1", "--ttl", "1s", "--linger", "1h")
	incarnation := holder.next("registered").Incarnation
	watch.next("registered")

	for _, step := range []struct {
		signal  syscall.Signal
		unheard bool
	}{{syscall.SIGSTOP, true}, {syscall.SIGCONT, false}} {
		holder.signal(step.signal)
		if change := watch.next("updated"); change.Unheard != step.unheard || change.Incarnation != incarnation {
			t.Fatalf("after %v, the watch got %+v", step.signal, change)
		}
	}

	response, err := http.Post("http://"+c.Node(0).Addr+"/v1/register", "application/json",
		strings.NewReader(`{"registration": {"service": "brief", "instance": "b", "ttl_ms": 1000, "linger_ms": 2000}}`))
	check(t, err)
	response.Body.Close()
	brief := c.start("watch", "--service", "brief")
	if listed := brief.next("registered"); !listed.Unheard {
		brief.next("updated")
	}
	if expiry := brief.next("expired"); !expiry.Unheard {
		t.Errorf("it expired without a mark: %+v", expiry)
	}
	c.start("register", "lone", "a", "--endpoint", "a:1", "--linger", "25h").finish(2)
}

// The example's owner of an execution is a lock with a TTL of 3 s, which the gateway follows by a view.
func TestTheGoExampleResumesAnExecutionWhoseWorkerDiedWithANode(t *testing.T) {
	t.Parallel()
	bin := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", bin, "../examples/go/...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c, listen := startCluster(t, localcluster.Config{}), freeAddr(t)
	observer := c.newClient()
	example := func(name string, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), filepath.Join(bin, name), append(args, "-addr", c.Node(2).Addr)...)
		check(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd
	}
	listed := func(service string) []client.Instance {
		listing, err := observer.Discover(deadline(t), service, client.DiscoverOptions{})
		check(t, err)
		return listing.Instances
	}
	example("gateway", "-listen", listen)
	stuck := example("worker", "-step", "1h")
	eventually(t, "the gateway listens", func() bool {
		response, err := http.Get("http://" + listen)
		return err == nil && response.Body.Close() == nil
	})
	steps := make(chan string, 1)
	go func() {
		var text []byte
		if response, err := http.Post("http://"+listen+"/executions/17", "", nil); err == nil {
			defer response.Body.Close()
			text, _ = io.ReadAll(response.Body)
		}
		steps <- string(text)
	}()
	eventually(t, "the execution has an owner", func() bool { return len(listed("executions/17")) == 1 })
	example("worker", "-step", "1ms")
	eventually(t, "there is a second worker", func() bool { return len(listed("workers")) == 2 })

	c.Node(0).Kill()
	check(t, stuck.Process.Kill())
	c.awaitPromptly("the execution has been resumed and done", "executions/17", observer, func() bool { return len(steps) > 0 })
	if got := <-steps; strings.Count(got, "\n") != 4 || !strings.Contains(got, "done at") {
		t.Errorf("the caller got:\n%s", got)
	}
}
