package backup

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/operator"
)

// A recovery that finds a shard beyond the clock's floor skips hours' worth.
func TestARestoreOfLossesEndsBehindTheClock(t *testing.T) {
	t.Parallel()
	const losses = 24
	parts := []*api.BackupPart{{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: 2, Shards: 1, UnixMs: time.Now().UnixMilli()}}}}
	for i := range uint64(losses) {
		page := &api.BackupPart_Page{Events: []*api.Event{{Stream: "s", Offset: 10 * i}}}
		parts = append(parts, &api.BackupPart{Part: &api.BackupPart_Page_{Page: page}})
		parts = append(parts, &api.BackupPart{Part: &api.BackupPart_Page_{Page: &api.BackupPart_Page{LostUntil: 10*i + 5}}})
	}
	c, _ := start(t, 1)
	_, err := restoreInto(t, c, fileOf(t, append(parts, &api.BackupPart{Part: &api.BackupPart_End_{End: &api.BackupPart_End{Events: losses}}})), quiet)
	check(t, err)
	clock := uint64(shardmap.FloorAbove(time.Now().Unix(), 0))
	ack, err := c.Append(t.Context(), "s", []byte("next"))
	if check(t, err); ack.Offset >= clock {
		t.Errorf("offset %d is ahead of the clock's floor, %d", ack.Offset, clock)
	}
}

// The old cluster's offsets rise more slowly than the clock, but it leaps as far ahead as ever at its next cold start.
func TestABackupCarriesTheLead(t *testing.T) {
	t.Parallel()
	const above = 1 << 51
	old, _ := start(t, 1)
	began := time.Now().Unix()
	_, err := operator.New(old).BeginRestore(t.Context(), 0, above, false)
	check(t, err)
	var parts []*api.BackupPart
	check(t, Take(t.Context(), old, ReadAhead, func(part *api.BackupPart) error {
		parts = append(parts, proto.CloneOf(part))
		return nil
	}))
	lead := parts[len(parts)-1].GetEnd().GetOffsetLead()
	if least := above - uint64(shardmap.FloorAbove(time.Now().Unix(), 0)); lead < least {
		t.Fatalf("the backup has a lead of %d, not %d", lead, least)
	}

	// The same backup, had the cluster been as far ahead a year before and idle since.
	const year = 365 * 86_400 << 22
	parts[len(parts)-1].GetEnd().OffsetLead += year
	c, _ := start(t, 1)
	_, err = restoreInto(t, c, fileOf(t, parts), quiet)
	check(t, err)
	ack, err := c.Append(t.Context(), "s", []byte("next"))
	check(t, err)
	if least := uint64(shardmap.FloorAbove(began, 0)) + lead + year; ack.Offset < least || ack.Offset > least+year/365 {
		t.Errorf("the restored cluster goes on at %d, and the old one would at %d", ack.Offset, least)
	}
}
