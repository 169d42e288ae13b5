package storage

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

func identityOfFormat(format uint32, id disk.Identity) []byte {
	b := le.AppendUint32([]byte(identityMagic), format)
	return logfile.Seal(le.AppendUint64(le.AppendUint64(b, id.Node), id.Cluster), 0, 0)
}

// stopAtOldestFormat stops a member, and leaves its directory as the oldest release would have.
func (m *machine) stopAtOldestFormat() disk.Identity {
	id := m.store.Identity()
	m.stop()
	for _, name := range identityNames {
		m.overwrite(name, identityOfFormat(oldestFormat, id))
	}
	return disk.Identity{Node: id.Node, Cluster: id.Cluster}
}

func (m *machine) copiesOfPresentFormat(id disk.Identity) int {
	return len(slices.DeleteFunc(slices.Clone(identityNames), func(name string) bool {
		return !bytes.Equal(m.contents(name), encodeIdentity(id))
	}))
}

func TestAPowerCutAnywhereInTheMoveToANewFormatLosesNothing(t *testing.T) {
	m, log := member(t)
	id := m.stopAtOldestFormat()
	mem := m.fs.(*vfs.MemFS)
	var cuts []*vfs.MemFS
	var moved atomic.Bool
	injecting(func(op errorfs.Op) error {
		if !moved.Load() && strings.Contains(op.Path, "identity") {
			cuts = append(cuts, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: m.rng}))
		} else if strings.Contains(op.Path, "/"+logDir+"/") || strings.Contains(op.Path, "/"+raftDir+"/") {
			if !moved.Swap(true) {
				cuts = append(cuts, mem.CrashClone(vfs.CrashCloneCfg{}))
			}
		}
		return nil
	})(m)
	m.start()
	m.stop()

	m.wrap = nil
	var copies []int
	for _, m.fs = range cuts {
		copies = append(copies, m.copiesOfPresentFormat(id))
		if m.start(); m.store.Identity() != id || m.copiesOfPresentFormat(id) != 2 {
			t.Fatalf("%+v became %+v, with %d new copies", id, m.store.Identity(), m.copiesOfPresentFormat(id))
		}
		log.Check(t, m, log.Runs)
		m.stop()
	}
	// The last cut is from just before the first use of a log.
	if !slices.Equal(slices.Compact(copies), []int{0, 1, 2}) {
		t.Errorf("the cuts left %v copies of the new format", copies)
	}
}

func TestAFullDiskIsNotUsedUntilItHasTheNewFormat(t *testing.T) {
	m, log := member(t)
	id := m.stopAtOldestFormat()
	m.fs.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1 << 20})
	injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})(m)
	if _, err := m.open(); err == nil || !strings.Contains(err.Error(), "room for two small files") {
		t.Fatalf("with no room at all, Open gave %v", err)
	}
	m.wrap = nil
	if m.start(); !m.store.Usage().Full || m.copiesOfPresentFormat(id) != 2 {
		t.Fatalf("full is %t, with %d new copies", m.store.Usage().Full, m.copiesOfPresentFormat(id))
	}
	log.Check(t, m, log.Runs)
}
