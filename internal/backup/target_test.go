package backup

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/operator"
)

func TestARestoreRefusesAClusterWithAnyClientsData(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c, _ := start(t, 1)
	refuses := func(found string) {
		t.Helper()
		if _, err := restoreInto(t, c, overtaken(t), quiet); err == nil || !strings.Contains(err.Error(), "already has "+found) {
			t.Fatalf("into a cluster with %s, the restore gave %v", found, err)
		}
	}
	check(t, c.CreateGroup(ctx, client.Group{Name: "g", Streams: "s"}, client.Start{}))
	refuses("groups")
	_, err := c.RaiseFence(ctx, client.KeptFence{Name: "s", Fence: client.Fence{Lock: "lock", Token: 1}})
	check(t, err)
	refuses("fences")
	_, err = c.Put(ctx, "on", []byte("live"), client.PutOptions{})
	check(t, err)
	refuses("values")
}

func TestARestoredLossOutlastsARestart(t *testing.T) {
	t.Parallel()
	c, cluster := start(t, 1)
	_, err := restoreInto(t, c, overtaken(t), quiet)
	check(t, err)
	localcluster.Kill(cluster.Nodes()...)
	for _, n := range cluster.Nodes() {
		check(t, n.Start())
	}
	_, err = c.Append(t.Context(), "s", []byte("h"))
	check(t, err)
	if got := read(t, c, ""); got != "cd?efgh" {
		t.Errorf("the stream has %q", got)
	}
}

func TestAClusterTakesOneRestoreAndSaysSoUntilThatEnds(t *testing.T) {
	t.Parallel()
	c, _ := start(t, 1)
	saysSo := func() bool {
		status, err := c.Status(t.Context())
		check(t, err)
		return slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool {
			return slices.ContainsFunc(n.Findings, func(p *api.Problem) bool { return p.Kind == "restoring" })
		})
	}
	await := func(want bool) {
		for end := time.Now().Add(time.Minute); saysSo() != want; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("whether the status has the restore never became %t", want)
			}
		}
	}
	// The first has yet to write anything when the second looks.
	second := sync.OnceFunc(func() {
		if _, err := restoreInto(t, c, overtaken(t), quiet); err == nil || !strings.Contains(err.Error(), "another restore") {
			t.Errorf("a second restore gave %v", err)
			return
		}
		await(true)
	})
	_, err := restoreInto(t, c, overtaken(t), func(uint64) { second() })
	check(t, err)
	if got := read(t, c, ""); got != "cd?efg" {
		t.Errorf("the stream has %q", got)
	}
	await(false)
}

func TestAnInterruptedClaimSaysThatItMayStand(t *testing.T) {
	t.Parallel()
	if err := whyUnclaimed(context.Canceled); !strings.Contains(err.Error(), "wipe it") {
		t.Errorf("an interrupted claim gave %v", err)
	}
	if err := whyUnclaimed(client.ErrInvalid); strings.Contains(err.Error(), "wipe it") {
		t.Errorf("a refused claim gave %v", err)
	}
}

func TestARestoreTellsAnExpiredLeapFromExpiredEvents(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c, _ := start(t, 2, "--retention", "1s")
	_, err := operator.New(c).BeginRestore(ctx, 1, 0, false) // That skips offsets, as a leap does.
	check(t, err)
	written, err := c.Append(ctx, "s", []byte("a"))
	check(t, err)
	for shard := range uint32(2) {
		for page := (client.Page{}); len(page.Events) > 0 || page.Horizon == 0; time.Sleep(50 * time.Millisecond) {
			page, err = c.ReadShard(ctx, shard, client.ReadOptions{})
			check(t, err)
		}
		found, err := findEvents(ctx, c, shard)
		if check(t, err); (found != "") != (shard == written.Shard) {
			t.Errorf("the event was in shard %d, and shard %d has %q", written.Shard, shard, found)
		}
	}
}
