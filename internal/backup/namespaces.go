package backup

import (
	"cmp"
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
// It also lifts any limits that the new cluster has, until restoreLimits.
func (r *restoring) restoreRetentions(ctx context.Context) error {
	own, err := takeNamespaces(ctx, r.client)
	if err != nil {
		return fmt.Errorf("reading the namespaces: %w", err)
	}
	find := func(all []*api.Namespace, prefix string) *api.Namespace {
		if i := slices.IndexFunc(all, func(n *api.Namespace) bool { return n.Prefix == prefix }); i >= 0 {
			return all[i]
		}
		return nil
	}
	r.limits = slices.Clone(r.contents.Namespaces)
	for _, n := range own {
		if find(r.contents.Namespaces, n.Prefix) == nil {
			r.limits = append(r.limits, n)
		}
	}
	for _, n := range r.limits {
		o := client.NamespaceOptions{Retention: api.RetentionOf(n), Quota: new(uint64(0)), Rate: new(uint64(0)), WhenFull: n.WhenFull, Confirm: true}
		if find(own, n.Prefix).GetWhenFull() == api.WhenFull_TRIM {
			o.WhenFull = cmp.Or(n.WhenFull, api.WhenFull_REFUSE) // What is left out would stay as it is.
		}
		if err := r.client.SetNamespace(ctx, n.Prefix, o); err != nil {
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
	if err == nil {
		err = r.removeRevived(ctx, used)
	}
	if err != nil {
		return err
	}
	for _, n := range r.limits {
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
	if !slices.ContainsFunc(r.limits, func(n *api.Namespace) bool { return n.QuotaBytes > 0 }) {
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
