package released

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// A restore gives events new positions, so only their order and data must be the old ones.
func TestAReleasedBackupRestores(t *testing.T) {
	t.Parallel()
	forEachFixture(t, []string{"backup", "merged"}, func(t *testing.T, dir string, m Manifest) {
		expectBackup(t, restore(t, filepath.Join(dir, BackupFile)), m)
	})
}

// A restore that merged shards left each saved cursor with an offset in every shard.
func TestCursorsFromAMergingRestoreStayExactInMoreShards(t *testing.T) {
	t.Parallel()
	forEachFixture(t, []string{"merged"}, func(t *testing.T, dir string, m Manifest) {
		expectBackup(t, restoreInto(t, 3*Shards, filepath.Join(dir, BackupFile)), m)
	})
}

func expectBackup(t *testing.T, restored *client.Client, m Manifest) {

	for stream, want := range m.State.Streams {
		got, err := ReadStream(deadline(t), restored, stream, "")
		check(t, err)
		expectSame(t, "stream "+stream, withoutPositions(got), withoutPositions(want))
	}
	saved, err := restored.SavedCursors(deadline(t))
	check(t, err)
	if len(saved) != len(m.State.SavedCursors) {
		t.Errorf("the saved cursors are %v, want those named in %v", saved, m.State.SavedCursors)
	}

	_, err = restored.Append(deadline(t), "billing/invoices", []byte("new"))
	check(t, err)
	for _, cursor := range m.Cursors {
		if cursor.SavedAs == "" {
			continue
		}
		want := append(withoutPositions(cursor.Rest), Record{Type: client.Appended.String(), Name: cursor.Stream, Data: []byte("new")})
		watcher, err := restored.WatchStream(deadline(t), cursor.Stream, client.WatchOptions{After: saved[cursor.SavedAs]})
		check(t, err)
		expectSame(t, "a watch from "+cursor.SavedAs, withoutPositions(take(t, watcher, len(want))), want)
	}
}

// The cluster was far ahead of the clock, so a restore that went by the clock alone would give its tokens again.
func TestTheBackupOfARecoveredClusterRestoresAboveItsOffsets(t *testing.T) {
	t.Parallel()
	forEachFixture(t, []string{"recovered"}, func(t *testing.T, dir string, m Manifest) {
		restored := restore(t, filepath.Join(dir, BackupFile), "--unsure=drop")
		for stream, want := range m.State.Streams {
			got, err := ReadStream(deadline(t), restored, stream, "")
			check(t, err)
			expectSame(t, "stream "+stream, withoutPositions(got), withoutPositions(want))
			ack, err := restored.Append(deadline(t), stream, nil)
			check(t, err)
			if last := want[len(want)-1].Offset; ack.Offset <= last {
				t.Errorf("a new event of %s has offset %d, and an old one had %d", stream, ack.Offset, last)
			}
		}
	})
}

// restore returns a client of a new cluster, into which the command has restored a source.
func restore(t *testing.T, source ...string) *client.Client { return restoreInto(t, Shards, source...) }

func restoreInto(t *testing.T, shards int, source ...string) *client.Client {
	c := clustertest.Start(t, localcluster.Config{Shards: shards})
	args := append([]string{"restore", "--addr", strings.Join(c.Addrs(), ","), "--timeout", patience.String()}, source...)
	if output, err := exec.CommandContext(deadline(t), c.Binary(), args...).CombinedOutput(); err != nil {
		t.Fatalf("restore: %v\n%s", err, output)
	}
	return connect(t, c, "")
}

func withoutPositions(records []Record) (bare []Record) {
	for _, r := range records {
		bare = append(bare, Record{Type: r.Type, Name: r.Name, Data: r.Data})
	}
	return bare
}
