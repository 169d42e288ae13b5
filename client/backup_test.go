package client_test

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/backup"
)

func TestABackupThroughATunnelIsOfItsOwnCluster(t *testing.T) {
	far := ownCluster(t, time.Hour)
	ctx, direct := connect(t, client.Config{Addrs: far.addrs})
	stream := newName()
	must(direct.Append(ctx, stream, []byte("far")))

	_, c := connect(t, throughATunnel(far))
	var cluster uint64
	events := 0
	err := backup.Take(ctx, c, backup.ReadAhead, func(part *api.BackupPart) error {
		if header := part.GetHeader(); header != nil {
			cluster = header.Cluster
		}
		events += len(part.GetPage().GetEvents())
		return nil
	})
	if want := must(direct.Cluster(ctx)).ID; err != nil || cluster != want || events != 1 {
		t.Errorf("got %d events of cluster %x and %v, want one of %x", events, cluster, err, want)
	}
}
