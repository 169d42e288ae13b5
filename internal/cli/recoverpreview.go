package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/operator"
)

// A preview says what a recovery would go on from.
type preview struct {
	Survivors []string `json:"survivors"`
	// SyncedBefore is empty if it is unknown for every shard.
	SyncedBefore  string `json:"synced_before,omitempty"`
	UnknownShards int    `json:"unknown_shards"`
	Shards        int    `json:"shards"`
}

func foresee(ctx context.Context, in invocation, options operator.RecoverOptions) (p preview, err error) {
	asked := time.Now()
	survivors, err := operator.New(in.client).CheckRecovery(ctx, options)
	if err != nil {
		return p, err
	}
	for _, n := range survivors.Nodes {
		p.Survivors = append(p.Survivors, n.Address)
	}
	lag := overview.LagOf(survivors)
	p.UnknownShards, p.Shards = lag.Unknown, lag.Shards
	if lag.Unknown < lag.Shards {
		p.SyncedBefore = asked.Add(-lag.Behind).UTC().Format("2006-01-02T15:04:05.000Z07:00")
	}
	return p, nil
}

func (p preview) losses() string {
	const why = "since its copy there is missing, damaged or not confirmed after a restart"
	if p.SyncedBefore == "" {
		return "The survivors can't say how recent any shard is, " + why + ". Any write may be lost."
	}
	text := fmt.Sprintf("The survivors have every write to a shard that was acknowledged before %s. Later ones may be lost.", p.SyncedBefore)
	if p.UnknownShards > 0 {
		text += fmt.Sprintf(" But %d of the %d shards are not covered by that. Each may lose any write, %s.", p.UnknownShards, p.Shards, why)
	}
	return text
}

func previewRecovery(ctx context.Context, in invocation, options operator.RecoverOptions) error {
	p, err := foresee(ctx, in, options)
	if err != nil {
		return err
	}
	return in.out.result(p, `A recovery would go on from %s. Nothing has been changed.
%s

The steps are:
  1. Make sure that the lost nodes are stopped, and stay so.
  2. If there are tokens, save 'tideline token list --unconfirmed --json' in a file, since all will be revoked.
  3. Run this command without --dry-run, and with the longest TTL of any lock or group member as --lock-ttl.
  4. Start empty nodes, until there are at least three.
  5. If 'tideline status' lists records as lost, give them up with 'tideline accept-loss'.
  6. Make the tokens again with 'tideline token create --from FILE', and hand them out.
  7. Check what 'tideline confirm-recovery' lists, and then add --yes.
  8. If there is an archive, run 'tideline archive claim'.`, strings.Join(p.Survivors, ", "), p.losses())
}
