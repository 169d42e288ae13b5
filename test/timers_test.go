package test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// says returns what a command that must succeed has printed.
func (s shell) says(args ...string) string {
	s.t.Helper()
	p := s.start(args...)
	var lines []string
	for text := range p.lines {
		lines = append(lines, text)
	}
	p.finish(0)
	return strings.Join(lines, "\n")
}

func expectText(t *testing.T, got string, want ...string) {
	t.Helper()
	for _, text := range want {
		if !strings.Contains(got, text) {
			t.Errorf("%.500q lacks %q", got, text)
		}
	}
}

func TestTimersOnTheCommandLine(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("timer", "set", "orders/1", "far", "--at", " 2999-01-01 01:00:00+01:00", "replaced")
	c.start("timer", "set", "orders/1", "far", "--at", "2999-01-02T00:00:00Z", "-").feed("kept").finish(0)
	c.run("timer", "set", "other", "cancelled", "--after", "1h")
	if got, want := c.says("timer", "list", "--prefix", "orders/"), `{"stream":"orders/1","id":"far","at":"2999-01-02T00:00:00.000Z","data":"kept"}`; got != want {
		t.Errorf("the list is %s, want %s", got, want)
	}
	expectText(t, c.says("status"), `"timers":{"overdue":0,"overdue_ms":0,"pending":2}`)
	c.run("timer", "cancel", "other", "cancelled")
	c.start("timer", "cancel", "other", "cancelled").fails("no such timer is pending")

	c.run("timer", "set", "orders/1", "soon", "--after", "10ms", "--header", "trace=7", "--if-empty", "woken")
	eventually(t, "the timer has fired", func() bool { return len(c.read("orders/1")) > 0 })
	expectText(t, c.says("read", "orders/1"), `"headers":{"timer":"soon","trace":"7"}`, `"data":"woken"`)
	c.start("timer", "cancel", "orders/1", "soon").fails("it has fired")
	c.start("timer", "set", "orders/1", "soon", "--after", "0s", "--if-empty").fails("condition")
	c.start("timer", "set", "orders/1", "x", "--after", "1s", "--header", "timer=y").fails("use another name")
	c.start("timer", "set", "orders/1", "x", "--after", "1s", strings.Repeat(".", api.MaxTimerBytes+1)).fails("the limit is 32768")
	for _, when := range [][]string{nil, {"--at", "2h"}, {"--at", "2999-01-01"}, {"--after", "-1s"}, {"--after", "1s", "--at", "2999-01-01T00:00:00Z"}} {
		c.start(append([]string{"timer", "set", "orders/1", "x"}, when...)...).finish(2)
	}
	c.run("timer", "set", "orders/2", "no-events", "--after", "1h")
	c.start("delete", "--prefix", "orders/").fails("the 2 streams")
	c.run("delete", "--prefix", "orders/", "--yes")
	if left := c.says("timer", "list"); left != "" {
		t.Errorf("after the deletion there is %s", left)
	}
}

func TestTimersOverHTTPSayWhatTheyReplace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	call := func(path, body string, want int) string {
		t.Helper()
		method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""]
		request, err := http.NewRequestWithContext(deadline(t), method, "http://"+c.Addrs()[0]+path, strings.NewReader(body))
		check(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != want {
			t.Fatalf("%s %s got %s: %s, %v", path, body, response.Status, answer, err)
		}
		return string(answer)
	}
	const timer = `{"stream": "s", "id": "t", `
	call("/v1/set-timer", timer+`"after_ms": 3600000, "data": "aGk="}`, http.StatusOK)
	expectText(t, call("/v1/set-timer", timer+`"after_ms": 0}`, http.StatusBadRequest), "call again with seen=")
	expectText(t, call("/v1/set-timer", timer+`"at_ms": 1800000000}`, http.StatusBadRequest), "check its unit")
	expectText(t, call("/v1/set-timer", timer+`"force": true}`, http.StatusBadRequest), "give at_ms or after_ms")
	expectText(t, call("/v1/timers?stream=s", "", http.StatusOK), `"aGk="`)

	page, err := c.ownClient().ListTimers(deadline(t), client.TimerQuery{})
	check(t, err)
	seen := page.Timers[0].Revision
	expectText(t, call("/v1/cancel-timer", fmt.Sprintf(`%s"seen": %d}`, timer, seen-1), http.StatusBadRequest), "give seen as")
	call("/v1/cancel-timer", fmt.Sprintf(`%s"seen": %d}`, timer, seen), http.StatusOK)
	call("/v1/cancel-timer", timer+`"force": true}`, http.StatusNotFound)
	call("/v1/set-timer", timer+`"after_ms": 0}`, http.StatusBadRequest) // It may be a late copy of the first.
	expectText(t, call("/metrics", "", http.StatusOK), "tideline_timers_pending 0", "tideline_timers_overdue 0", "tideline_timers_fired_total 0")
}

// setTimers sets one in each of n streams, whose payload is its stream's name.
func setTimers(t *testing.T, c *client.Client, n int, at func(i int) time.Time) {
	var setting errgroup.Group
	setting.SetLimit(64)
	ctx := deadline(t)
	for i := range n {
		setting.Go(func() error {
			stream := fmt.Sprint("timed/", i)
			return errOf(c.SetTimer(ctx, stream, "t", at(i), []byte(stream), client.TimerOptions{}))
		})
	}
	check(t, setting.Wait())
}

func pendingTimers(t *testing.T, c *client.Client) (streams []string) {
	for q := (client.TimerQuery{Limit: 70}); ; {
		page, err := c.ListTimers(deadline(t), q)
		check(t, err)
		for _, timer := range page.Timers {
			streams = append(streams, timer.Stream)
		}
		if q.After = page.Next; q.After == "" {
			return streams
		}
	}
}

// firedTimers waits until none is due within an hour, and counts the events of each of n streams.
func firedTimers(t *testing.T, c *client.Client, n, pending int) (counts []int) {
	eventually(t, "the timers have fired", func() bool { return len(pendingTimers(t, c)) == pending })
	for i := range n {
		page, err := c.ReadLast(deadline(t), fmt.Sprint("timed/", i), 10, 0)
		check(t, err)
		counts = append(counts, len(page.Events))
	}
	return counts
}

func TestATimerIsCancelledOrFiresOnceWhileNodesAreKilled(t *testing.T) {
	t.Parallel()
	const timers = 600
	c := startCluster(t, localcluster.Config{})
	own, began := c.ownClient(), time.Now().Add(time.Second)
	due := func(i int) time.Time { return began.Add(time.Duration(i) * 4 * time.Millisecond) }
	setTimers(t, own, timers, due)
	var cancelling errgroup.Group
	want, ctx := slices.Repeat([]int{1}, timers), deadline(t)
	for i := 0; i < timers; i += 2 {
		cancelling.Go(func() error {
			time.Sleep(time.Until(due(i)) + time.Duration(i%20-10)*time.Millisecond)
			_, err := own.CancelTimer(ctx, fmt.Sprint("timed/", i), "t", client.CancelOptions{})
			if err == nil {
				want[i] = 0
			} else if errors.Is(err, client.ErrNoTimer) {
				return nil
			}
			return err
		})
	}
	for i := range 2 {
		time.Sleep(time.Until(due((i + 1) * timers / 3)))
		c.Node(i).Kill()
		check(t, c.Node(i).Start())
	}
	check(t, cancelling.Wait())
	if got := firedTimers(t, own, timers, 0); !slices.Equal(got, want) {
		t.Errorf("the timers fired %v times, want %v", got, want)
	}
}

func TestEachTimerOfABackupFiresOnceInMoreShardsAndNotBeforeTheRestoreHasEnded(t *testing.T) {
	t.Parallel()
	const timers, far = 300, 100
	source, file := startCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	expectFormat := func(format string) {
		t.Helper()
		source.run("backup", file)
		contents, err := os.ReadFile(file)
		check(t, err)
		if !bytes.HasPrefix(contents, []byte("tideline backup "+format+"\n")) {
			t.Errorf("the backup begins %.20q, want format %s", contents, format)
		}
	}
	expectFormat("4")
	began := time.Now()
	setTimers(t, source.ownClient(), timers+far, func(i int) time.Time {
		if i >= timers {
			return began.Add(24 * time.Hour)
		}
		return began.Add(time.Duration(i) * 10 * time.Millisecond)
	})
	expectFormat("5")

	target := clustertest.Start(t, localcluster.Config{Shards: 2 * shards})
	there := shell{t, target.Addrs()}
	own, restore := there.ownClient(), there.start("restore", file)
	eventually(t, "the restore has ended", func() bool {
		// A node that says both has fired a timer while it still knew of the restore.
		status, err := own.Status(deadline(t))
		check(t, err)
		for _, n := range status.Nodes {
			if n.Counters["timers_fired"] > 0 && strings.Contains(fmt.Sprint(n.Findings), api.ProblemRestoring.Name) {
				t.Fatalf("%s has fired %d timers during the restore", n.Address, n.Counters["timers_fired"])
			}
		}
		return len(restore.lines) > 1
	})
	restore.finish(0)
	if got, want := firedTimers(t, own, timers+far, far), slices.Concat(slices.Repeat([]int{1}, timers), make([]int, far)); !slices.Equal(got, want) {
		t.Errorf("the timers fired %v times", got)
	}
	if pending := pendingTimers(t, own); !slices.IsSorted(pending) {
		t.Errorf("the listing is %q", pending)
	}
}

func TestARestoreLeavesAClusterWithTimersAlone(t *testing.T) {
	t.Parallel()
	source, file := startCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	source.run("backup", file)
	target := startCluster(t, localcluster.Config{})
	target.run("timer", "set", "s", "t", "--after", "1h")
	target.start("restore", file).fails("already has timers")
}

func TestTimersFromStoppedDisksWaitForTheOperator(t *testing.T) {
	t.Parallel()
	source, file := startCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	source.run("timer", "set", "s", "t", "--after", "1h", "restored")
	check(t, source.Stop(deadline(t)))
	source.run("backup", file, "--data", source.Node(0).Dir, "--data", source.Node(1).Dir)

	target := startCluster(t, localcluster.Config{})
	target.run("restore", file)
	target.run("timer", "set", "s", "due", "--after", "0s", "held")
	eventually(t, "the timer is overdue", func() bool { return strings.Contains(target.says("status"), `"overdue":1`) })
	expectText(t, target.says("status"), "none fires until an operator has run")
	target.start("confirm-recovery").fails("2 other timers are pending")
	target.run("confirm-recovery", "--yes")
	eventually(t, "the timer has fired", func() bool { return len(target.read("s")) > 0 })
	expectText(t, target.says("timer", "list", "s"), `"data":"restored"`)
}
