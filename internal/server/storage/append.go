package storage

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/stamp"
	"github.com/harborline/tideline/internal/server/stall"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

const (
	// batchBytes bounds a batch, and so what one flipped bit can cost, unless a
	// single run is larger.
	batchBytes = 1 << 20
	// A file is also full once it has extraSpans beyond one for each of its shards. Until
	// its sidecar is saved a span takes ten times the memory, and a quiet node whose
	// epochs are short could put half a million in one file.
	extraSpans = 8192
)

// An appender is the group commit of all shards: one batch, one write, one sync. It
// never writes a batch before the last is synced, so a crash can tear only one.
type appender struct {
	log     *recordLog
	wake    signal
	standby standby
	janitor signal
	stopped chan struct{}
	// synced counts the runs that are synced. It belongs to the goroutine, and so does ready.
	synced uint64
	ready  []waiter

	mu   sync.Mutex
	runs []record.Run
	// records has the lists of runs, end to end.
	records []record.Record
	queued  uint64
	waiters []waiter
	// tests are the calls of TestSync that the next commit must reach the disk for, even if
	// it has no runs. They become waiters only then, or the commit under way would answer them.
	tests []func()
}

// A waiter is a call of Sync, made when after runs had been queued.
type waiter struct {
	after uint64
	done  func()
}

func startAppender(l *recordLog, janitor signal) *appender {
	a := &appender{log: l, wake: newSignal(), janitor: janitor, stopped: make(chan struct{})}
	go a.run()
	return a
}

// append doesn't wake the goroutine. More runs and a Sync usually follow at once,
// and would miss a batch that was begun now.
func (a *appender) append(run record.Run) {
	if len(run.Records) == 0 {
		return
	}
	a.mu.Lock()
	first := len(a.records)
	a.records = append(a.records, run.Records...)
	run.Records = a.records[first:]
	a.runs = append(a.runs, run)
	a.queued++
	// The log's thread has these lists in its cache, and the next unlock would wait for each line.
	prefetch.AheadToWrite(a.runs)
	prefetch.AheadToWrite(a.records)
	a.mu.Unlock()
}

func (a *appender) sync(done func()) {
	a.mu.Lock()
	a.waiters = append(a.waiters, waiter{a.queued, done})
	a.mu.Unlock()
	a.standby.notify(a.wake)
}

func (a *appender) testSync(done func()) {
	a.mu.Lock()
	a.tests = append(a.tests, done)
	a.mu.Unlock()
	a.standby.notify(a.wake)
}

// wait returns once the Store is closing and what was queued has been written.
func (a *appender) wait() { <-a.stopped }

func (a *appender) run() {
	defer close(a.stopped)
	ticker := time.NewTicker(a.log.tick)
	defer ticker.Stop()
	var yielder stall.Yielder
	var runs []record.Run
	var records []record.Record
	for last := false; !last; {
		if len(runs) > 0 { // More usually follow a commit.
			yielder.YieldIfDue()
			a.standby.await(a.wake)
		}
		select {
		case <-a.wake:
		case <-ticker.C:
		case <-a.log.closing:
			last = true
		}
		a.mu.Lock()
		runs, a.runs = a.runs, runs[:0]
		records, a.records = a.records, records[:0]
		test := len(a.tests) > 0
		for _, done := range a.tests {
			a.waiters = append(a.waiters, waiter{a.queued, done})
		}
		a.tests = nil
		a.mu.Unlock()

		if test && len(runs) == 0 {
			a.writeTestBlock()
		}
		a.commit(runs)
		clear(runs)
		clear(records)
	}
}

func (a *appender) commit(runs []record.Run) {
	a.release()
	for len(runs) > 0 {
		n := batchLength(runs)
		a.stamp(stamp.SyncBegan, runs[:n])
		if a.log.attempt(func() error { return a.log.writeBatch(&a.log.live, runs[:n], a.log.clock.now()) }) != nil {
			return
		}
		a.stamp(stamp.Synced, runs[:n])
		runs, a.synced = runs[n:], a.synced+uint64(n)
		a.release()
		if a.log.closeIfFull(&a.log.live) {
			a.log.spares.want(time.Now().Add(a.log.spareFor))
			a.janitor.notify()
		}
	}
}

func (a *appender) stamp(p stamp.Point, runs []record.Run) {
	for _, run := range runs {
		a.log.stamps.Records(p, run.Shard, run.Epoch, run.First, run.End())
	}
}

// testName is a file of one block that holds nothing, and is written only to time the disk.
const testName = "sync-test"

// writeTestBlock takes as long as the disk would over a small batch. Errors are left for
// the next real write to find: a node must not stop for a file that it doesn't need.
func (a *appender) writeTestBlock() {
	dir := a.log.env.dir
	if a.log.space.isFull() {
		return
	}
	f, err := dir.fs.OpenReadWrite(dir.join(testName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	defer f.Close()
	setMode(f, fileMode)
	if _, err := f.WriteAt(make([]byte, 4096), 0); err == nil {
		_ = f.SyncData()
	}
}

// batchLength returns how many of runs go in the next batch.
func batchLength(runs []record.Run) int {
	size := 0
	for i, run := range runs {
		for _, r := range run.Records {
			size += len(r)
		}
		if size > batchBytes {
			return max(i, 1)
		}
	}
	return len(runs)
}

// release posts the waiters whose runs are synced.
func (a *appender) release() {
	a.mu.Lock()
	n := 0
	for n < len(a.waiters) && a.waiters[n].after <= a.synced {
		n++
	}
	a.ready = append(a.ready[:0], a.waiters[:n]...)
	a.waiters = slices.Delete(a.waiters, 0, n)
	a.mu.Unlock()
	for _, w := range a.ready {
		a.log.deliver(w.done)
	}
	clear(a.ready)
}

// writeBatch writes and syncs runs, and only then lets them be seen. If they begin
// a file, it gets the given number.
func (l *recordLog) writeBatch(h *head, runs []record.Run, number uint64) error {
	if err := l.space.awaitRoomForRecords(); err != nil {
		return err
	}
	h.writing.Lock()
	defer h.writing.Unlock()
	if h.active.Load() == nil {
		if err := l.startFile(h, number); err != nil {
			return err
		}
	}
	f := h.active.Load()
	batch := logfile.Encode(h.buf, f.salt, f.index.End, runs)
	h.grown = f.index.Add(batch, h.grown[:0])
	padded := l.padded(h, batch)
	h.length = max(h.length, batch.Pos+int64(len(padded)))
	if len(padded) <= 2*batchBytes {
		h.buf = padded
	}

	began := time.Now()
	_, err := h.output.WriteAt(padded, batch.Pos)
	if err == nil {
		err = h.output.SyncData()
	}
	if took := time.Since(began); took >= stall.Shortest {
		l.stalls.Note("log sync", stall.Disk, took, "bytes", len(batch.Bytes))
	}
	if err != nil {
		cutOffUnsynced(h.output, batch.Pos)
		l.fail(err) // Under the lock, or the janitor could save a sidecar that lists this batch.
		return err
	}
	l.note.set(fileKey(f.fileID), uint64(f.index.End))
	return l.confirm(func() {
		l.syncs.Add(1)
		l.syncNanos.Add(uint64(time.Since(began)))
		l.writtenBytes.Add(uint64(len(batch.Bytes)))
		l.catalog.publish(f, f.index, h.grown)
	})
}

func (l *recordLog) startFile(h *head, number uint64) (err error) {
	f := newFile(fileID{number, rand.Uint64()})
	f.created, f.backfilled, f.index = time.Now(), h == &l.backfill, cmp.Or(h.nextIndex, new(logfile.Index))
	h.nextIndex = nil
	if h.output, err = l.openNew(h, f); err != nil {
		return err
	}
	l.note.set(fileKey(f.fileID), 0)
	f.hasTail = true
	h.length = f.recycledBytes
	h.active.Store(f)
	l.catalog.addFile(f)
	return l.dir.sync()
}

func (l *recordLog) closeIfFull(h *head) (full bool) {
	if f := h.active.Load(); f != nil {
		l.catalog.inspect(f, func(c *contents) { full = c.End >= h.fileBytes || c.spans-len(c.parts) >= extraSpans })
		if full {
			l.closeIfActive(f)
		}
	}
	return full
}

// closeIfActive makes sure that no more batches go to f.
func (l *recordLog) closeIfActive(f *file) {
	for _, h := range l.heads() {
		if f != nil && f == h.active.Load() {
			h.writing.Lock()
			l.closeLocked(h, f)
			h.writing.Unlock()
		}
	}
}

// closeUnlessBusy is closeIfActive for the janitor, which tries again at its next tick.
func (l *recordLog) closeUnlessBusy(h *head, f *file) {
	if h.writing.TryLock() {
		l.closeLocked(h, f)
		h.writing.Unlock()
	}
}

// closeLocked closes f if it is still the active file of h, whose lock the caller holds.
func (l *recordLog) closeLocked(h *head, f *file) {
	if f == nil || h.active.Load() != f {
		return
	}
	if f.index.End >= h.fileBytes {
		h.nextIndex = f.index.Next()
	}
	h.active.Store(nil)
	if err := h.output.Close(); err != nil {
		l.fail(err)
	}
}

// Append implements disk.WAL.
func (s *Store) Append(run record.Run) { s.appender.append(run) }

// Sync implements disk.WAL.
func (s *Store) Sync(done func()) { s.appender.sync(done) }

// TestSync implements disk.WAL.
func (s *Store) TestSync(done func()) { s.appender.testSync(done) }
