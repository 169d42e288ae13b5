package backup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

func counted(t *testing.T, c *client.Client, prefix string) *api.Namespace {
	for {
		namespaces, err := c.Namespaces(t.Context(), prefix)
		if check(t, err); len(namespaces) > 0 && !namespaces[0].Partial {
			return namespaces[0]
		}
	}
}

func TestWhatFittedAQuotaFitsItAfterARestore(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	old, _ := start(t, 1)
	quotas := map[string]uint64{}
	fill := func(prefix string, appends, batch int, room uint64) {
		check(t, old.SetNamespace(ctx, prefix, client.NamespaceOptions{WhenFull: client.RefuseWhenFull}))
		for i := range appends {
			_, err := old.Append(ctx, fmt.Sprint(prefix, i%2), slices.Repeat([][]byte{[]byte("x")}, batch)...)
			check(t, err)
		}
		quotas[prefix] = counted(t, old, prefix).UsedBytes + room
		check(t, old.SetNamespace(ctx, prefix, client.NamespaceOptions{Quota: new(quotas[prefix]), Confirm: true}))
	}
	fill("single/", 300, 1, 1)
	fill("batched/", 20, 500, 1000)

	c, _ := start(t, 1)
	restored, err := restoreInto(t, c, take(t, old, quiet), quiet)
	check(t, err)
	for prefix, quota := range quotas {
		if raised, ok := restored.RaisedQuotas[prefix]; ok && prefix == "single/" {
			quota = raised
		}
		if n := counted(t, c, prefix); n.QuotaBytes != quota || n.UsedBytes >= quota {
			t.Errorf("%s uses %d of %d bytes, and should be within %d", prefix, n.UsedBytes, n.QuotaBytes, quota)
		}
	}
}

func TestAQuotaIsRaisedOnlyForWhatTheRestoreAdded(t *testing.T) {
	for used, want := range map[uint64]uint64{999: 1000, 1000: 1050, 1050: 1050, 1051: 1000} {
		if got := quotaFor(1000, used, 10); got != want {
			t.Errorf("with %d bytes in use the quota is %d, want %d", used, got, want)
		}
	}
}

// The old cluster may have been about to trim, or have held back after a recovery.
func TestARestoreRaisesAQuotaThatWouldTrimItsEvents(t *testing.T) {
	t.Parallel()
	page := new(api.BackupPart_Page)
	for i := range uint64(50) {
		page.Events = append(page.Events, &api.Event{Stream: "q/a", Offset: 2 * i, Data: make([]byte, 100)})
	}
	namespaces := []*api.Namespace{{Prefix: "q/", QuotaBytes: 1000, WhenFull: api.WhenFull_TRIM}}
	c, _, restored := restore(t, fileOf(t, []*api.BackupPart{
		{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}},
		{Part: &api.BackupPart_Page_{Page: page}},
		{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: 50, Namespaces: namespaces}}},
	}))
	if n := counted(t, c, "q/"); n.UsedBytes < 5000 || n.UsedBytes >= n.QuotaBytes || n.QuotaBytes != restored.RaisedQuotas["q/"] {
		t.Errorf("it uses %d of %d bytes, and the raised quotas are %v", n.UsedBytes, n.QuotaBytes, restored.RaisedQuotas)
	}
}

func TestTheNewClustersLimitsDropAndRefuseNoRestoredEvent(t *testing.T) {
	t.Parallel()
	const events = 50
	ctx, page := t.Context(), new(api.BackupPart_Page)
	streams := []string{"both/a", "refuses/a", "new/a"}
	for i := range uint64(events * len(streams)) {
		page.Events = append(page.Events, &api.Event{Stream: streams[i%3], Offset: i, Data: make([]byte, 100)})
	}
	c, _ := start(t, 1)
	small, slow := new(uint64(1000)), new(uint64(1))
	check(t, c.SetNamespace(ctx, "both/", client.NamespaceOptions{Quota: small}))
	check(t, c.SetNamespace(ctx, "refuses/", client.NamespaceOptions{Quota: small, WhenFull: client.TrimWhenFull, Confirm: true}))
	check(t, c.SetNamespace(ctx, "new/", client.NamespaceOptions{Quota: small, Rate: slow, WhenFull: client.TrimWhenFull, Confirm: true}))
	namespaces := []*api.Namespace{{RetentionMs: 1e7}, {Prefix: "both/", QuotaBytes: 1e6, WhenFull: api.WhenFull_TRIM}, {Prefix: "refuses/", QuotaBytes: 2000}}
	restored, err := restoreInto(t, c, fileOf(t, []*api.BackupPart{
		{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1}}},
		{Part: &api.BackupPart_Page_{Page: page}},
		{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: uint64(len(page.Events)), Namespaces: namespaces}}},
	}), quiet)
	check(t, err)
	for _, stream := range streams {
		if got, err := c.ReadLast(ctx, stream, 2*events, 0); len(got.Events) != events {
			t.Errorf("%s has %d events, and gives %v", stream, len(got.Events), err)
		}
	}
	if n := counted(t, c, "refuses/"); n.WhenFull == api.WhenFull_TRIM || n.QuotaBytes != 2000 {
		t.Errorf("the namespace that refused is now %v", n)
	}
	if n := counted(t, c, "new/"); n.Rate != *slow || n.QuotaBytes <= n.UsedBytes || n.QuotaBytes != restored.RaisedQuotas["new/"] {
		t.Errorf("the new cluster's own namespace is now %v, and the raised quotas are %v", n, restored.RaisedQuotas)
	}
}
