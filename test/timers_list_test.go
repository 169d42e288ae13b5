package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestEveryPageOfTimersButTheLastIsFull(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Config{Shards: 16})
	c, err := client.New(client.Config{Addrs: nodes.Addrs(), Timeout: patience})
	check(t, err)
	defer c.Close()
	const count, largeBytes = 150, 30 << 10
	for prefix, timer := range map[string]func(i int) (stream string, bytes int){
		"large/":  func(i int) (string, int) { return fmt.Sprint(i), largeBytes },
		"skewed/": func(i int) (string, int) { return fmt.Sprint(i / 140), largeBytes },
		"mixed/":  func(i int) (string, int) { return fmt.Sprint(i % 7), i % 2 * largeBytes },
	} {
		var want []string
		var setting errgroup.Group
		setting.SetLimit(8)
		for i := range count {
			name, bytes := timer(i)
			want = append(want, api.TimerKey(prefix+name, fmt.Sprint(i)))
			setting.Go(func() error {
				_, err := c.SetTimerAfter(deadline(t), prefix+name, fmt.Sprint(i), time.Hour, make([]byte, bytes), client.TimerOptions{})
				return err
			})
		}
		check(t, setting.Wait())
		slices.Sort(want)
		for _, limit := range []int{7, 1000} {
			var got []string
			for q, more := (client.TimerQuery{Prefix: prefix, Limit: limit}), true; more; more = q.After != "" {
				page, err := c.ListTimers(deadline(t), q)
				check(t, err)
				bytes := 0
				for _, timer := range page.Timers {
					got, bytes = append(got, api.TimerKey(timer.Stream, timer.ID)), bytes+len(timer.Data)
				}
				isFull := len(page.Timers) == limit || bytes > api.TimerPageBytes-largeBytes
				if q.After = page.Next; len(page.Timers) > limit || bytes > api.TimerPageBytes+largeBytes || page.Next != "" && !isFull {
					t.Fatalf("a page of %s has %d timers of %d, and %d bytes", prefix, len(page.Timers), limit, bytes)
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("pages of %d have %q, want %q", limit, got, want)
			}
		}
	}
}
