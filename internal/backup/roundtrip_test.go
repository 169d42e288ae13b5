package backup

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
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

func start(t *testing.T, shards int) (*client.Client, *localcluster.Cluster) {
	cluster := clustertest.Start(t, localcluster.Config{Shards: shards})
	c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return c, cluster
}

// take returns a backup's file. It calls between after each part.
func take(t *testing.T, c *client.Client, between func(*api.BackupPart)) []byte {
	var parts []*api.BackupPart
	var contents Contents
	check(t, Take(t.Context(), c, func(part *api.BackupPart) error {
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
	return Restore(t.Context(), c, bytes.NewReader(file), contents, Options{}, progress)
}

// A holding describes each stream, value and fence under a prefix.
type holding map[string]string

// A worker makes one random change after another under its prefix, in all shards.
type worker struct {
	prefix  string
	random  *rand.Rand
	streams map[string][]client.Event
	// held has what the cluster held after each change, and changes counts those.
	held    []holding
	changes atomic.Int64
}

const namesPerWorker = 6

func describe(events []client.Event) (text string) {
	for _, e := range events {
		if e.Type == client.Appended {
			text += fmt.Sprintf("%s%v ", e.Data, e.Headers)
		}
	}
	return text
}

func (w *worker) change(t *testing.T, c *client.Client) (err error) {
	ctx, step := t.Context(), len(w.held)
	name, text, now := fmt.Sprint(w.prefix, w.random.IntN(namesPerWorker)), fmt.Sprint(step), maps.Clone(w.held[step-1])
	switch events, kind := w.streams[name], w.random.IntN(10); {
	case kind == 0:
		_, err = c.DeleteStream(ctx, name, nil)
	case kind == 1:
		_, err = c.Put(ctx, name, []byte(text), client.PutOptions{})
		now["value "+name] = text
	case kind == 2:
		_, err = c.RaiseFence(ctx, client.KeptFence{Name: name, Fence: client.Fence{Lock: "lock", Token: uint64(step)}})
		now["fence "+name] = text
	case kind < 5 && len(events) > 1:
		_, err = c.TrimStream(ctx, name, events[len(events)-2].Cursor())
	default:
		_, err = c.AppendWith(ctx, name, client.AppendOptions{Headers: map[string]string{"step": text}}, []byte("a"), []byte("b"))
	}
	if err != nil {
		return err
	}
	page, err := c.ReadLast(ctx, name, 1000, 0)
	w.streams[name], now["stream "+name] = page.Events, describe(page.Events)
	w.held = append(w.held, now)
	w.changes.Add(1)
	return err
}

func holdingOf(t *testing.T, c *client.Client, prefix string) holding {
	h := holding{}
	values, err := c.SavedCursors(t.Context())
	check(t, err)
	for i := range namesPerWorker {
		name := fmt.Sprint(prefix, i)
		page, err := c.ReadLast(t.Context(), name, 1000, 0)
		check(t, err)
		if h["stream "+name] = describe(page.Events); values[name] != "" {
			h["value "+name] = string(values[name])
		}
	}
	fences, err := c.Fences(t.Context(), prefix)
	check(t, err)
	for _, f := range fences {
		h["fence "+f.Name] = fmt.Sprint(f.Fence.Token)
	}
	return h
}

func TestARestoreGivesAStateThatTheClusterHadDuringTheBackup(t *testing.T) {
	t.Parallel()
	for seed, test := range []struct {
		shards int
		kills  bool
	}{{4, false}, {3, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			old, cluster := start(t, 4)
			var workers []*worker
			var working sync.WaitGroup
			var done atomic.Bool
			stop := func() { done.Store(true); working.Wait() }
			defer stop()
			for i := range uint64(8) {
				w := &worker{prefix: fmt.Sprint(i, "/"), random: rand.New(rand.NewPCG(uint64(seed), i)), streams: map[string][]client.Event{}}
				w.held, workers = []holding{holdingOf(t, old, w.prefix)}, append(workers, w)
				working.Go(func() {
					for !done.Load() && !t.Failed() {
						if err := w.change(t, old); err != nil {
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
			before := map[*worker]int64{}
			for _, w := range workers {
				before[w] = w.changes.Load()
			}
			parts := 0
			file := take(t, old, func(*api.BackupPart) {
				if parts++; parts == 1 && test.kills {
					cluster.Nodes()[0].Kill()
				} else if parts < 60 {
					await(1)
				}
			})
			stop()

			restored, _ := start(t, test.shards)
			_, err := restoreInto(t, restored, file, quiet)
			check(t, err)
			for _, w := range workers {
				got := holdingOf(t, restored, w.prefix)
				if !slices.ContainsFunc(w.held[before[w]:], func(h holding) bool { return maps.Equal(h, got) }) {
					t.Errorf("at no time in the backup did the cluster hold %q", got)
				}
			}
		})
	}
}
