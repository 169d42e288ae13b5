package test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func passesProbe(n *localcluster.Node, path string) bool {
	response, err := http.Get("http://" + n.Addr + path)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func TestANewDiskTakesTrafficAtOnceAndIsReadyOnlyWhenItIsFilled(t *testing.T) {
	t.Parallel()
	rate := []string{"--repair-rate", "1KiB"}
	c := startCluster(t, localcluster.Config{Shards: 4, NodeArgs: [][]string{rate}})
	c.start("append", "orders").feed(strings.Repeat(strings.Repeat("x", 10_000)+"\n", 100)).finish(0)
	wiped := c.Node(0)
	wiped.Kill()
	check(t, os.RemoveAll(wiped.Dir))
	check(t, wiped.Start())
	eventually(t, "the new disk serves, and the others are ready", func() bool {
		return passesProbe(wiped, "/servingz") && passesProbe(c.Node(1), "/readyz") && passesProbe(c.Node(2), "/readyz")
	})
	if passesProbe(wiped, "/readyz") || passesProbe(wiped, "/readyz?serving") {
		t.Fatal("the node is ready, and its copying will take a quarter of an hour")
	}
	check(t, wiped.Stop(deadline(t)))
	rate[1] = "64MiB" // Each start reads the flags again.
	check(t, wiped.Start())
	eventually(t, "it is ready", func() bool { return passesProbe(wiped, "/readyz") })
}

func TestRotUnderARunningNodeIsFoundByTheScrub(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Shards: 1, Args: []string{"--scrub-period", "1s"}})
	c.run("append", "orders", "an event that nobody reads")
	n := c.Node(0)
	eventually(t, "the event is in a file, and rots", func() bool {
		logs, _ := filepath.Glob(filepath.Join(n.Dir, "log", "*.log"))
		for _, path := range logs {
			contents, _ := os.ReadFile(path)
			if at := strings.Index(string(contents), "nobody"); at >= 0 {
				f, err := os.OpenFile(path, os.O_WRONLY, 0)
				check(t, err)
				_, err = f.WriteAt([]byte("N"), int64(at))
				check(t, errors.Join(err, f.Sync(), f.Close()))
				return true
			}
		}
		return false
	})
	eventually(t, "the node finds the damage", func() bool { return strings.Contains(n.LogTail(), "found damage") })
	check(t, c.WaitRepaired(deadline(t)))
	if status, err := n.Status(deadline(t)); err != nil || status.ScrubPeriodMs != 1000 {
		t.Fatalf("the period is %d ms: %v", status.GetScrubPeriodMs(), err)
	}
}

func TestAFloodIsRefusedAtMaxBytesAndAnotherTenantGoesOn(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Shards: 4, Args: []string{"--max-bytes", "2MiB"}})
	tenant := func(name string) *client.Client {
		return c.connect(c.token(name, client.Rights{Read: []string{name}, Write: []string{name}}))
	}
	quiet, busy := tenant("quiet"), tenant("busy")
	_, err := quiet.Append(deadline(t), "quiet", []byte("first"))
	check(t, err)
	for ctx := deadline(t); err == nil; {
		_, err = busy.Append(ctx, "busy", make([]byte, 10_000))
	}
	if !errors.Is(err, client.ErrFull) || !strings.Contains(err.Error(), "--max-bytes") {
		t.Fatalf("the flood ended with %v", err)
	}
	t.Log(err)
	_, err = quiet.Append(deadline(t), "quiet", []byte("second"))
	check(t, err)
	if page, err := quiet.Read(deadline(t), "quiet", client.ReadOptions{}); err != nil || len(page.Events) != 2 {
		t.Fatalf("the quiet tenant has %d events: %v", len(page.Events), err)
	}
}
