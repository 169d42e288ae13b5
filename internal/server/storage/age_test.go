package storage

import (
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// kilobyteAt returns a run of shard 0 with one record of about a kilobyte.
func kilobyteAt(epoch record.Epoch, offset int) record.Run {
	r := record.New(record.Event, "s", record.Origin{}, false, make([]byte, 1000))
	return record.Run{Epoch: epoch, First: record.Offset(offset), Records: []record.Record{r}}
}

func (m *machine) appendSynced(run record.Run) {
	m.store.Append(run)
	m.await(m.store.Sync)
}

func (m *machine) backfill(run record.Run, age time.Duration) {
	m.await(func(done func()) { m.store.Backfill(run, age, done) })
}

// refill backfills the offsets below 200 as repair does, while 200 to 239 are appended.
func refill(m *machine, ageOf func(offset int) time.Duration) {
	for i := range 200 {
		if i%5 == 0 {
			m.appendSynced(kilobyteAt(2, 200+i/5))
		}
		m.backfill(kilobyteAt(1, 199-i), ageOf(199-i))
	}
}

func aMinuteEach(offset int) time.Duration { return time.Duration(200-offset) * time.Minute }

func TestALogIsBeyondItsLimitOnlyIfItIsWellOver(t *testing.T) {
	for events, beyond := range map[int]bool{200: false, 250: true} {
		m := newMachine(t, func(m *machine) { m.maxBytes = 200 << 10 })
		for offset := range events {
			m.appendSynced(kilobyteAt(1, offset))
		}
		m.restart()
		if usage := m.store.Usage(); usage.BeyondLimit != beyond || usage.Excess == nil {
			t.Errorf("with %d events of a kilobyte, the usage is %+v", events, usage)
		}
	}
}

func TestTheExcessOfARefilledDiskIsItsOldestRecords(t *testing.T) {
	for name, ageOf := range map[string]func(int) time.Duration{
		"the peer knows their ages":     aMinuteEach,
		"the peer has them in one file": func(int) time.Duration { return time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, func(m *machine) { m.maxBytes = 220 << 10 })
			refill(m, ageOf)
			m.restart()
			if usage := m.store.Usage(); usage.Excess[0].Offset == 0 || usage.Excess[0].Offset > 50 || !usage.NearLimit {
				t.Fatalf("with about 30 records too many, the usage is %+v", usage)
			}
		})
	}
}

func TestARefilledDiskFreesRoomAsItsRecordsExpire(t *testing.T) {
	m := newMachine(t)
	refill(m, aMinuteEach)
	m.store.Drop([]disk.Floor{{Epoch: 1, Offset: 120}})
	m.eventually("about half of the records have gone", func() bool {
		return len(m.store.Held(0, 1).Gaps(record.Range{From: 100, To: 110})) > 0 && m.store.Usage().Bytes < 140<<10
	})
}

func TestAgesSurviveACopyAndARestart(t *testing.T) {
	m := newMachine(t)
	refill(m, aMinuteEach)
	m.restart()
	if age := m.store.Age(0, 1, 100); age < 80*time.Minute || age > 101*time.Minute {
		t.Errorf("a record from 100 minutes ago has age %v", age)
	}
	if age := m.store.Age(0, 2, 200); age > time.Minute {
		t.Errorf("a new record has age %v", age)
	}
}

func TestAPeersWrongClockCostsNoHistory(t *testing.T) {
	m := newMachine(t, func(m *machine) { m.maxBytes = 100 << 10 })
	for offset := range 110 {
		m.appendSynced(kilobyteAt(1, offset))
	}
	m.backfill(kilobyteAt(3, 110), 365*24*time.Hour)
	m.restart()
	if excess := m.store.Usage().Excess[0].Offset; excess == 0 || excess > 40 {
		t.Fatalf("with about 15 records too many, the excess ends at %d", excess)
	}
}

func TestSmallRepairsShareAFileUnlessAnotherLiesBetweenThem(t *testing.T) {
	m := newMachine(t)
	expectFiles := func(want int) {
		t.Helper()
		if files := len(m.files(logDir, logSuffix)); files != want {
			t.Fatalf("there are %d files, want %d", files, want)
		}
	}
	for i, age := range []time.Duration{time.Hour, 58 * time.Minute, 55 * time.Minute} {
		m.backfill(kilobyteAt(1, i), age)
	}
	expectFiles(1)
	m.appendSynced(kilobyteAt(2, 10))
	m.store.AdvanceClock(m.store.Clock() + time.Minute)
	m.backfill(kilobyteAt(1, 3), 55*time.Minute)
	expectFiles(2)
	for i := range 5 {
		m.backfill(kilobyteAt(3, 11+i), 0)
	}
	expectFiles(3)
}

// Had the files been numbered by the wall clock, this is how a step of it would look.
func TestTheTimeOfDayAddsNothingToAnAge(t *testing.T) {
	m := newMachine(t)
	for offset := range 40 {
		m.appendSynced(kilobyteAt(1, offset))
	}
	m.stop()
	m.shiftFiles(-time.Hour)
	m.start()
	if age := m.store.Age(0, 1, 0); age > 30*time.Minute {
		t.Fatalf("a new record has age %v", age)
	}
}
