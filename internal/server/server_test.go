package server

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/storage"
	"github.com/harborline/tideline/operator"
)

var freeAddr = clustertest.FreeAddr

// found founds a cluster on nodes that are running, or about to.
func found(t *testing.T, config client.Config) {
	t.Helper()
	config.Timeout = time.Minute
	admin, err := client.New(config)
	check(t, err)
	defer admin.Close()
	_, err = operator.New(admin).Init(t.Context())
	check(t, err)
}

func TestAFailedSyncStopsItsNodeAndNotTheCluster(t *testing.T) {
	var broken atomic.Bool
	failing := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	addrs := []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	var results []chan error
	for i, fs := range []vfs.FS{failing, nil, nil} {
		config := Config{
			Dir: t.TempDir(), Listen: addrs[i], FS: fs, Log: slog.New(slog.DiscardHandler),
			Node: node.Config{Join: addrs, Shards: 2},
		}
		result := make(chan error, 1)
		results = append(results, result)
		go func() {
			defer close(result)
			result <- Run(t.Context(), config)
		}()
		t.Cleanup(func() {
			if err := <-result; err != nil {
				t.Errorf("node %d: %v", i, err)
			}
		})
	}

	found(t, client.Config{Addrs: addrs})
	c, err := client.New(client.Config{Addrs: addrs, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	write := func() {
		if _, err := c.Append(t.Context(), "s", []byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	write()
	broken.Store(true)
	for end := time.Now().Add(time.Minute); len(results[0]) == 0; write() {
		if time.Now().After(end) {
			t.Fatal("the node went on with a disk that can't sync")
		}
	}
	if err := <-results[0]; !errors.Is(err, errorfs.ErrInjected) {
		t.Errorf("the node stopped with %v", err)
	}
	write()
}

func TestANodeWhoseDiskHasNoRoomStopsWithoutAnError(t *testing.T) {
	var full atomic.Bool
	var refusals atomic.Int64
	filling := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, "/log/") && strings.HasSuffix(op.Path, ".log") {
			refusals.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	addrs := []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	for i, fs := range []vfs.FS{filling, nil, nil} {
		config := Config{
			Dir: t.TempDir(), Listen: addrs[i], FS: fs, Log: slog.New(slog.DiscardHandler),
			Node: node.Config{Join: addrs, Shards: 2},
		}
		result := make(chan error, 1)
		go func() { result <- Run(t.Context(), config) }()
		t.Cleanup(func() {
			if err := <-result; err != nil {
				t.Errorf("node %d: %v", i, err)
			}
		})
	}

	found(t, client.Config{Addrs: addrs})
	c, err := client.New(client.Config{Addrs: addrs, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	full.Store(true)
	for end := time.Now().Add(time.Minute); refusals.Load() == 0; {
		if _, err := c.Append(t.Context(), "s", []byte("x")); time.Now().After(end) {
			t.Fatalf("the node has written nothing, and the last append gave %v", err)
		}
	}
}

// onMessage is a log handler that calls a function with each message.
type onMessage func(string)

func (onMessage) Enabled(context.Context, slog.Level) bool        { return true }
func (f onMessage) Handle(_ context.Context, r slog.Record) error { f(r.Message); return nil }
func (f onMessage) WithAttrs([]slog.Attr) slog.Handler            { return f }
func (f onMessage) WithGroup(string) slog.Handler                 { return f }

func TestAReplacedDiskThatIsFullWaitsForRoom(t *testing.T) {
	dir := t.TempDir()
	identity := func() any {
		store, err := storage.Open(storage.Options{Dir: dir, Post: func(func()) {}, Fail: func(error) {}})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		return store.Identity().Node
	}
	old := identity()

	var room atomic.Bool
	full := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !room.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	log := slog.New(onMessage(func(message string) {
		if strings.Contains(message, "writes are waiting") {
			time.AfterFunc(time.Second, func() { room.Store(true) })
		} else if message == "listening" {
			stop()
		}
	}))
	addr := freeAddr(t)
	err := boot(ctx, Config{Dir: dir, Listen: addr, FS: full, Log: log, Node: node.Config{Addr: addr, Join: []string{addr}, Shards: 1}}, true)
	if err != nil || !room.Load() || !errors.Is(ctx.Err(), context.Canceled) || identity() == old {
		t.Errorf("it ended with %v; it asked for room: %v; its context: %v", err, room.Load(), ctx.Err())
	}
}
