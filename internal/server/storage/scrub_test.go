package storage

import (
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The promise is a statement about any moment: damage that is older than the period has been found, or the status fails.
func TestRotIsFoundWithinThePeriodOrTheCheckIsOverdue(t *testing.T) {
	const period = 200 * time.Millisecond
	for _, file := range []int{0, 2} {
		m, logs := stoppedWithALog(t)
		withOneScrub(m)
		m.start()
		m.store.ScrubEvery(period)
		m.eventually("the scrub has been through the log", func() bool { return m.store.Stats().ScrubbedBytes > uint64(len(logs))<<14 })
		m.flip(logs[file], 100)
		time.Sleep(period)
		if problems := m.store.Checks().Problems(); len(problems) == 0 && m.store.Damage() == 0 {
			t.Fatal("the Store has no problem, and knows of no damage")
		}
		m.eventually("the damage is found, and the scrub is on time", func() bool { return m.store.Damage() != 0 && !m.store.Checks().Overdue() })
	}
}

func TestAScrubThatCannotReadIsOverdueUntilItHasCaughtUp(t *testing.T) {
	var reading sync.RWMutex
	m, _ := stoppedWithALog(t, injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, logSuffix) {
			reading.RLock()
			defer reading.RUnlock()
		}
		return nil
	}))
	withOneScrub(m)
	m.start()
	reading.Lock()
	m.store.ScrubEvery(200 * time.Millisecond)
	time.Sleep(200 * time.Millisecond)
	problems := m.store.Checks().Problems()
	reading.Unlock()
	if len(problems) != 1 || !strings.Contains(problems[0], "--scrub-period") {
		t.Fatalf("the problems are %q", problems)
	}
	m.eventually("it has caught up", func() bool { return len(m.store.Checks().Problems()) == 0 })
}

func TestTheScrubGoesOnAfterARestartWhereItHadGot(t *testing.T) {
	var first atomic.Pointer[string]
	m, logs := stoppedWithALog(t, injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, logSuffix) {
			first.CompareAndSwap(nil, &op.Path)
		}
		return nil
	}))
	m.start()
	log := m.store.records
	for i, f := range log.catalog.list() {
		// The first two files have been checked lately, and the third has waited longest.
		f.checkedAt.Store(new(time.Now().Add(-time.Duration((len(logs)+1-i)%len(logs)+1) * time.Hour)))
	}
	m.must(log.saveScrubTimes())
	m.PowerCut()
	want := time.Duration(len(logs)) * time.Hour
	if oldest := m.store.Checks().Oldest; oldest < want || oldest > want+time.Minute {
		t.Fatalf("after a restart the oldest check is %v old, not %v", oldest, want)
	}

	m.stop()
	first.Store(nil)
	withOneScrub(m)
	m.start()
	m.eventually("every file is checked", func() bool { return m.store.Checks().Oldest < time.Hour })
	if !strings.HasSuffix(*first.Load(), logs[2]) {
		t.Errorf("the scrub began with %s, and not with %s", *first.Load(), logs[2])
	}
	m.tuning.scrubDelay = time.Hour
	if m.restart(); m.store.Checks().Oldest > time.Minute {
		t.Errorf("a stop forgot the checks: the oldest is %v old", m.store.Checks().Oldest)
	}
}

// A directory from a release that kept no times is such a one.
func TestWithoutGoodTimesAFileIsUncheckedSinceItWasWritten(t *testing.T) {
	const age = 30 * time.Hour
	for name, table := range map[string][]byte{"missing": nil, "damaged": slices.Repeat([]byte{1}, 28)} {
		m, logs := stoppedWithALog(t, onRealDisk)
		path, written := m.root().join(logs[1]), time.Now().Add(-age)
		m.must(os.Chtimes(path, written, written))
		m.start()
		m.awaitNoProblem() // The changed time has the start check the file, and stamp it.
		m.stop()
		if m.must(m.root().remove(scrubTimesName)); table != nil {
			m.must(m.root().replace(scrubTimesName, table))
		}
		m.start()
		m.store.ScrubEvery(12 * time.Hour)
		if checks := m.store.Checks(); !checks.Overdue() || checks.Oldest < age || m.store.Damage() != 0 {
			t.Errorf("with a %s table, the checks are %+v, and the damage is %d", name, checks, m.store.Damage())
		}
	}
}

func TestTheTimeOfAStopCountsTowardsTheAgeOfTheChecks(t *testing.T) {
	m, _ := stoppedWithALog(t)
	m.start()
	m.must(m.store.records.saveScrubTimes())
	table := m.contents(scrubTimesName)
	if stop, ages := decodeScrubTimes(table, time.Now().Add(time.Hour)); stop < time.Hour || len(ages) == 0 {
		t.Errorf("an hour's stop counts as %v, for %d files", stop, len(ages))
	}
	if stop, _ := decodeScrubTimes(table, time.Now().Add(-time.Hour)); stop != 0 {
		t.Errorf("with a clock that went back, the stop counts as %v", stop)
	}
}

// A day of Harborline's load is played in steps of ten minutes, on a node that starts empty and is down for an hour.
func TestThePaceMeetsThePeriodOnALargeLog(t *testing.T) {
	const (
		step, period, retention = 10 * time.Minute, 12 * time.Hour, 24 * time.Hour
		written                 = 40e6 // Bytes a second.
		filesPerStep            = 10
	)
	var jobs []scrubJob
	var fastest, credit float64
	start := time.Now()
	for elapsed := time.Duration(0); elapsed < 3*retention; elapsed += step {
		now := start.Add(elapsed)
		for range filesPerStep {
			jobs = append(jobs, scrubJob{file: &file{created: now}, bytes: int64(written * step.Seconds() / filesPerStep), checkedAt: now})
		}
		jobs = slices.DeleteFunc(jobs, func(j scrubJob) bool { return now.Sub(j.file.created) > retention })
		slices.SortStableFunc(jobs, func(a, b scrubJob) int { return a.checkedAt.Compare(b.checkedAt) })
		if oldest := now.Sub(jobs[0].checkedAt); oldest > period {
			t.Fatalf("after %v the oldest check is %v old", elapsed, oldest)
		}
		if down := 40 * time.Hour; elapsed >= down && elapsed < down+time.Hour {
			continue
		}
		rate := scrubRate(jobs, now, period)
		fastest, credit = max(fastest, rate), credit+rate*step.Seconds()
		for i := range jobs {
			if credit < float64(jobs[i].bytes) {
				break
			}
			credit, jobs[i].checkedAt = credit-float64(jobs[i].bytes), now
		}
		if elapsed == 39*time.Hour && rate > 1.1*written*retention.Seconds()/(scrubAim*period.Seconds()) {
			t.Errorf("on time, the scrub reads %.0f MB/s, which is more than the period needs", rate/1e6)
		}
	}
	if fastest > 12*written {
		t.Errorf("the scrub read %.0f MB/s", fastest/1e6)
	}
}
