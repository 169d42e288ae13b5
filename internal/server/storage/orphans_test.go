package storage

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
)

// orphaned returns a machine that was a member of cluster 5, and has lost its identity.
func orphaned(t *testing.T) (*machine, *disktest.Log) {
	m, log := member(t)
	log.Fill(t, m, 200)
	m.stop()
	for _, name := range identityNames {
		m.overwrite(name, nil)
	}
	m.start()
	return m, log
}

func TestADiskThatRejoinsItsClusterTakesItsLogBack(t *testing.T) {
	m, log := orphaned(t)
	m.await(func(done func()) { m.store.SaveCluster(5, done) })
	log.Check(t, m, log.Runs)
	if left := m.files(".", ""); slices.Contains(left, logDir+"."+orphanSuffix(m.store.Identity())) {
		t.Fatalf("the directory still has %v", left)
	}
	m.PowerCut()
	log.Check(t, m, log.Runs)
	if m.store.Damage() != 0 || m.store.RaftLog() != nil {
		t.Fatalf("the new member has damage %d, and the Raft log %q", m.store.Damage(), m.store.RaftLog())
	}
}

func TestTheNextStartTakesBackWhatThereWasNoRoomFor(t *testing.T) {
	m, log := orphaned(t)
	m.stop()
	var renames atomic.Int64
	injecting(func(op errorfs.Op) error {
		if _, isLog := parseFileName(m.fs.PathBase(op.Path), logSuffix); isLog && op.Kind == errorfs.OpRename && renames.Add(1) > 2 {
			return syscall.ENOSPC
		}
		return nil
	})(m)
	m.start()
	m.await(func(done func()) { m.store.SaveCluster(5, done) })
	m.wrap = nil
	m.restart()
	log.Check(t, m, log.Runs)
}

// Some file systems can keep both names of a file that was moved just before a power cut.
func TestAFileThatIsTakenBackTwiceCountsOnce(t *testing.T) {
	m, log := orphaned(t)
	m.stop()
	aside := m.files(logDir+"."+orphanSuffix(m.store.Identity()), logSuffix)
	m.overwrite(m.fs.PathJoin(logDir, m.fs.PathBase(aside[0])), m.contents(aside[0]))
	m.start()
	m.await(func(done func()) { m.store.SaveCluster(5, done) })
	log.Check(t, m, log.Runs)
	if files := len(m.store.records.catalog.list()); files != len(aside) {
		t.Fatalf("the log counts %d files, and has %d", files, len(aside))
	}
}

func TestAnotherClustersLogStaysAsideAndIsNamedOnceRoomIsShort(t *testing.T) {
	m, _ := orphaned(t)
	aside := logDir + "." + orphanSuffix(m.store.Identity())
	m.await(func(done func()) { m.store.SaveCluster(6, done) })
	if m.restart(); !disktest.Holds(m, nil) || len(m.files(aside, logSuffix)) == 0 || m.store.Usage().SetAside != nil {
		t.Fatalf("the log is in use, gone, or named too soon: %+v", m.store.Usage())
	}
	m.fs.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1 << 30})
	m.eventually("it is named", func() bool { return slices.Contains(m.store.Usage().SetAside, aside) })
}

func TestADiskOffersItsOldCheckpointsOnlyToItsOwnCluster(t *testing.T) {
	for cluster, want := range map[uint64][]string{5: {"old", "", ""}, 6: nil} {
		m, _ := member(t)
		for shard := range record.ShardID(2) {
			m.await(func(done func()) { m.store.SaveCheckpoint(shard, 10, []byte("old"), done) })
		}
		m.stop()
		m.flip(m.fs.PathJoin(checkpointsDir, checkpointName(1)), 9)
		for _, name := range identityNames {
			m.overwrite(name, nil)
		}
		m.start()
		m.await(func(done func()) { m.store.SaveCluster(cluster, done) })
		for range 2 {
			var got []string
			for set := range m.store.SetsAside() {
				for shard := range record.ShardID(3) {
					m.await(func(done func()) {
						m.store.LoadSetAside(set, shard, func(data []byte) { got = append(got, string(data)); done() })
					})
				}
			}
			if !slices.Equal(got, want) {
				t.Fatalf("cluster %d is offered %q, want %q", cluster, got, want)
			}
			m.PowerCut()
		}
	}
}
