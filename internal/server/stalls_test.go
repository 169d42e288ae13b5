package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/stall"
)

func TestSlowSyncsAreLoggedAsStalls(t *testing.T) {
	t.Parallel()
	slow := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			time.Sleep(stall.Shortest)
		}
		return nil
	}))
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	log := slog.New(slog.NewTextHandler(file, &slog.HandlerOptions{Level: slog.LevelDebug}))
	addrs := []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	for _, addr := range addrs {
		config := Config{Dir: t.TempDir(), Listen: addr, FS: slow, Log: log, Node: node.Config{Join: addrs, Shards: 1}}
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
	if _, err := c.Append(t.Context(), "s", []byte("event")); err != nil {
		t.Fatal(err)
	}
	for _, what := range []string{"log sync", "Raft log sync"} {
		line := regexp.MustCompile(`msg=stalled what="` + what + `" for=\S+ cause=disk`)
		for end := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			if logged, _ := os.ReadFile(file.Name()); line.Match(logged) {
				break
			} else if time.Now().After(end) {
				t.Fatalf("no line is like %s:\n%s", line, logged)
			}
		}
	}
}
