package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/localcluster"
)

// frozenBackup returns a backup that is stopped once it has begun to write, and before it has ended.
func (s shell) frozenBackup(file string) *process {
	s.t.Helper()
	const head = 1 << 20
	isWritten := func(name string) bool {
		info, err := os.Stat(name)
		return err == nil && info.Size() > head
	}
	for ctx := deadline(s.t); ctx.Err() == nil; {
		p := s.start("backup", file, "--timeout", patience.String())
		for ctx.Err() == nil && !isWritten(file) {
			if partial, _ := filepath.Glob(file + ".partial-*"); slices.ContainsFunc(partial, isWritten) {
				return p.signal(syscall.SIGSTOP)
			}
			time.Sleep(time.Millisecond)
		}
		p.finish(0)
		check(s.t, os.Remove(file))
	}
	s.t.Fatal("no backup was caught in the middle")
	return nil
}

func TestABackupGoesOnThroughARestartOfEveryNode(t *testing.T) {
	t.Parallel()
	const events, eventBytes = 1500, 64 << 10
	cluster := startCluster(t, localcluster.Config{})
	c, random := cluster.ownClient(), rand.NewChaCha8([32]byte{})
	for i := range events / 10 {
		batch := make([]byte, 10*eventBytes)
		random.Read(batch)
		_, err := c.Append(deadline(t), fmt.Sprint("s", i), slices.Collect(slices.Chunk(batch, eventBytes))...)
		check(t, err)
	}
	file := filepath.Join(t.TempDir(), "backup")
	taking := cluster.frozenBackup(file)
	for _, node := range cluster.Nodes() {
		check(t, node.Terminate(deadline(t)))
		check(t, node.Start())
		check(t, cluster.WaitServing(deadline(t)))
	}
	taking.signal(syscall.SIGCONT).finish(0)

	f, err := os.Open(file)
	check(t, err)
	defer f.Close()
	if contents, err := backup.Verify(f, func(*backup.Contents) {}); err != nil || contents.Events != events {
		t.Errorf("the backup has %+v (%v), want %d events", contents, err, events)
	}
}
