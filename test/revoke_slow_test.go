//go:build slow

package test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// An idle client is not told of a new follower, so by the routes that it has the absent two share no shard.
func TestARevocationIsNotConfirmedWhileAWriterAndItsNewFollowerAreAbsent(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, localcluster.Config{Nodes: 7, Shards: 1, Secure: true})
	c := withTokens(t, cluster{started, shell{t, started.Addrs()}})
	c.token("leaked", runsAll)
	replicas := func() []string {
		fresh := c.connect(c.root)
		defer fresh.Close()
		_, err := fresh.Tokens(deadline(t))
		check(t, err)
		_, r := fresh.Route(0)
		return r
	}
	var before, after []string
	eventually(t, "the shard has three replicas", func() bool { before = replicas(); return len(before) == 3 })
	check(t, c.connect(c.root).Drain(deadline(t), before[2]))
	isNew := func(addr string) bool { return !slices.Contains(before, addr) }
	eventually(t, "a follower is new", func() bool { after = replicas(); return slices.ContainsFunc(after[1:], isNew) })
	pair := []string{after[0], after[1+slices.IndexFunc(after[1:], isNew)]}
	writer, follower := c.Node(slices.Index(c.addrs, pair[0])), c.Node(slices.Index(c.addrs, pair[1]))
	follower.Pause() // First, or it would take over between the two signals.
	localcluster.Kill(writer, follower)

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	// A failover just before the kill may have parted the two.
	if err := c.admin.RevokeToken(ctx, "leaked"); err == nil && slices.Equal(replicas(), after) {
		t.Errorf("the revocation was confirmed without %v, of the replicas %v", pair, after)
	}
}
