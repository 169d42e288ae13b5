// Package archivetest has the test that a real cluster must pass with each kind of archive.
package archivetest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// patience bounds the whole test. It is far more than that should need.
const patience = 4 * time.Minute

// Flags returns those with which nodes give records up to an archive within seconds.
func Flags(url string) []string {
	return []string{"--archive", url, "--pack-after", "500ms", "--local", "500ms"}
}

type trial struct {
	*testing.T
	ctx     context.Context
	cluster *localcluster.Cluster
	client  *client.Client
	events  [][]byte
}

// Run needs a cluster that was started with Flags. stop and resume take its archive away, and bring it back.
func Run(test *testing.T, c *localcluster.Cluster, stop, resume func()) {
	ctx, cancel := context.WithTimeout(test.Context(), patience)
	defer cancel()
	own, err := client.New(client.Config{Addrs: c.Addrs(), Timeout: patience})
	t := &trial{T: test, ctx: ctx, cluster: c, client: own}
	t.check(err)
	defer own.Close()

	t.evict()
	t.untilArchived()
	t.until("every node has the indexes", t.allHaveTheSameIndexes)

	stop()
	t.append(100)
	var wait time.Duration
	t.until("an old read names the archive as the cause of its failure", func() bool {
		wait += time.Second
		brief, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		_, err := own.Read(brief, "orders", client.ReadOptions{})
		if err == nil || errors.Is(err, client.ErrLost) || errors.Is(err, client.ErrTrimmed) {
			t.Fatalf("without the archive, an old read gave %v", err)
		}
		return strings.Contains(err.Error(), "in the archive")
	})
	_, err = own.AppendIf(ctx, "new", "", []byte("first"))
	t.check(err)
	t.until("the status names the archive", func() bool {
		return slices.ContainsFunc(c.Statuses(ctx), func(s *api.NodeStatus) bool { return strings.Contains(fmt.Sprint(s.Problems), "archive") })
	})
	resume()
	t.untilArchived()

	wiped := c.Node(0)
	wiped.Kill()
	t.check(os.RemoveAll(wiped.Dir))
	t.check(wiped.Start())
	t.check(c.WaitRepaired(ctx))
	if t.anyDiskHas(t.events[0][:16]) {
		t.Fatal("repair has copied what was evicted")
	}
	var read [][]byte
	for after, more := client.Cursor(""), true; more; {
		page, err := own.Read(ctx, "orders", client.ReadOptions{After: after})
		t.check(err)
		after, more = page.Cursor(), page.More
		for _, e := range page.Events {
			read = append(read, e.Data)
		}
	}
	if !slices.EqualFunc(read, t.events, bytes.Equal) {
		t.Fatalf("the %d events that were read differ from the %d that were appended", len(read), len(t.events))
	}
}

// Evict appends to the stream "orders", and returns its events once no disk has the first.
func Evict(test *testing.T, c *localcluster.Cluster, own *client.Client) [][]byte {
	ctx, cancel := context.WithTimeout(test.Context(), patience)
	defer cancel()
	t := &trial{T: test, ctx: ctx, cluster: c, client: own}
	t.evict()
	return t.events
}

func (t *trial) evict() {
	for range 60 { // Eviction waits for a checkpoint, which this makes due.
		t.append(100_000)
	}
	t.until("no disk has the first event", func() bool { return !t.anyDiskHas(t.events[0][:16]) })
}

func (t *trial) check(err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (t *trial) append(size int) {
	event := make([]byte, size)
	rand.Read(event)
	_, err := t.client.Append(t.ctx, "orders", event)
	t.check(err)
	t.events = append(t.events, event)
}

func (t *trial) until(what string, holds func() bool) {
	t.Helper()
	for ; !holds(); time.Sleep(200 * time.Millisecond) {
		if t.ctx.Err() != nil {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (t *trial) untilArchived() {
	t.Helper()
	t.until("all is archived", func() bool {
		statuses := t.cluster.Statuses(t.ctx)
		return len(statuses) == len(t.cluster.Nodes()) && !slices.ContainsFunc(statuses, func(s *api.NodeStatus) bool {
			return s.GetArchive().GetPacks() == 0 || s.Archive.UnarchivedRecords > 0
		})
	})
}

func (t *trial) allHaveTheSameIndexes() bool {
	copies := map[string]int{}
	for _, n := range t.cluster.Nodes() {
		paths, _ := filepath.Glob(filepath.Join(n.Dir, "archive-indexes/*/*/*.index"))
		for _, path := range paths {
			copies[filepath.Base(path)]++
		}
	}
	for _, count := range copies {
		if count < len(t.cluster.Nodes()) {
			return false
		}
	}
	return len(copies) > 0
}

func (t *trial) anyDiskHas(text []byte) (found bool) {
	for _, n := range t.cluster.Nodes() {
		_ = filepath.WalkDir(n.Dir, func(path string, _ fs.DirEntry, _ error) error {
			contents, _ := os.ReadFile(path) // It may be a directory, or have just been deleted.
			found = found || bytes.Contains(contents, text)
			return nil
		})
	}
	return found
}
