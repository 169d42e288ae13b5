package test

import (
	"syscall"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

// The other tests of locks look at the first moment that a lock is free, which may be its mark.
func TestALockThatHasLapsedExpires(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for lock, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "frozen": syscall.SIGSTOP} {
		holder := c.start("register", lock, "lock", "--endpoint", "holder:1", "--ttl", "3s", "--if-absent", "--", "sleep", "60")
		watch := c.start("watch", "--service", lock)
		watch.next("registered")
		holder.signal(signal)
		if watch.lapse().Type != "expired" {
			watch.next("expired")
		}
	}
}
