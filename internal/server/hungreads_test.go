//go:build slow

package server

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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
