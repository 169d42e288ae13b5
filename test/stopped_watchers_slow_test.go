//go:build slow

package test

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/localcluster"
)

// Between them, the watchers have all of their token's room for answers.
func TestWatchersThatStopReadingHoldUpNoReadOfTheirToken(t *testing.T) {
	if knownbug.Expect(t, "stopped-watchers-hold-the-room", "a read of another stream waited") {
		return
	}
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
