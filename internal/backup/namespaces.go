package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// takeNamespaces returns none for a cluster that never had one set, so that a new cluster's --retention stands.
func takeNamespaces(ctx context.Context, c *client.Client) ([]*api.Namespace, error) {
	namespaces, err := c.Namespaces(ctx, "")
	return slices.DeleteFunc(namespaces, (*api.Namespace).GetAsFounded), err
}

// restoreRetentions creates the namespaces, before their events. One that refuses when full must not have them dropped for --max-bytes meanwhile.
func restoreRetentions(ctx context.Context, c *client.Client, saved []*api.Namespace) error {
	for _, n := range saved {
		if err := c.SetNamespace(ctx, n.Prefix, client.NamespaceOptions{Retention: api.RetentionOf(n), WhenFull: n.WhenFull, Confirm: true}); err != nil {
			return fmt.Errorf("creating the namespace %q: %w", n.Prefix, err)
		}
	}
	return nil
}

// writeGrowth is the most by which a restore's append is larger than the original, since its producer has counted further.
const writeGrowth = 5

// quotaFor returns a namespace's own, unless only that growth keeps its events from fitting it.
func quotaFor(quota, used, writes uint64) uint64 {
	if grown := quota + writeGrowth*writes; quota > 0 && quota <= used && used <= grown {
		return grown
	}
	return quota
}

// restoreLimits must follow the events, which a rate or a quota would refuse.
func (r *restoring) restoreLimits(ctx context.Context) error {
	used, err := r.usedBytes(ctx)
	if err != nil {
		return err
	}
	for _, n := range r.contents.Namespaces {
		quota := quotaFor(n.QuotaBytes, used[n.Prefix], r.writes[n.Prefix])
		if quota > 0 && n.WhenFull == api.WhenFull_TRIM {
			// The old cluster kept these events: its trim was yet to come, or a recovery had left the quota in doubt.
			quota = max(quota, used[n.Prefix]+1)
		}
		if quota != n.QuotaBytes {
			r.result.RaisedQuotas[n.Prefix] = quota
		}
		if err := r.client.SetNamespace(ctx, n.Prefix, client.NamespaceOptions{Quota: &quota, Rate: &n.Rate, WhenFull: n.WhenFull, Confirm: true}); err != nil {
			return fmt.Errorf("limiting the namespace %q: %w", n.Prefix, err)
		}
	}
	return nil
}

// usedBytes waits for a whole count of each namespace, if any has a quota.
func (r *restoring) usedBytes(ctx context.Context) (map[string]uint64, error) {
	if !slices.ContainsFunc(r.contents.Namespaces, func(n *api.Namespace) bool { return n.QuotaBytes > 0 }) {
		return nil, nil
	}
	for range stuckLooks { // Each call is patient for a while.
		namespaces, err := r.client.Namespaces(ctx, "")
		if !slices.ContainsFunc(namespaces, (*api.Namespace).GetPartial) {
			used := map[string]uint64{}
			for _, n := range namespaces {
				used[n.Prefix] = n.UsedBytes
			}
			return used, err
		}
	}
	return nil, errors.New("the namespaces' bytes could not be counted, so their quotas might drop events")
}
