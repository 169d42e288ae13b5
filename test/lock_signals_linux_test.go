package test

import (
	"syscall"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

const sayInJSON = `say() { echo "{\"type\": \"$1\"}"; }; `

func TestSignalsToALock(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	hold := func(t *testing.T, name, script string) *process {
		return c.in(t).start("lock", name, "--ttl", "1h", "--", "sh", "-c", sayInJSON+script)
	}
	t.Run("a command that crashes as it stops has failed", func(t *testing.T) {
		holder := hold(t, "crash", `trap 'kill -KILL $$' TERM; say started; while :; do sleep 0.05; done`)
		holder.next("started")
		holder.signal(syscall.SIGTERM).finish(128 + int(syscall.SIGKILL))
	})
	t.Run("a command stops its own workers", func(t *testing.T) {
		holder := hold(t, "workers", `trap 'sleep 0.3; kill -USR1 $!; wait $!; exit $?' TERM
			(trap 'exit 75' USR1; say started; while :; do sleep 0.05; done) & wait`)
		holder.next("started")
		holder.signal(syscall.SIGTERM).finish(75)
	})
	t.Run("workers that it leaves are asked to stop", func(t *testing.T) {
		holder := hold(t, "orphans", `(trap 'say stopping; exit' TERM; say started; while :; do sleep 0.05; done) & wait`)
		holder.next("started")
		holder.signal(syscall.SIGTERM).next("stopping")
		holder.finish(0)
	})
	t.Run("a reload leaves a waiter in the queue", func(t *testing.T) {
		holder := hold(t, "reload", `say started; exec sleep 600`)
		holder.next("started")
		waiter, own := hold(t, "reload", `say started`), c.ownClient()
		eventually(t, "it waits", func() bool {
			queue, _ := own.LockQueue(deadline(t), "reload")
			return len(queue) == 2
		})
		waiter.signal(syscall.SIGHUP)
		holder.signal(syscall.SIGTERM).finish(0)
		waiter.next("started")
	})
}
