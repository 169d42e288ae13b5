package storage

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// deletionOf removes a stream, and moves no floor.
func deletionOf(stream string, at record.Offset) *record.Removal {
	return &record.Removal{Floors: record.Floors{{}}, Trims: map[string]record.Trim{stream: {Before: at + 1, At: at}}, Purged: at + 1}
}

func (m *machine) awaitErasure(removal *record.Removal, payload []byte) {
	m.t.Helper()
	if !bytes.Contains(filesUnder(m.root()), payload) {
		m.t.Fatal("the event is in no file to begin with")
	}
	m.store.Remove(0, removal)
	m.store.Drop(nil)
	m.eventually("the event is in no file", func() bool { return !bytes.Contains(filesUnder(m.root()), payload) })
}

func TestADeletionLeavesTheLogOfADiskThatIsShortOfRoom(t *testing.T) {
	for name, free := range map[string]uint64{"full": 4 << 20, "too full to pack": 11 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t, withPacks, func(m *machine) { m.tuning.fileBytes, m.tuning.minFileAge = 1<<20, time.Hour })
			m.appendEvents(0, 20)
			m.fs.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: free})
			m.eventually("room is short", func() bool { return m.store.Usage().Low })
			m.awaitErasure(deletionOf(purgedStreams[0], 20), eventAt(16).Data())
		})
	}
}

func TestADeletionLeavesAPackThatHadABadBlock(t *testing.T) {
	t.Parallel()
	runs := runsOfOwnStreams(200)
	m, path := withOnePackOf(t, runs)
	m.flip(path, 100_000)
	m.start()
	lacking := m.lacking(runs)
	for _, run := range lacking {
		m.await(func(done func()) { m.store.Backfill(run, 0, done) })
	}
	m.await(func(done func()) { m.store.ClearDamage(m.store.Damage(), done) })
	m.awaitPacks()
	deleted := lacking[len(lacking)/2]
	m.awaitErasure(deletionOf(string(deleted.Records[0].Name()), runs[len(runs)-1].End()), deleted.Records[0].Data()[:32])
	for _, run := range runs {
		if run.First != deleted.First {
			m.wantFound(run)
		}
	}
}

func TestAForgottenDeletionLeavesAPackThatTheFloorRestsIn(t *testing.T) {
	t.Parallel()
	runs := runsOfOwnStreams(20)
	m, _ := withOnePackOf(t, runs)
	m.start()
	for _, passed := range []int{5, 10} {
		floors := record.Floors{{}, {Prefix: "s", Offset: runs[passed].End()}}
		m.awaitErasure(&record.Removal{Floors: floors, Forgotten: floors}, runs[passed].Records[0].Data()[:32])
		for _, run := range runs[passed+1:] {
			m.wantFound(run)
		}
	}
}

func TestADeletionLeavesAPackThatHasOnlyTheStreamsTimer(t *testing.T) {
	t.Parallel()
	runs := runsOfOwnStreams(20)
	timer := record.Fields(nil).With(record.TagMachine, []byte(api.TimersMachine))
	payload := runs[5].Records[0].Data()[:32]
	for i, r := range runs[5].Records {
		runs[5].Records[i] = record.Parts{Kind: record.Command, Name: "timed", Fields: timer, Data: r.Data()}.Encode()
	}
	m, _ := withOnePackOf(t, runs)
	m.start()
	m.awaitPacks()
	m.awaitErasure(deletionOf("timed", runs[19].End()), payload)
	m.wantFound(runs[6])
}

func TestADeletedCheckpointLeavesNoFileAndIsNoDamage(t *testing.T) {
	m := newMachine(t)
	m.await(func(done func()) { m.store.SaveCheckpoint(0, 3, []byte("state"), done) })
	m.await(func(done func()) { m.store.DeleteCheckpoint(0, done) })
	for range 2 {
		if next, files := m.store.Checkpointed(0), m.files(checkpointsDir, ""); next != 0 || len(files) > 0 || m.store.Damage() != 0 {
			t.Fatalf("the checkpoint is at %d, the damage is %d, and %v are left", next, m.store.Damage(), files)
		}
		m.restart()
	}
}
