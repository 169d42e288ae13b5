package test

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// The shards that work fill a new watch's buffer before the frozen node's shards have answered.
func TestAWatchOfABusyPrefixBeginsInAFailover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	own := c.ownClient()
	frozen, err := c.Writer(deadline(t), 0)
	check(t, err)
	at := c.Node(0)
	if at == frozen {
		at = c.Node(1)
	}
	gateway := api.NewTidelineClient(dialGRPC(t, at))

	load, stop := context.WithCancel(t.Context())
	var loading, busy sync.WaitGroup
	defer loading.Wait()
	defer stop()
	for i := range 4 * shards {
		busy.Add(1)
		loading.Go(func() {
			hasAppended := sync.OnceFunc(busy.Done)
			for load.Err() == nil {
				_, _ = own.Append(load, fmt.Sprint("busy/", i), make([]byte, 16<<10)) // The watches below need no particular event.
				hasAppended()
			}
		})
	}
	busy.Wait()

	firstEventBy := map[string]func(context.Context) error{
		"Go": func(ctx context.Context) error {
			w, err := own.WatchStreams(ctx, "busy/", client.WatchOptions{BufferBytes: 16 << 10})
			if err != nil {
				return err
			}
			defer w.Close()
			return errOf(w.Next(ctx))
		},
		"gRPC": func(ctx context.Context) error {
			w, err := gateway.Watch(ctx, &api.WatchRequest{Source: &api.WatchRequest_Streams{Streams: "busy/"}})
			if err != nil {
				return err
			}
			return errOf(w.Recv())
		},
		"HTTP": func(ctx context.Context) error {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+at.Addr+"/v1/watch?streams=busy/", nil)
			if err != nil {
				return err
			}
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			first, err := bufio.NewReader(response.Body).ReadString('\n')
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("%s: %s", response.Status, first)
			}
			return err
		},
	}
	frozen.Pause()
	defer frozen.Resume()
	var watching sync.WaitGroup
	for way, firstEvent := range firstEventBy {
		watching.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			if err := firstEvent(ctx); err != nil {
				t.Errorf("the watch by %s: %v", way, err)
			}
		})
	}
	watching.Wait()
}
