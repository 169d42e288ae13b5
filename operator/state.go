package operator

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
)

// ExportState is for a backup. It returns the next page of a state machine's entries in a
// shard, whose names come after one. An empty page is the last.
func (op *Operator) ExportState(ctx context.Context, machine string, shard uint32, after string) (page []*api.BackupPart_State, _ error) {
	rest, err := op.calls.QueryShard(ctx, shard, machine+api.ExportSuffix, "", []byte(after))
	for err == nil && len(rest) > 0 {
		encoded, size := protowire.ConsumeBytes(rest)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		entry := &api.BackupPart_State{Machine: machine, Shard: shard}
		page, rest, err = append(page, entry), rest[size:], entry.UnmarshalVT(encoded)
	}
	return page, err
}

// ImportState is for a restore. It stores an entry that ExportState returned in another cluster.
func (op *Operator) ImportState(ctx context.Context, entry *api.BackupPart_State) error {
	return op.calls.CommandShard(ctx, entry.Shard, entry.Machine+api.ImportSuffix, entry.Name, marshal(entry))
}
