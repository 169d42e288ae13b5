//go:build slow

package server

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/internal/protocol/node"
)

func TestShardsLeaveADiskWhoseReadsHang(t *testing.T) {
	t.Parallel()
	var hung atomic.Value // The address of the node whose reads hang.
	var reads atomic.Int64
	addrs := []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	for _, addr := range addrs {
		hanging := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/log/") && hung.Load() == addr {
				reads.Add(1)
				<-t.Context().Done()
			}
			return nil
		}))
		config := Config{Dir: t.TempDir(), Listen: addr, FS: hanging, Log: slog.New(slog.DiscardHandler), Node: node.Config{Join: addrs, Shards: 1}}
		result := make(chan error, 1)
		go func() { result <- Run(t.Context(), config) }()
		t.Cleanup(func() { <-result })
	}
	found(t, client.Config{Addrs: addrs})
	c, err := client.New(client.Config{Addrs: addrs, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	// The writer reads its disk only for records that have left its memory.
	for end := time.Now().Add(time.Minute); reads.Load() == 0 && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		ack, err := c.Append(t.Context(), "s", make([]byte, 1<<18))
		if err != nil {
			t.Fatal(err)
		}
		hung.Store(ack.Writer)
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		_, _ = c.Read(brief, "s", client.ReadOptions{Limit: 1})
		cancel()
	}
	if page, err := c.Read(t.Context(), "s", client.ReadOptions{Limit: 1}); err != nil || len(page.Events) != 1 || reads.Load() == 0 {
		t.Fatalf("after %d reads have hung, a read gives %d events (%v)", reads.Load(), len(page.Events), err)
	}
	for end := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		status, _ := c.Status(t.Context())
		problems := overview.Summarize(status).Problems
		if slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, "to read") }) {
			return
		} else if time.Now().After(end) {
			t.Fatalf("status lists %q", problems)
		}
	}
}

func TestStatusListsANodeUntilItHasCheckedItsLog(t *testing.T) {
	t.Parallel()
	addrs, dir := []string{freeAddr(t), freeAddr(t), freeAddr(t)}, t.TempDir()
	run := func(addr, dir string, fs vfs.FS) (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			_ = Run(ctx, Config{Dir: dir, Listen: addr, FS: fs, Log: slog.New(slog.DiscardHandler), Node: node.Config{Join: addrs, Shards: 1}})
		})
		t.Cleanup(running.Wait)
		return func() { cancel(); running.Wait() }
	}
	stop := run(addrs[0], dir, nil)
	run(addrs[1], t.TempDir(), nil)
	run(addrs[2], t.TempDir(), nil)
	found(t, client.Config{Addrs: addrs})
	c, err := client.New(client.Config{Addrs: addrs, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	await := func(what string, holds func(*api.StatusResponse) bool) {
		for end := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
			if status, _ := c.Status(t.Context()); holds(overview.Summarize(status)) {
				return
			} else if time.Now().After(end) {
				t.Fatalf("gave up waiting until %s: %v", what, overview.Summarize(status))
			}
		}
	}
	if _, err := c.Append(t.Context(), "s", []byte("x")); err != nil {
		t.Fatal(err)
	}
	await("every node has a log", func(s *api.StatusResponse) bool {
		return len(s.Nodes) == 3 && !slices.ContainsFunc(s.Nodes, func(n *api.NodeSummary) bool { return n.DiskBytes == 0 })
	})
	stop()

	hanging, resume := context.WithCancel(t.Context())
	defer resume()
	run(addrs[0], dir, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/log/") && strings.HasSuffix(op.Path, ".log") {
			<-hanging.Done()
		}
		return nil
	})))
	isChecking := func(s *api.StatusResponse) bool {
		return strings.Contains(strings.Join(s.Problems, " "), "still checking its log")
	}
	await("the check is listed", isChecking)
	resume()
	await("it has ended", func(s *api.StatusResponse) bool { return !isChecking(s) })
}
