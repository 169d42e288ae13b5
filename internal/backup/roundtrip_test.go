package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func start(t *testing.T, shards int, args ...string) (*client.Client, *localcluster.Cluster) {
	cluster := clustertest.Start(t, localcluster.Config{Shards: shards, Args: args})
	c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return c, cluster
}

// take returns a backup's file. It calls between after each part.
func take(t *testing.T, c *client.Client, between func(*api.BackupPart)) []byte {
	var parts []*api.BackupPart
	var contents Contents
	check(t, Take(t.Context(), c, ReadAhead, func(part *api.BackupPart) error {
		parts = append(parts, part)
		between(part)
		return contents.add(part)
	}))
	if contents.Overtaken > 0 || contents.Apart {
		t.Fatalf("the backup is not complete: %+v", contents)
	}
	return fileOf(t, parts)
}

func restoreInto(t *testing.T, c *client.Client, file []byte, progress func(uint64)) (Restored, error) {
	contents, err := Verify(bytes.NewReader(file), quiet)
	check(t, err)
	return Restore(t.Context(), c, bytes.NewReader(file), contents, Options{Unsure: KeepUnsure}, progress)
}

// A holding has what the calls that read say of each name under a prefix.
type holding map[string]string

// A worker makes one random change after another under its prefix, in all shards.
type worker struct {
	prefix string
	random *rand.Rand
	// held has what the cluster held after each change, and changes counts those.
	held    []holding
	changes atomic.Int64
}

const namesPerWorker = 6

func describe(events []client.Event) (text string) {
	for _, e := range events {
		if e.Type == client.Appended {
			text += fmt.Sprintf("%s%v@%d ", e.Data, e.Headers, e.UnixMs())
		}
	}
	return text
}

func (w *worker) change(ctx context.Context, c *client.Client) error {
	step := len(w.held)
	name, text, now := fmt.Sprint(w.prefix, w.random.IntN(namesPerWorker)), fmt.Sprint(step), maps.Clone(w.held[step-1])
	page, err := c.ReadLast(ctx, name, 1000, 0)
	switch events, kind := page.Events, w.random.IntN(13); {
	case err != nil:
	case kind == 0:
		_, err = c.DeleteStream(ctx, name, nil)
	case kind == 1:
		_, err = c.Put(ctx, name, []byte(text), client.PutOptions{})
	case kind == 2:
		_, err = c.RaiseFence(ctx, client.KeptFence{Name: name, Fence: client.Fence{Lock: "lock", Token: uint64(step)}})
	case kind == 3:
		if err = c.DeleteGroup(ctx, name); errors.Is(err, client.ErrNoGroup) {
			err = c.CreateGroup(ctx, client.Group{Name: name, Streams: name, ParkAfter: step}, client.Start{})
		}
	case kind == 4 && len(events) > 0:
		_, err = c.Put(ctx, name+"/reader", []byte(events[w.random.IntN(len(events))].Cursor()), client.PutOptions{})
	case kind < 8 && len(events) > 0:
		_, err = c.TrimStream(ctx, name, events[w.random.IntN(len(events))].Cursor())
	default:
		_, err = c.AppendWith(ctx, name, client.AppendOptions{Headers: map[string]string{"step": text}}, []byte("a"), []byte("b"))
	}
	if err != nil {
		return err
	}
	now[name], err = observe(ctx, c, name)
	w.held = append(w.held, now)
	w.changes.Add(1)
	return err
}

// observe describes a name's stream, value, fence and group, and what its saved cursor leads to.
func observe(ctx context.Context, c *client.Client, name string) (string, error) {
	last, err1 := c.ReadLast(ctx, name, 1000, 0)
	listed, err2 := c.ListStreams(ctx, name, "", 0)
	value, err3 := c.LoadCursor(ctx, name)
	fences, err4 := c.Fences(ctx, name)
	groups, err5 := c.Groups(ctx, name)
	cursor, err6 := c.LoadCursor(ctx, name+"/reader")
	unread, err7 := readOn(ctx, c, name, cursor)
	return fmt.Sprintf("events %s, head %t, trimmed %t, listed %d, value %q, fences %v, groups %v, unread %s",
		describe(last.Events), last.Last != "", last.StartMayBeTrimmed, len(listed.Streams), value, fences, groups, describe(unread)), errors.Join(err1, err2, err3, err4, err5, err6, err7)
}

// readOn goes past gaps, since a restored cursor says resync for any event that its shard has removed.
func readOn(ctx context.Context, c *client.Client, stream string, after client.Cursor) (events []client.Event, _ error) {
	for {
		page, err := c.Read(ctx, stream, client.ReadOptions{After: after})
		if gap, ok := errors.AsType[*client.GapError](err); ok {
			after = gap.Resume
		} else if events, after = append(events, page.Events...), page.Cursor(); err != nil || !page.More {
			return events, err
		}
	}
}

func holdingOf(t *testing.T, c *client.Client, prefix string) holding {
	h := holding{}
	for i := range namesPerWorker {
		var err error
		name := fmt.Sprint(prefix, i)
		h[name], err = observe(t.Context(), c, name)
		check(t, err)
	}
	return h
}

// salvage kills a cluster, and backs up what is left of it.
func salvage(t *testing.T, cluster *localcluster.Cluster, archive string) []byte {
	return salvageAs(t, cluster, archive, "")
}

// salvageAs wants the backup to fail if its file is to have a suffix.
func salvageAs(t *testing.T, cluster *localcluster.Cluster, archive, suffix string) []byte {
	path := filepath.Join(t.TempDir(), "backup")
	args := []string{"backup", path}
	if archive == "" {
		for _, n := range cluster.Nodes() {
			args = append(args, "--data", n.Dir)
		}
	} else {
		args = append(args, "--from-archive", archive)
		finish := exec.CommandContext(t.Context(), clustertest.Binary(t), "archive", "finish", "--yes", "--addr", cluster.Addrs()[0])
		if output, err := finish.CombinedOutput(); err != nil {
			t.Fatalf("finishing the archive gave %v: %s", err, output)
		}
	}
	localcluster.Kill(cluster.Nodes()...)
	if output, err := exec.CommandContext(t.Context(), clustertest.Binary(t), args...).CombinedOutput(); (err != nil) != (suffix != "") {
		t.Fatalf("the backup gave %v: %s", err, output)
	}
	file, err := os.ReadFile(path + suffix)
	check(t, err)
	return file
}

func TestARestoreGivesAStateThatTheClusterHadDuringTheBackup(t *testing.T) {
	t.Parallel()
	for seed, test := range []struct {
		from   string
		shards int
		kills  bool
	}{{"cluster", 4, false}, {"cluster", 12, true}, {"disks", 4, false}, {"disks", 12, true}, {"archive", 4, false}, {"archive", 12, true}} {
		t.Run(fmt.Sprint(test.from, " into ", test.shards), func(t *testing.T) {
			t.Parallel()
			var archive string
			var args []string
			if test.from == "archive" {
				archive = "file://" + t.TempDir()
				args = []string{"--archive", archive, "--pack-after", "200ms"}
			}
			old, cluster := start(t, 4, args...)
			var workers []*worker
			var working sync.WaitGroup
			var done atomic.Bool
			stop := func() { done.Store(true); working.Wait() }
			defer stop()
			for i := range uint64(8) {
				w := &worker{prefix: fmt.Sprint(i, "/"), random: rand.New(rand.NewPCG(uint64(seed), i))}
				w.held, workers = []holding{holdingOf(t, old, w.prefix)}, append(workers, w)
				working.Go(func() {
					for !done.Load() && !t.Failed() {
						if err := w.change(t.Context(), old); err != nil {
							t.Error(err)
						}
					}
				})
			}
			await := func(changes int64) {
				for goal := workers[0].changes.Load() + changes; workers[0].changes.Load() < goal && !t.Failed(); {
					time.Sleep(time.Millisecond)
				}
			}
			await(40)
			if test.from != "cluster" { // Each shard's remains end at a moment of their own, so the work ends first.
				if test.kills {
					cluster.Nodes()[0].Kill()
					await(10)
					check(t, cluster.Nodes()[0].Start())
					check(t, cluster.WaitRepaired(t.Context()))
				}
				stop()
			}
			before := map[*worker]int64{}
			for _, w := range workers {
				before[w] = w.changes.Load()
			}
			var file []byte
			if parts := 0; test.from != "cluster" {
				file = salvage(t, cluster, archive)
			} else {
				file = take(t, old, func(*api.BackupPart) {
					if parts++; parts == 1 && test.kills {
						cluster.Nodes()[0].Kill()
					} else if parts < 60 {
						await(1)
					}
				})
			}
			stop()

			restored, _ := start(t, test.shards)
			_, err := restoreInto(t, restored, file, quiet)
			check(t, err)
			for _, w := range workers {
				got := holdingOf(t, restored, w.prefix)
				if !slices.ContainsFunc(w.held[before[w]:], func(h holding) bool { return maps.Equal(h, got) }) {
					t.Errorf("at no time in the backup did the cluster hold %q. At last it held %q", got, w.held[len(w.held)-1])
				}
			}
		})
	}
}
