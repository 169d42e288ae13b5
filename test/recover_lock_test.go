package test

import (
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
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
	_, err = c.ownClient().Recover(deadline(t), client.RecoverOptions{Lost: []string{lost[0].Addr, lost[1].Addr}})
	check(t, err)
	if early := time.Until(heldUntil); early > 0 {
		t.Errorf("the lock is free %v before its holder has to stop", early)
	}
}
