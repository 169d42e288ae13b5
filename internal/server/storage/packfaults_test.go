package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
)

// wantNoLie searches for a run's stream, which has no other. The disk may stop short, but never pass the run.
func (m *machine) wantNoLie(run record.Run) {
	m.t.Helper()
	q := record.Query{Epoch: 1, Range: record.Range{From: run.First, To: run.End()}, Backward: m.rng.IntN(2) == 0, MaxRecords: 9, MaxBytes: 1 << 20}
	q.Filter = record.Filter{Class: record.Stream, Name: string(run.Records[0].Name())}
	page := disktest.Read(m.t, m, q)
	wrong := func(e record.Entry) bool { return !bytes.Equal(e.Record, run.Records[e.Offset-run.First]) }
	if page.Next != q.Start() && len(page.Entries) != len(run.Records) || slices.ContainsFunc(page.Entries, wrong) {
		m.t.Fatalf("a search passed the write at %d, and gave %d events", run.First, len(page.Entries))
	}
}

// None of these faults destroys a record, so the disk must serve them all again without any repair.
func TestPassingFaultsOfPacksCostNoRecordAndNoRightAnswer(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var reads, failEvery atomic.Int64
			flaky := func(fs vfs.FS) vfs.FS {
				return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if n := failEvery.Load(); n > 0 && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, packsDir) && reads.Add(1)/3%n == 0 {
						return syscall.EIO
					}
					return nil
				}))
			}
			m := newMachine(t, withPacks, func(m *machine) {
				m.tuning.packAfter, m.tuning.packBytes, m.wrap, m.rng = 1, 1<<17, flaky, rand.New(rand.NewPCG(seed, 0))
			})
			m.await(func(done func()) { m.store.SaveCluster(7, done) })
			runs, written := runsOfOwnStreams(300), 0
			for some := range slices.Chunk(runs, 25) {
				for _, run := range some {
					m.store.Append(run)
				}
				m.await(m.store.Sync)
				written += len(some)
				for range 60 {
					m.wantNoLie(runs[m.rng.IntN(written)])
				}
				switch m.rng.IntN(6) {
				case 0:
					failEvery.Store(2 + m.rng.Int64N(10))
				case 1:
					failEvery.Store(0)
					m.awaitPacks()
				case 2:
					m.store.records.packs.reread()
				case 3:
					m.stop()
					m.must(m.root().remove(manifestName))
					m.start()
				default:
					bad := []string{manifestName, packsDir, "packs/000000", "packs/tables", "nothing"}[m.rng.IntN(5)]
					if m.root().sub(bad).isMissing() {
						bad = "nothing"
					}
					t.Log("power cut, and a bad inode at", bad)
					m.wrap = func(fs vfs.FS) vfs.FS { return withBadTree(flaky(fs), m.root().join(bad)) }
					m.PowerCut()
				}
			}
			failEvery.Store(0)
			m.wrap = nil
			m.restart()
			m.awaitStartCheck()
			m.store.records.packs.reread()
			if m.awaitPacks(); len(m.lacking(runs)) > 0 {
				t.Fatalf("the disk holds only %v", m.store.Held(0, 1))
			}
		})
	}
}

func TestOneSlowSaveOfTheManifestDoesNotHoldUpDeletionForLong(t *testing.T) {
	var stallNext atomic.Bool
	m, _ := packedLog(t, 2, 100, injecting(func(op errorfs.Op) error {
		if strings.Contains(op.Path, manifestName) && stallNext.Swap(false) {
			time.Sleep(patience / saveRest * 3 / 2)
		}
		return nil
	}))
	stallNext.Store(true)
	m.store.Drop([]disk.Floor{{Epoch: 9}})
	m.eventually("a save has stalled", func() bool { return !stallNext.Load() })
	m.store.Drop(slices.Repeat([]disk.Floor{{Epoch: 9}}, disktest.Shards))
	m.eventually("every pack has gone", func() bool { return len(m.files("packs/000000", "")) == 0 })
}
