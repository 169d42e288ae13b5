package storage

import (
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// The scrub reads everything from the device, so that damage to data that nobody asks for is found
// while the other copies are still good. Each file must be read within a period of being written
// or last read. The scrub takes the file that has waited longest, at the lowest rate that meets
// every deadline. The times of its checks outlast a restart (scrubtimes.go).

const (
	// leastScrubRate, in bytes a second, has a small log checked far more often than the period asks.
	leastScrubRate = 16 << 20
	// A scrub that is late reads at catchUpRate, or at catchUpFactor times its usual rate if that
	// is more. With no bound it would take the whole device from appends.
	catchUpRate, catchUpFactor = 256 << 20, 4
	// scrubAim is the share of the period that the scrub plans with. The rest is slack for stops and slow reads.
	scrubAim = 0.8
	// firstScrubPeriod holds until ScrubEvery is called.
	firstScrubPeriod = 7 * 24 * time.Hour
	// scrubSaveGap is how much of the scrub's work a crash may undo.
	scrubSaveGap = time.Minute
)

// scrubState is what the scrub shares with the node's turns.
type scrubState struct {
	period atomic.Int64
	// oldest is no later than the last check of anything on the disk.
	oldest atomic.Pointer[time.Time]
	wake   signal
}

// ScrubEvery implements disk.Health.
func (s *Store) ScrubEvery(period time.Duration) {
	s.scrub.period.Store(int64(period))
	s.scrub.wake.notify()
}

// Checks implements disk.Health.
func (s *Store) Checks() disk.Checks {
	return disk.Checks{
		Doubted: s.records.doubted.count(), Oldest: time.Since(*s.scrub.oldest.Load()), Period: time.Duration(s.scrub.period.Load()),
	}
}

// A scrubJob is a log file to check, or the folder with a pack in it, or if it has neither, all that holds no records.
type scrubJob struct {
	file      *file
	inFolder  packID
	bytes     int64
	checkedAt time.Time
	// awaitsRepair marks a file whose records may only seem to be lost.
	awaitsRepair bool
}

// A scrubber belongs to the scrub's goroutine.
type scrubber struct {
	*Store
	reader fileReader
	pacer  pacer
	// began is when this boot's scrub did, and othersCheckedAt is the last check of all that is not the log.
	began, othersCheckedAt time.Time
	savedAt                time.Time
	unsaved                bool
}

func (s *Store) newScrubber() *scrubber {
	now := time.Now()
	// Open has just read the identity, the Raft log and the checkpoints.
	c := &scrubber{Store: s, pacer: pacer{env: s.env}, began: now, othersCheckedAt: now, savedAt: now}
	s.scrub.wake = newSignal()
	s.scrub.period.Store(int64(firstScrubPeriod))
	s.records.loadScrubTimes()
	c.plan()
	return c
}

func (c *scrubber) run() {
	defer c.save()
	for c.sleep(c.scrubDelay); !c.isClosing(); {
		period := time.Duration(c.scrub.period.Load())
		rest := c.round(period, min(c.scrubRest, period/16))
		if time.Since(c.savedAt) >= scrubSaveGap {
			c.save()
		}
		select {
		case <-c.closing:
		case <-c.scrub.wake:
		case <-time.After(rest):
		}
	}
}

// plan lists all that there is to check, beginning with what has waited longest.
func (c *scrubber) plan() []scrubJob {
	_, checkpointBytes := c.checkpoints.list()
	others := scrubJob{bytes: int64(checkpointBytes), checkedAt: c.othersCheckedAt}
	for _, shard := range c.records.packs.shardIDs() {
		c.records.packs.inspect(shard, func(s *shardPacks) { others.bytes += s.tableBytes() })
	}
	jobs := append([]scrubJob{others}, c.records.packs.scrubJobs()...)
	for _, f := range c.records.catalog.list() {
		c.records.catalog.inspect(f, func(in *contents) {
			jobs = append(jobs, scrubJob{file: f, bytes: in.size, checkedAt: *f.checkedAt.Load(), awaitsRepair: c.records.awaitsRepair(in)})
		})
	}
	slices.SortStableFunc(jobs, func(a, b scrubJob) int { return a.checkedAt.Compare(b.checkedAt) })
	oldest := jobs[0].checkedAt
	c.scrub.oldest.Store(&oldest)
	return jobs
}

// round follows one plan for about gap, and returns how long to rest before the next. It
// passes over what this boot has written or checked within gap, which has had no time to rot.
func (c *scrubber) round(period, gap time.Duration) (rest time.Duration) {
	began, jobs := time.Now(), c.plan()
	c.pacer.rate = scrubRate(jobs, began, period)
	jobs = slices.DeleteFunc(jobs, func(j scrubJob) bool { return j.checkedAt.After(c.began) && began.Sub(j.checkedAt) < gap })
	// The cluster may be reporting the records of a damaged file as lost, so those go first.
	for _, j := range jobs {
		if j.awaitsRepair && !c.isClosing() {
			c.do(j, gap)
		}
	}
	defer c.plan()
	sound := time.Now()
	for _, j := range slices.DeleteFunc(jobs, func(j scrubJob) bool { return j.awaitsRepair }) {
		if c.isClosing() || time.Since(sound) > gap {
			return 0
		}
		c.do(j, gap)
	}
	return gap / 4
}

func (c *scrubber) do(j scrubJob, gap time.Duration) {
	switch {
	case j.inFolder != 0:
		c.records.packs.scrubFolder(j.inFolder, gap, &c.reader, c.pacer.pace)
		c.unsaved = true
	case j.file == nil:
		c.checkOthers()
	case c.records.check(j.file, &c.reader, c.pacer.pace):
		c.unsaved = true
	}
}

// checkOthers checks all that is not a log file, its sidecar or a pack.
func (c *scrubber) checkOthers() {
	began := time.Now()
	c.identity.scrub()
	if why := c.raft.scrub(); why != nil {
		c.metadata.submit(func() { c.attempt(func() error { return c.raft.rebuild(why) }) })
	}
	shards, _ := c.checkpoints.list()
	for _, shard := range shards {
		if !c.pacer.pace(len(c.checkpoints.load(c.checkpoints.dir.onDevice(), shard))) {
			return
		}
	}
	for _, shard := range c.records.packs.shardIDs() {
		c.records.packs.checkTables(shard, c.pacer.pace)
	}
	c.othersCheckedAt = began
}

func (c *scrubber) save() {
	if c.unsaved {
		c.attempt(c.records.saveScrubTimes)
		c.records.packs.keeperWake.notify() // The manifest has the packs' times. It is thereby never old enough to need a check itself.
	}
	c.savedAt, c.unsaved = time.Now(), false
}

// scrubRate returns the bytes a second at which jobs, taken in order, are each done in time.
func scrubRate(jobs []scrubJob, now time.Time, period time.Duration) float64 {
	aim := scrubAim * period.Seconds()
	var bytes, needed float64
	for _, j := range jobs {
		bytes += float64(j.bytes)
		left := max(aim-now.Sub(j.checkedAt).Seconds(), time.Millisecond.Seconds())
		needed = max(needed, bytes/left)
	}
	return max(leastScrubRate, min(needed, max(catchUpRate, catchUpFactor*bytes/aim)))
}

// A pacer holds one goroutine's reads to a rate, in bytes a second.
type pacer struct {
	env  *env
	rate float64
	// paidAt is when the bytes so far are paid for.
	paidAt time.Time
}

// pace accounts for n bytes, and returns false if the Store is closing.
func (p *pacer) pace(n int) bool {
	// The time that reads took counts towards the rate, but a rest buys only a short burst.
	const burst = 100 * time.Millisecond
	if earliest := time.Now().Add(-burst); p.paidAt.Before(earliest) {
		p.paidAt = earliest
	}
	p.paidAt = p.paidAt.Add(time.Duration(float64(n) / p.rate * float64(time.Second)))
	return p.env.countScrubbed(n) && p.env.sleep(time.Until(p.paidAt))
}

// countScrubbed is pace at full speed.
func (e *env) countScrubbed(n int) bool {
	e.scrubbedBytes.Add(uint64(n))
	return !e.isClosing()
}

// check sees that a file still has the batches that the catalog expects. It reports
// whether the catalog is now known to be right about it.
func (l *recordLog) check(f *file, reader *fileReader, pace func(n int) bool) (checked bool) {
	began, stamp := time.Now(), l.stampFor(f) // The check says nothing of a later change.
	defer func() {
		if checked {
			f.checkedAt.Store(&began)
		}
	}()
	var want logfile.Extent
	f.work.Lock()
	generation, saved := f.generation, f.index == nil
	l.catalog.inspect(f, func(c *contents) { want = c.Extent })
	f.work.Unlock()

	err := l.scrubBatches(f, reader, want, saved, pace)
	if err == nil && saved {
		var size int64
		_, size, err = reader.checkSidecar(l.dir.onDevice(), f)
		pace(int(size))
	}
	if isUnreadable(err) && !l.isClosing() {
		l.reindex(f, generation, err)
	}
	f.work.Lock()
	defer f.work.Unlock()
	if f.deleted || f.generation != generation {
		return true
	}
	if err == nil && saved && !l.isClosing() {
		l.setStamp(f, stamp)
	}
	return err == nil
}

// scrubBatches opens the file by name, since a handle would outlive its removal.
func (l *recordLog) scrubBatches(f *file, reader *fileReader, want logfile.Extent, whole bool, pace func(n int) bool) error {
	r, size, err := l.dir.onDevice().open(f.logName)
	if err != nil {
		if want.Intact == 0 {
			return nil // Its loss is already known.
		}
		return err
	}
	defer r.Close()
	if !whole {
		size = min(size, want.End)
	}
	return compareExtents(reader.Scan(pacedReader{r, l.env, pace}, size, f.salt, func(logfile.Batch) {}), want)
}

func compareExtents(found, want logfile.Extent) error {
	if found != want {
		return fmt.Errorf("%w: %d bytes are intact, not %d", logfile.ErrDamaged, found.Intact, want.Intact)
	}
	return nil
}

// A pacedReader reads at the rate that pace allows, and not at all once the Store is closing.
type pacedReader struct {
	r    io.ReaderAt
	env  *env
	pace func(n int) bool
}

func (p pacedReader) ReadAt(b []byte, pos int64) (int, error) {
	if p.env.isClosing() {
		return 0, io.ErrClosedPipe
	}
	n, err := p.r.ReadAt(b, pos)
	p.pace(n)
	return n, err
}
