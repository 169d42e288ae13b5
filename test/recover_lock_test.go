package test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/operator"
)

// Only the lost disks know of the first holder, so nothing but the wait keeps the second from running beside it.
func TestARecoveryGivesNoLockAwayWhileItsLostHolderMayRun(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	survivor, lost := c.Node(0), c.Nodes()[1:]
	check(t, c.WaitRepaired(deadline(t)))
	check(t, survivor.Stop(deadline(t)))
	first, err := c.ownClient().Lock(deadline(t), "leader", client.LockOptions{})
	check(t, err)
	localcluster.Kill(lost...)
	heldUntil := first.LeaseStatus().Until

	check(t, survivor.Start())
	_, err = operator.New(c.ownClient()).Recover(deadline(t), operator.RecoverOptions{Lost: []string{lost[0].Addr, lost[1].Addr}, LockTTL: client.DefaultTTL})
	check(t, err)
	if early := time.Until(heldUntil); early > 0 {
		t.Errorf("the lock is free %v before its holder has to stop", early)
	}
}

// recoverWithoutAValueAndALock returns a cluster that has lost the value "limit", and the holder of the lock "leader".
func recoverWithoutAValueAndALock(t *testing.T, first ...func(cluster)) cluster {
	c := startCluster(t, localcluster.Config{})
	for _, prepare := range first {
		prepare(c)
	}
	survivor, lost := c.Node(0), c.Nodes()[1:]
	check(t, c.WaitRepaired(deadline(t)))
	check(t, survivor.Stop(deadline(t)))
	c.run("kv", "put", "limit", "lost")
	_, err := c.ownClient().Register(deadline(t), client.Instance{Service: "leader#lock", Name: "first", TTL: time.Hour}, client.LeaseOptions{})
	check(t, err)
	localcluster.Kill(lost...)
	check(t, survivor.Start())
	_, err = operator.New(c.ownClient()).Recover(deadline(t), operator.RecoverOptions{Lost: []string{lost[0].Addr, lost[1].Addr}})
	check(t, err)
	for _, n := range lost {
		check(t, os.RemoveAll(n.Dir))
		check(t, n.Start())
	}
	check(t, c.WaitRepaired(deadline(t)))
	return c
}

func TestLocksAndValuesWaitForTheOperatorAfterARecovery(t *testing.T) {
	t.Parallel()
	c := recoverWithoutAValueAndALock(t)
	own := c.ownClient()
	expectNoLock := func() {
		t.Helper()
		if _, err := own.Lock(deadline(t), "leader", client.LockOptions{}); !errors.Is(err, client.ErrLost) {
			t.Fatalf("a second holder got %v", err)
		}
	}
	expectNoLock()
	c.start("kv", "get", "limit").fails("confirm-recovery")
	c.start("kv", "list").fails("confirm-recovery")
	c.run("kv", "list", "--include-unsure")

	status, err := own.Status(deadline(t)) // The command would take --lock-ttl from the tests' environment.
	check(t, err)
	check(t, operator.New(own).ConfirmRecovery(deadline(t), overview.Newest(status)))
	eventually(t, "the state is served", func() bool {
		_, err := own.Get(deadline(t), "limit")
		return errors.Is(err, client.ErrNoValue)
	})
	expectNoLock()
	c.run("confirm-recovery", "--yes", "--lock-ttl", "1s")
	eventually(t, "the lock is granted", func() bool {
		_, err := own.Lock(deadline(t), "leader", client.LockOptions{})
		return err == nil
	})
}

func TestARestoreDoesNotPassStateInDoubtForSure(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "backup")
	recoverWithoutAValueAndALock(t).run("backup", file)
	fresh := startCluster(t, localcluster.Config{})
	fresh.run("restore", file)
	reader := fresh.ownClient()
	gives := func(want error) func() bool {
		return func() bool { return errors.Is(errOf(reader.Get(deadline(t), "limit")), want) }
	}
	eventually(t, "the value is in doubt", gives(client.ErrLost))
	fresh.run("confirm-recovery", "--yes")
	eventually(t, "the value is absent", gives(client.ErrNoValue))
}

func TestAWaiterAndAConsumerOutlastARecoveryAndGroupsCanBeMended(t *testing.T) {
	t.Parallel()
	locked, consumed := make(chan error, 1), make(chan error, 1)
	c := recoverWithoutAValueAndALock(t, func(c cluster) {
		own := c.ownClient()
		for _, name := range []string{"reset", "deleted"} {
			check(t, own.CreateGroup(deadline(t), client.Group{Name: name, Streams: "e/"}, client.Start{}))
		}
		_, err := own.Lock(deadline(t), "job", client.LockOptions{})
		check(t, err)
		go func() { locked <- errOf(own.Lock(t.Context(), "job", client.LockOptions{})) }()
		eventually(t, "the waiter has queued", func() bool {
			queue, _ := own.Discover(deadline(t), "job#lock", client.DiscoverOptions{})
			return len(queue.Instances) == 2
		})
	})
	own := c.ownClient()
	consuming, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		consumed <- own.Consume(consuming, "reset", "e/", client.ConsumeOptions{}, func(context.Context, client.Event) error {
			stop()
			return nil
		})
	}()
	check(t, own.ResetGroup(deadline(t), "reset", client.Start{}))
	check(t, own.SetParkAfter(deadline(t), "reset", 3))
	check(t, own.DeleteGroup(deadline(t), "deleted"))
	c.run("append", "e/1", "next")
	if len(consumed) > 0 {
		t.Fatalf("the consumer ended before the confirmation, with %v", <-consumed)
	}
	c.run("confirm-recovery", "--yes", "--lock-ttl", "1s")
	eventually(t, "both have had their turn", func() bool { return len(locked)+len(consumed) == 2 })
	check(t, errors.Join(<-locked, <-consumed))
}
