package backup

import (
	"context"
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

// restoreRetentions creates the namespaces, before their events.
func restoreRetentions(ctx context.Context, c *client.Client, saved []*api.Namespace) error {
	for _, n := range saved {
		if err := c.SetNamespace(ctx, n.Prefix, client.NamespaceOptions{Retention: api.RetentionOf(n), Confirm: true}); err != nil {
			return fmt.Errorf("creating the namespace %q: %w", n.Prefix, err)
		}
	}
	return nil
}

// restoreLimits must follow the events, which a rate or a quota would refuse.
func restoreLimits(ctx context.Context, c *client.Client, saved []*api.Namespace) error {
	for _, n := range saved {
		if err := c.SetNamespace(ctx, n.Prefix, client.NamespaceOptions{Quota: &n.QuotaBytes, Rate: &n.Rate, WhenFull: n.WhenFull, Confirm: true}); err != nil {
			return fmt.Errorf("limiting the namespace %q: %w", n.Prefix, err)
		}
	}
	return nil
}
