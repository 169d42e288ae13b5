package storage

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

func TestOpenRefuses(t *testing.T) {
	m := newMachine(t, onRealDisk)
	if _, err := m.open(); !errors.Is(err, ErrInUse) {
		t.Errorf("a directory in use gave %v", err)
	}
	if _, err := Verify(m.dir, nil, nil); !errors.Is(err, ErrInUse) {
		t.Errorf("verifying a directory in use gave %v", err)
	}
	m.stop()

	m.overwrite(identityNames[1], logfile.Seal(le.AppendUint32([]byte(identityMagic), formatVersion+1), 0, 0))
	if _, err := m.open(); !errors.Is(err, ErrVersion) {
		t.Errorf("a newer format gave %v", err)
	}

	m.dir = t.TempDir()
	m.overwrite("thesis.txt", []byte("the only copy"))
	if _, err := m.open(); !errors.Is(err, ErrForeign) || len(m.files(".", "")) != 1 {
		t.Errorf("someone else's directory gave %v, and holds %v", err, m.files(".", ""))
	}
}

// Its Raft log would be replayed by other rules than made it, and nodes would come to different maps.
func TestADirectoryOfTheFirstFormatIsRefusedAndLeftAsItIs(t *testing.T) {
	m := newMachine(t, onRealDisk)
	m.stop()
	for _, name := range identityNames {
		first := le.AppendUint32([]byte(identityMagic), 1)
		m.overwrite(name, logfile.Seal(le.AppendUint64(le.AppendUint64(first, 7), 9), 0, 0))
	}
	before := m.files(".", "")
	if _, err := m.open(); !errors.Is(err, ErrVersion) || !slices.Equal(m.files(".", ""), before) {
		t.Errorf("it gave %v, and holds %v instead of %v", err, m.files(".", ""), before)
	}
}

func TestOnlyTheNodesUserCanReadItsData(t *testing.T) {
	m := newMachine(t, func(m *machine) { m.fs, m.dir = vfs.Default, filepath.Join(t.TempDir(), "data") })
	m.await(func(done func()) { m.store.SaveRaft([]byte("tokens"), false, done) })
	m.await(func(done func()) { m.store.SaveCheckpoint(0, 3, []byte("state"), done) })
	disktest.NewLog(1).Fill(t, m, 50)
	m.store.appender.writeTestBlock()
	m.must(os.Chmod(m.root().join(logDir), 0o755)) // As a careless copy leaves it.
	m.restart()
	m.must(filepath.Walk(m.dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 && info.Name() != lockName { // The lock is empty.
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
}

// member returns a machine that has joined a cluster and holds some of everything.
func member(t *testing.T) (*machine, *disktest.Log) {
	m, log := newMachine(t), disktest.NewLog(1)
	m.await(func(done func()) { m.store.SaveCluster(5, done) })
	m.await(func(done func()) { m.store.SaveRaft([]byte("vote"), false, done) })
	m.await(func(done func()) { m.store.SaveCheckpoint(0, 3, []byte("state"), done) })
	log.Fill(t, m, 50)
	m.restart()
	return m, log
}

func TestIdentitySurvivesAFlippedBit(t *testing.T) {
	m, _ := member(t)
	want := m.store.Identity()
	for pos := range m.contents(identityNames[0]) {
		// The copies take turns, so each must have been mended.
		m.flip(identityNames[pos%2], pos)
		if m.restart(); m.store.Identity() != want {
			t.Fatalf("a flip in byte %d changed %+v to %+v", pos, want, m.store.Identity())
		}
	}
	withScrub(m)
	m.restart()
	m.must(m.root().remove(identityNames[0]))
	m.eventually("the scrub mends it", func() bool {
		id, _ := readIdentity(m.root(), identityNames[0])
		return id == want
	})
}

func TestLostIdentitySetsDataAside(t *testing.T) {
	m, _ := member(t)
	old := m.store.Identity()
	m.stop()
	m.flip(identityNames[0], 0)
	m.must(m.root().remove(identityNames[1]))
	m.start()
	id := m.store.Identity()
	if id.Node == old.Node || id.Cluster != 0 || !id.New {
		t.Fatalf("identity went from %+v to %+v", old, id)
	}
	if !disktest.Holds(m, nil) || m.store.RaftLog() != nil || m.store.Checkpointed(0) != 0 {
		t.Fatal("data of an unknown cluster is in use")
	}
	if len(m.files(logDir+"."+orphanSuffix(id), logSuffix)) == 0 {
		t.Fatal("the old log was not kept")
	}
}

func TestRenewIdentity(t *testing.T) {
	m, log := member(t)
	old := m.store.Identity()
	m.must(m.store.RenewIdentity())
	id := m.store.Identity()
	if id.Node == old.Node || id.Cluster != old.Cluster || !id.New || m.store.RaftLog() != nil {
		t.Fatalf("identity went from %+v to %+v, with Raft log %q", old, id, m.store.RaftLog())
	}
	m.fs = m.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	m.restart()
	if m.store.Identity() != (disk.Identity{Node: id.Node, Cluster: id.Cluster}) || m.store.RaftLog() != nil || m.store.Checkpointed(0) != 3 {
		t.Fatalf("a power cut left %+v, with Raft log %q", m.store.Identity(), m.store.RaftLog())
	}
	log.Check(t, m, log.Runs)
}

func FuzzDecodeIdentity(f *testing.F) {
	f.Add(encodeIdentity(disk.Identity{Node: 1, Cluster: 2})[:28])
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = decodeIdentity(b)
		sealed := logfile.Seal(bytes.Clone(b), 0, 0)
		if id, err := decodeIdentity(sealed); err == nil && !bytes.Equal(encodeIdentity(id), sealed) && !bytes.Equal(identityOfFormat(oldestFormat, id), sealed) {
			t.Fatalf("%x decodes to %+v", sealed, id)
		}
	})
}

func FuzzDecodeCheckpoint(f *testing.F) {
	f.Add(uint32(1), []byte("12345678state"))
	f.Fuzz(func(t *testing.T, shard uint32, b []byte) {
		id := record.ShardID(shard)
		_, _, _ = decodeCheckpoint(id, b)
		sealed := logfile.Seal(bytes.Clone(b), 0, shard)
		if next, data, err := decodeCheckpoint(id, sealed); err == nil && !bytes.Equal(encodeCheckpoint(id, next, data), sealed) {
			t.Fatalf("%x decodes to %q at %d", sealed, data, next)
		}
		if _, _, err := decodeCheckpoint(id+1, sealed); err == nil {
			t.Fatal("another shard's checkpoint passed")
		}
	})
}

func FuzzFileNames(f *testing.F) {
	f.Add(newFile(fileID{1, 2}).logName)
	f.Add(checkpointName(3))
	f.Fuzz(func(t *testing.T, name string) {
		if id, ok := parseFileName(name, logSuffix); ok && newFile(id).logName != name {
			t.Fatalf("%q parses as %+v", name, id)
		}
		if shard, ok := parseCheckpointName(name); ok && checkpointName(shard) != name {
			t.Fatalf("%q parses as %d", name, shard)
		}
	})
}
