//go:build slow

package test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

// Between them, the watchers have all of their token's room for answers.
func TestWatchersThatStopReadingHoldUpNoReadOfTheirToken(t *testing.T) {
	c := startCluster(t, localcluster.Config{Args: []string{"--max-token-memory", "64MiB"}})
	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	store := func(stream string, bytes int) {
		check(t, errOf(service.Append(deadline(t), &api.AppendRequest{Stream: stream, Events: [][]byte{make([]byte, bytes)}})))
	}
	store("other", 50_000)
	for range 100 {
		get(t, c.addrs[0], c.addrs[0], "/v1/watch?stream=big")()
	}
	for range 30 {
		store("big", 1_000_000)
		time.Sleep(200 * time.Millisecond)
		began := time.Now()
		_, err := service.ReadLast(deadline(t), &api.ReadLastRequest{Stream: "other", Count: 1})
		if took := time.Since(began); took > 2*time.Second {
			t.Fatalf("a read of another stream waited %v: %v", took, err)
		}
	}
}

func TestWatchersThatStopReadingFailNoRenewalOfTheirToken(t *testing.T) {
	c := startCluster(t, localcluster.Config{Args: []string{"--max-token-memory", "64MiB"}})
	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	stopped, err := grpc.NewClient(c.addrs[0], grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	check(t, err)
	defer stopped.Close()
	first, err := service.Append(deadline(t), &api.AppendRequest{Stream: "big", Events: [][]byte{nil}})
	check(t, err)
	for range 300 {
		check(t, errOf(service.Append(deadline(t), &api.AppendRequest{Stream: "big", Events: [][]byte{make([]byte, 2000)}})))
	}
	renewals := &api.RenewManyRequest{Leases: slices.Repeat([]*api.LeaseRequest{{Service: "web", Instance: "a", Incarnation: 1}}, api.MaxManyRequests)}
	for range 90 { // Newcomers take the room of those that are ended.
		for range 20 {
			// This fails if the node has just closed their connection, as it may.
			_, _ = api.NewTidelineClient(stopped).Watch(t.Context(), &api.WatchRequest{Source: &api.WatchRequest_Stream{Stream: "big"}, After: first.Cursor})
		}
		time.Sleep(60 * time.Millisecond)
		check(t, errOf(service.RenewMany(deadline(t), renewals)))
	}
}
