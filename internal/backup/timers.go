package backup

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/timers"
	"github.com/harborline/tideline/operator"
)

// timersInFlight bounds the timers that are being restored at once. Their order doesn't matter, since none fires before the restore has ended.
const timersInFlight = 512

func (c *Contents) addTimer(entry *api.BackupPart_State) error {
	payloadBytes, _, err := timers.Exported(entry)
	if err != nil {
		return fmt.Errorf("%w: a timer of %q is malformed", ErrDamaged, entry.Name)
	}
	c.Timers = append(c.Timers, entry)
	c.largestEvent = max(c.largestEvent, payloadBytes)
	return nil
}

// checkTakesTimers fails if the backup has timers, and the cluster would refuse them.
func checkTakesTimers(ctx context.Context, c *client.Client, contents *Contents) error {
	if len(contents.Timers) == 0 {
		return nil
	}
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return api.ClusterVersion(n.GetClusterVersion()) >= api.ClusterVersion4 }) {
		return fmt.Errorf("nothing was restored, since the backup has timers, which need cluster version %d: found the new cluster with this release", api.ClusterVersion4)
	}
	return nil
}

// importTimers leaves out one whose unsure event has been restored as an ordinary one, or it would fire twice.
func (r *restoring) importTimers(ctx context.Context) error {
	importing, ctx := errgroup.WithContext(ctx)
	importing.SetLimit(timersInFlight)
	for _, old := range r.contents.Timers {
		if _, fired, _ := timers.Exported(old); fired && r.unsure == KeepUnsure {
			continue
		}
		if ctx.Err() != nil {
			importing.Go(ctx.Err)
			break
		}
		r.result.Timers++
		importing.Go(func() error {
			entry := &api.BackupPart_State{Machine: api.TimersMachine, Shard: r.cluster.ShardOf(old.Name), Name: old.Name, Data: old.Data}
			if err := operator.New(r.client).ImportState(ctx, entry); err != nil {
				return fmt.Errorf("restoring a timer of %q: %w", entry.Name, err)
			}
			return nil
		})
	}
	return importing.Wait()
}
