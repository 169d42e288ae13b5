package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

func TestAppendsWaitForRoomForTheirKeys(t *testing.T) {
	t.Parallel()
	own := startTunedCluster(t.TempDir(), time.Hour, map[string]any{"MaxKeys": 40, "KeyLifetime": time.Second})
	t.Cleanup(own.stopAll)
	ctx, c := connect(t, client.Config{Addrs: own.addrs})
	const count = 100
	for i := range count {
		if _, err := c.AppendWith(ctx, "s", client.AppendOptions{IdempotencyKey: fmt.Sprint("call ", i)}, []byte("x")); err != nil {
			t.Fatalf("call %d: %v", i, err)
		}
	}
	results := make(chan error, count)
	for i := range count {
		o := client.AppendOptions{IdempotencyKey: fmt.Sprint("async ", i)}
		if err := c.AppendAsyncWith(ctx, "s", o, func(_ client.Ack, err error) { results <- err }, []byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	for range count {
		if err := <-results; err != nil {
			t.Fatal(err)
		}
	}
}
