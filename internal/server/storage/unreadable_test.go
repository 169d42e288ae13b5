package storage

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/disk/disktest"
)

// badInodeFS has one file that can't be opened, looked at, replaced, renamed or removed.
type badInodeFS struct {
	vfs.FS
	path string
}

func withBadInode(fs vfs.FS, path string) vfs.FS {
	return badInodeFS{errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == path {
			return syscall.EBADMSG
		}
		return nil
	})), path}
}

func (fs badInodeFS) Rename(old, name string) error {
	if name == fs.path {
		return syscall.EBADMSG
	}
	return fs.FS.Rename(old, name)
}

func TestABadInodeIsDamageAndKeepsNoStoreFromWorking(t *testing.T) {
	for _, kind := range []struct{ sub, suffix string }{
		{logDir, logSuffix}, {logDir, sidecarSuffix}, {checkpointsDir, ""}, {".", identityNames[0]}, {".", soundName},
	} {
		t.Run(kind.sub+kind.suffix, func(t *testing.T) {
			m, log := member(t)
			m.stop()
			path := m.root().join(m.files(kind.sub, kind.suffix)[0])
			m.wrap = func(fs vfs.FS) vfs.FS { return withBadInode(fs, path) }
			if m.start(); m.store.Damage() == 0 {
				t.Fatal("it doesn't count as damage")
			}

			for _, run := range log.Runs {
				m.store.Append(run)
			}
			m.await(m.store.Sync)
			m.await(func(done func()) { m.store.SaveCheckpoint(0, 4, []byte("newer"), done) })
			m.await(func(done func()) { m.store.ClearDamage(m.store.Damage(), done) })
			m.restart()
			log.Check(t, m, log.Runs)
			if got := disktest.LoadCheckpoint(t, m, 0); string(got) != "newer" {
				t.Fatalf("the checkpoint is %q", got)
			}
			m.store.Drop(floorsAt(1 << 40))
			m.eventually("retention has taken every file", func() bool { return len(m.store.records.catalog.list()) == 0 })
			m.stop()
		})
	}
}

func TestADirectoryThatCannotBeListedIsDamage(t *testing.T) {
	for _, name := range []string{checkpointsDir, logDir} {
		m, log := member(t)
		m.stop()
		m.wrap = func(fs vfs.FS) vfs.FS { return withBadInode(fs, m.root().join(name)) }
		if m.start(); m.store.Damage() == 0 {
			t.Fatal("it doesn't count as damage")
		}
		log.Fill(t, m, 20)
		m.await(func(done func()) { m.store.SaveCheckpoint(1, 4, []byte("newer"), done) })
		if m.PowerCut(); string(disktest.LoadCheckpoint(t, m, 1)) != "newer" {
			t.Fatal("what was saved meanwhile is gone")
		}

		// Once the file system is mended, it has all that it was ever given.
		m.wrap = nil
		for range 2 {
			m.PowerCut()
			log.Check(t, m, log.Runs)
			if string(disktest.LoadCheckpoint(t, m, 0)) != "state" || string(disktest.LoadCheckpoint(t, m, 1)) != "newer" {
				t.Fatal("a checkpoint is gone")
			}
			m.await(func(done func()) { m.store.ClearDamage(m.store.Damage(), done) })
		}
		if m.restart(); m.store.Damage() != 0 {
			t.Fatal("the damage is back")
		}
	}
}

func TestAPowerCutWhileASpareDirectoryIsTakenBackCostsNothing(t *testing.T) {
	for _, name := range []string{checkpointsDir, logDir} {
		m, log := member(t)
		m.stop()
		m.wrap = func(fs vfs.FS) vfs.FS { return withBadInode(fs, m.root().join(name)) }
		m.start()
		log.Fill(t, m, 20)
		m.await(func(done func()) { m.store.SaveCheckpoint(0, 1<<20, []byte("newer"), done) })
		m.stop()

		var mu sync.Mutex
		var crashes []vfs.FS
		mem := m.fs.(*vfs.MemFS)
		injecting(func(op errorfs.Op) error {
			if isSync(op) {
				mu.Lock()
				defer mu.Unlock()
				crashes = append(crashes, mem.CrashClone(vfs.CrashCloneCfg{}))
			}
			return nil
		})(m)
		m.start()
		m.stop()
		for i, fs := range crashes {
			m.fs, m.wrap = fs, nil
			if m.start(); string(disktest.LoadCheckpoint(t, m, 0)) != "newer" || !disktest.Holds(m, log.Runs) {
				t.Errorf("a power cut at sync %d lost some of %s", i, name)
			}
			m.stop()
		}
	}
}

func TestAListingThatFailsOnceIsNoDamage(t *testing.T) {
	m, log := member(t)
	m.stop()
	var failed atomic.Bool
	injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpList && op.Path == m.root().join(logDir) && !failed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})(m)
	if m.start(); m.store.Damage() != 0 {
		t.Fatal("it counts as damage")
	}
	log.Check(t, m, log.Runs)
}

func TestAnIdentityIsRenewedBesideABadInode(t *testing.T) {
	for i, name := range identityNames {
		m, _ := member(t)
		m.stop()
		m.wrap = func(fs vfs.FS) vfs.FS { return withBadInode(fs, m.root().join(name)) }
		m.start()
		if err := m.store.RenewIdentity(); err != nil {
			t.Fatalf("the identity is not renewed: %v", err)
		}
		renewed := m.store.Identity().Node
		expectRenewed := func(when string) {
			if m.PowerCut(); m.store.Identity().Node != renewed {
				t.Fatalf("%s, it has another identity", when)
			}
		}
		expectRenewed("beside the bad inode")
		m.wrap = nil
		expectRenewed("on a mended file system")
		m.flip(identityNames[1-i], 9)
		expectRenewed("with only the copy that was bad")
	}
}

func TestADiskWithABadInodeAndNoIdentityIsANewMember(t *testing.T) {
	m, _ := member(t)
	m.stop()
	m.flip(identityNames[1], 9)
	m.wrap = func(fs vfs.FS) vfs.FS { return withBadInode(fs, m.root().join(identityNames[0])) }
	if m.start(); !m.store.Identity().New {
		t.Fatalf("its identity is %+v", m.store.Identity())
	}
}

func TestWhatCouldNotBeSetAsideIsNeverTheNewMembers(t *testing.T) {
	for _, name := range []string{identityNames[0], identityNames[1], logDir, checkpointsDir, raftDir, labelName(5)} {
		t.Run(name, func(t *testing.T) {
			m, _ := member(t)
			m.saveRaft("old")
			m.stop()
			for _, other := range identityNames {
				if other != name {
					m.flip(other, 9)
				}
			}
			m.wrap = func(fs vfs.FS) vfs.FS { return withBadInode(fs, m.root().join(name)) }
			m.start()
			m.await(func(done func()) { m.store.SaveCluster(6, done) })
			want := disk.Identity{Node: m.store.Identity().Node, Cluster: 6}
			for range 2 {
				m.PowerCut()
				if got := m.store.Identity(); got != want || m.store.Damage() != 0 {
					t.Fatalf("it is %+v, not %+v, and has damage %d", got, want, m.store.Damage())
				}
				if !disktest.Holds(m, nil) || disktest.LoadCheckpoint(t, m, 0) != nil || m.store.RaftLog() != nil {
					t.Fatal("it has some of the other cluster's data")
				}
				m.wrap = nil // The file system is mended.
			}
		})
	}
}

func TestANewMemberBesideABadInodeTakesItsClustersLogBack(t *testing.T) {
	m, log := member(t)
	m.stop()
	m.flip(identityNames[1], 9)
	m.wrap = func(fs vfs.FS) vfs.FS { return withBadInode(fs, m.root().join(identityNames[0])) }
	m.start()
	m.await(func(done func()) { m.store.SaveCluster(5, done) })
	m.PowerCut()
	log.Check(t, m, log.Runs)
}

func TestALogFileThatCannotBeOpenedLeavesHeld(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EBADMSG, syscall.EACCES} {
		var broken atomic.Bool
		m := newMachine(t, withScrub, injecting(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, logSuffix) && broken.Load() {
				return errno
			}
			return nil
		}))
		log := disktest.NewLog(1)
		log.Fill(t, m, 200)
		broken.Store(true)
		m.eventually("nothing is held", func() bool { return disktest.Holds(m, nil) && m.store.Damage() != 0 })
		broken.Store(false)
		m.eventually("all is held again", func() bool { return disktest.Holds(m, log.Runs) })
		m.stop()
	}
}

// badSectors makes every read of some files fail, for as long as they keep their names.
func (m *machine) badSectors(paths ...string) {
	bad := make(map[string]bool)
	for _, path := range paths {
		bad[m.root().join(path)] = true
	}
	var gone atomic.Bool
	injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && (bad[op.Path] || op.Path == m.root().join(raftDir)) {
			gone.Store(true)
		}
		if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && bad[op.Path] && !gone.Load() {
			return syscall.EIO
		}
		return nil
	})(m)
}

func TestABadSectorIsDamage(t *testing.T) {
	for name, paths := range map[string]func(*machine) []string{
		"a table of the Raft log": func(m *machine) []string { return m.files(raftDir, ".sst") },
		"all of the Raft log":     func(m *machine) []string { return m.files(raftDir, "") },
		"the Raft log's tail":     func(m *machine) []string { return m.files(raftDir, ".log") },
		"an identity":             func(*machine) []string { return identityNames[:1] },
		"a log file without a sidecar": func(m *machine) []string {
			m.must(m.root().remove(m.files(logDir, sidecarSuffix)[0]))
			return m.files(logDir, logSuffix)[:1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, _ := member(t)
			m.saveRaft("entry")
			m.stop()
			m.badSectors(paths(m)...)
			if m.start(); m.store.Damage() == 0 {
				t.Fatal("it doesn't count as damage")
			}
			m.saveRaft("next")
		})
	}
}

func TestADiskOnWhichNeitherIdentityCanBeReadIsANewMember(t *testing.T) {
	m, _ := member(t)
	m.stop()
	m.badSectors(identityNames...)
	if m.start(); !m.store.Identity().New {
		t.Fatalf("its identity is %+v", m.store.Identity())
	}
}

func TestTheScrubRebuildsADamagedRaftLog(t *testing.T) {
	for _, suffix := range []string{".sst", ".log"} {
		m := newMachine(t, withScrub)
		m.saveRaft("table")
		m.restart()
		m.saveRaft("tail")
		paths := m.files(raftDir, suffix)
		m.flip(paths[len(paths)-1], 25)
		m.eventually("the scrub finds it", func() bool { return m.store.Damage() != 0 })
		m.await(func(done func()) { m.store.ClearDamage(m.store.Damage(), done) })
		m.await(func(done func()) { m.store.ClearDamage(m.store.Damage(), done) }) // The cure is a second finding.
		m.restart()
		m.wantSoundRaftLog("[table tail]")
		m.stop()
	}
}

func TestTheScrubTakesNoSaveForDamage(t *testing.T) {
	m := newMachine(t, onRealDisk, withScrub)
	for i := range 300 {
		m.await(func(done func()) { m.store.SaveRaft(make([]byte, i%7<<15), i%10 == 0, done) })
		m.await(m.store.TestSync)
	}
	if found := m.store.Stats().Damage; found != 0 {
		t.Fatalf("the scrub found damage %d times", found)
	}
}

// A node that is no replica or home of a shard never saves another checkpoint of it.
func TestDamageToACheckpointIsFoundOnlyOnce(t *testing.T) {
	for _, finder := range []string{"load", "restart"} {
		m, _ := member(t)
		if m.flip(m.files(checkpointsDir, "")[0], 9); finder == "restart" {
			m.restart()
		}
		disktest.LoadCheckpoint(t, m, 0)
		m.await(func(done func()) { m.store.ClearDamage(m.store.Damage(), done) })
		if m.restart(); m.store.Damage() != 0 {
			t.Errorf("damage that a %s found is back after it was cleared", finder)
		}
	}
}

// Storage that fails for a moment may do so under every copy.
func TestACheckpointThatCouldNotBeReadIsKept(t *testing.T) {
	m, _ := member(t)
	m.stop()
	injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, ".ckpt") {
			return syscall.EIO
		}
		return nil
	})(m)
	m.start()
	m.wrap = nil
	if m.restart(); string(disktest.LoadCheckpoint(t, m, 0)) != "state" {
		t.Fatal("the checkpoint is gone")
	}
}

// A file system that is mended may give the bad inode's name to an empty file.
func TestADamagedCheckpointIsNotSetAsideOverAGoodOne(t *testing.T) {
	m, _ := member(t)
	m.stop()
	usual := m.files(checkpointsDir, "")[0]
	m.wrap = func(fs vfs.FS) vfs.FS { return withBadInode(fs, m.root().join(usual)) }
	m.start()
	m.await(func(done func()) { m.store.SaveCheckpoint(0, 4, []byte("newer"), done) })
	m.stop()
	m.wrap = nil
	m.overwrite(usual, nil)
	for range 2 {
		m.start()
		if got := disktest.LoadCheckpoint(t, m, 0); string(got) != "newer" {
			t.Fatalf("the checkpoint is %q", got)
		}
		m.stop()
	}
}

func TestADirectoryThatAFailedStartMadeOutlastsAPowerCut(t *testing.T) {
	for _, made := range []string{"", successorDir} {
		m, _ := member(t)
		m.stop()
		bad := m.root().join(identityNames[0])
		if m.flip(identityNames[1], 9); made == "" {
			m.dir = "/var/other"
		}
		var exists atomic.Bool
		injecting(func(op errorfs.Op) error {
			if op.Path == bad || isSync(op) && exists.Load() {
				return syscall.EIO
			}
			if op.Kind == errorfs.OpMkdirAll && op.Path == m.root().join(made) {
				exists.Store(true)
			}
			return nil
		})(m)
		if _, err := m.open(); err == nil {
			t.Fatal("it started though a sync failed")
		}
		m.wrap = nil
		m.start()
		run := kilobyteAt(9, 0)
		m.appendSynced(run)
		m.fs = m.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		if m.restart(); !disktest.Serves(t, m, run) {
			t.Errorf("what was synced in %s is gone", m.root().join(made))
		}
	}
}

// A node that has no checkpoint saves any that a peer has, even one that is too old to replay from.
func TestAnOlderCheckpointDoesNotReplaceOneThatCouldNotBeRead(t *testing.T) {
	m, _ := member(t)
	m.stop()
	var failed atomic.Bool
	injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, ".ckpt") && !failed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})(m)
	m.start()
	m.await(func(done func()) { m.store.SaveCheckpoint(0, 1, []byte("older"), done) })
	if m.restart(); string(disktest.LoadCheckpoint(t, m, 0)) != "state" {
		t.Fatal("the newer checkpoint is gone")
	}
	m.await(func(done func()) { m.store.SaveCheckpoint(0, 4, []byte("newer"), done) })
	if files := m.files(checkpointsDir, ""); len(files) != 1 {
		t.Fatalf("a newer one has left %v", files)
	}
}

// A pass over a large disk takes hours, and meanwhile the cluster may be reporting those records as lost.
func TestTheScrubBeginsWithFilesThatCouldNotBeRead(t *testing.T) {
	var broken, watching atomic.Bool
	var first atomic.Pointer[string]
	m := newMachine(t, injecting(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(op.Path, logSuffix) {
			return nil
		}
		if broken.Load() {
			return syscall.EIO
		}
		if watching.Load() {
			first.CompareAndSwap(nil, &op.Path)
		}
		return nil
	}))
	log := disktest.NewLog(1)
	log.Fill(t, m, 400)
	files := m.store.records.catalog.list()
	last := files[len(files)-1]
	broken.Store(true)
	m.store.records.reindex(last, 0, errLogMissing)
	broken.Store(false)
	m.stop()

	watching.Store(true)
	withScrub(m)
	m.start()
	m.eventually("all is held again", func() bool { return first.Load() != nil && disktest.Holds(m, log.Runs) })
	if !strings.HasSuffix(*first.Load(), last.logName) {
		t.Fatalf("the scrub began with %s, and not with %s", *first.Load(), last.logName)
	}
}

func TestAReadOfACheckpointThatHangsIsTimed(t *testing.T) {
	for name, load := range map[string]func(m *machine){
		"for the node": func(m *machine) { m.store.LoadCheckpoint(3, func([]byte) {}) },
		"for the scrub": func(m *machine) {
			m.store.background.Go(func() { m.store.checkpoints.load(m.store.checkpoints.dir, 3) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			var hangs atomic.Bool
			mended, mend := context.WithCancel(t.Context())
			defer mend()
			m := newMachine(t, injecting(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, checkpointName(3)) && hangs.Load() {
					<-mended.Done()
				}
				return nil
			}))
			m.await(func(done func()) { m.store.SaveCheckpoint(3, 10, []byte("state"), done) })
			hangs.Store(true)
			load(m)
			m.eventually("the read is timed", func() bool { return m.store.Usage().ReadingFor > 10*time.Millisecond })
			mend()
			m.eventually("it is over", func() bool { return m.store.Usage().ReadingFor == 0 })
		})
	}
}

func TestALargeCheckpointIsTimedPieceByPiece(t *testing.T) {
	var (
		m       *machine
		loading atomic.Bool
		began   = map[*time.Time]bool{}
	)
	m = newMachine(t, injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, checkpointName(3)) && loading.Load() {
			began[m.store.checkpoints.reading[3].Load()] = true
		}
		return nil
	}))
	state := strings.Repeat("state", directBytes/2)
	m.await(func(done func()) { m.store.SaveCheckpoint(3, 10, []byte(state), done) })
	loading.Store(true)
	loaded := m.store.checkpoints.load(m.store.checkpoints.dir, 3)
	loading.Store(false)
	if string(loaded) != state || len(began) != 3 || began[nil] {
		t.Fatalf("%d bytes of %d were loaded, in %d timed reads", len(loaded), len(state), len(began))
	}
}

func TestALoadThatWaitsBehindAHungSaveOfACheckpointIsTimed(t *testing.T) {
	var hung atomic.Bool
	mended, mend := context.WithCancel(t.Context())
	defer mend()
	m := newMachine(t, injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, checkpointName(3)) {
			hung.Store(true)
			<-mended.Done()
		}
		return nil
	}))
	m.store.SaveCheckpoint(3, 10, []byte("state"), func() {})
	m.eventually("the save hangs", hung.Load)
	m.store.LoadCheckpoint(3, func([]byte) {})
	time.Sleep(500 * time.Millisecond)
	if m.store.Usage().ReadingFor == 0 {
		t.Error("the load's wait is not timed")
	}
}

func TestASaveOfALargeCheckpointIsGivenTimeForEachPiece(t *testing.T) {
	var (
		m       *machine
		overdue = time.Duration(-1)
	)
	m = newMachine(t, injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, checkpointName(3)) {
			overdue = m.store.Usage().ReadingFor
		}
		return nil
	}))
	m.await(func(done func()) { m.store.SaveCheckpoint(3, 10, make([]byte, 10*directBytes), done) })
	if overdue != 0 || m.store.checkpoints.reading[3].Load() != nil {
		t.Fatalf("at its sync the save was %v overdue, or it is still timed", overdue)
	}
}
