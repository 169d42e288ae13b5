//go:build slow

package resolver_test

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	grpcresolver "google.golang.org/grpc/resolver"
	"google.golang.org/grpc/serviceconfig"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/resolver"
)

// A waitingConn stands in for a gRPC connection, and only notes that it has been given a list.
type waitingConn struct {
	grpcresolver.ClientConn
	told chan struct{}
}

func (c waitingConn) UpdateState(grpcresolver.State) error {
	select {
	case c.told <- struct{}{}:
	default:
	}
	return nil
}

func (waitingConn) ReportError(error)                                    {}
func (waitingConn) ParseServiceConfig(string) *serviceconfig.ParseResult { return nil }

func TestAConnectionHasItsLastListHoweverManyOthersWentIdle(t *testing.T) {
	if knownbug.Expect(t, "resolver-forgets-beyond-its-limit", "woke in an outage with no list") {
		return
	}
	cluster := clustertest.Start(t, localcluster.Config{Shards: 1})
	c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	check(t, err)
	defer c.Close()
	// wake does what gRPC does for a connection that makes a call and then goes idle again.
	wake := func(service string, patience time.Duration) (told bool) {
		conn := waitingConn{told: make(chan struct{}, 1)}
		target := grpcresolver.Target{URL: url.URL{Scheme: resolver.Scheme, Path: "/" + service}}
		r, err := resolver.New(c).Build(target, conn, grpcresolver.BuildOptions{})
		check(t, err)
		defer r.Close()
		select {
		case <-conn.told:
			return true
		case <-time.After(patience):
			return false
		}
	}

	instance(t, c, time.Hour)
	services := []string{"payments/api"}
	for i := range 1024 {
		services = append(services, fmt.Sprint("other/", i))
	}
	for _, service := range services {
		if !wake(service, time.Minute) {
			t.Fatalf("%s got no list from a cluster that is well", service)
		}
	}

	localcluster.Kill(cluster.Nodes()...)
	if !wake(services[0], 3*time.Second) {
		t.Error("the first connection woke in an outage with no list")
	}
}
