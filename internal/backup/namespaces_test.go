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
