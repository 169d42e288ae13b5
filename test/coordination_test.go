package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestALockHasOneHolderWhileNodesDie(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	ctx, stop := context.WithCancel(deadline(t))
	var holder atomic.Pointer[client.Lock]
	var turns atomic.Int64
	var contenders sync.WaitGroup
	for range 4 {
		own := c.ownClient()
		contenders.Go(func() {
			for ctx.Err() == nil {
				l, err := own.Lock(ctx, "job", client.LockOptions{TTL: 2 * time.Second})
				if err != nil {
					continue
				}
				if last := holder.Swap(l); last != nil && (last.Context().Err() == nil || last.Token() >= l.Token()) {
					t.Errorf("token %d holds the lock beside token %d, or after it", l.Token(), last.Token())
				}
				time.Sleep(2 * time.Millisecond)
				turns.Add(1)
				_ = l.Unlock(ctx) // If that fails, the lease expires.
			}
		})
	}
	for _, n := range c.Nodes() {
		n.Kill()
		before := turns.Load()
		eventually(t, "the lock passes on", func() bool { return turns.Load() > before+20 })
		check(t, c.Boot(deadline(t)))
		check(t, c.WaitRepaired(deadline(t)))
	}
	stop()
	contenders.Wait()
}

func TestALocksContextEndsWhenNoNodeAnswers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	l, err := c.ownClient().Lock(deadline(t), "job", client.LockOptions{TTL: time.Second})
	check(t, err)
	localcluster.Kill(c.Nodes()...)
	eventually(t, "its context ends", func() bool { return errors.Is(context.Cause(l.Context()), client.ErrAtRisk) })
}

func TestCommandsUnderALockTakeTurnsAndGiveTheirExitCode(t *testing.T) {
	t.Parallel()
	c, dir := startCluster(t, localcluster.Config{}), t.TempDir()
	script := fmt.Sprintf(`cd %q && mkdir busy && echo $TIDELINE_INCARNATION, >>tokens && sleep 0.1 && rmdir busy && exit 7`, dir)
	var runs []*process
	for range 3 {
		runs = append(runs, c.start("lock", "job", "--", "sh", "-c", script))
	}
	for _, p := range runs {
		p.finish(7)
	}
	text, err := os.ReadFile(filepath.Join(dir, "tokens"))
	var tokens []uint64
	check(t, errors.Join(err, json.Unmarshal(fmt.Appendf(nil, "[%s 0]", text), &tokens)))
	if len(tokens) != 4 || tokens[0] >= tokens[1] || tokens[1] >= tokens[2] || len(c.run("lock", "job")) != 0 {
		t.Errorf("the tokens were %v, or the lock is not free", tokens)
	}
}

func TestValuesOutliveRetentionARestartAndARestore(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, localcluster.Config{Retention: time.Second}), startCluster(t, localcluster.Config{})
	values := map[string]string{"config/a": "", "config/b": "\xff\x01", "config/c": target.run("discover", "any")[0].Cursor}
	own := source.ownClient()
	for key, value := range values {
		source.run("kv", "put", key, value, "--if-revision", "0")
	}
	source.start("kv", "put", "config/a", "x", "--if-revision", "0").fails("revision")
	source.start("kv", "get", "config/d").fails("no such key")
	eventually(t, "the empty value's record is trimmed", func() bool {
		page, err := own.Read(deadline(t), "config/a", client.ReadOptions{})
		return err == nil && page.Horizon > 0
	})
	localcluster.Kill(source.Nodes()...)
	check(t, source.Boot(deadline(t)))
	target.run("restore", source.backUp())

	got, err := target.ownClient().Values(deadline(t), "config/")
	if err != nil || len(got) != len(values) {
		t.Fatalf("got %v, %v", got, err)
	}
	watch := target.start("kv", "watch", "config/")
	for _, v := range got {
		if watch.next("put"); string(v.Data) != values[v.Key] {
			t.Errorf("%s is %q", v.Key, v.Data)
		}
	}
	target.run("kv", "delete", "config/a")
	watch.next("deleted")
}
