package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// A namespace that was removed keeps its own floors until they meet those of the one around it. If a loss lies between
// the two, no single floor is right for both. The restore then creates that namespace, and removes it again after the events.

// removedAcrossLosses returns the removed namespaces within each that has such a one, in order.
func (r *restoring) removedAcrossLosses() []string {
	c, apart, removed := r.contents, map[string]bool{}, map[string]bool{}
	for old, offset := range c.risen {
		around := prefixInShard{namespaceOf(r.namespaces, old.prefix), old.shard}
		if old != around {
			removed[old.prefix] = true
			apart[around.prefix] = apart[around.prefix] || c.lossBefore(old.shard, offset) != c.lossBefore(old.shard, c.risen[around])
		}
	}
	maps.DeleteFunc(removed, func(prefix string, _ bool) bool { return !apart[namespaceOf(r.namespaces, prefix)] })
	return slices.Sorted(maps.Keys(removed))
}

// reviveNamespaces creates those, with the retention of the one around them, unless the new cluster has no room for them.
func (r *restoring) reviveNamespaces(ctx context.Context) (err error) {
	removed := r.removedAcrossLosses()
	if len(removed) == 0 || len(r.namespaces)+len(removed) > api.MaxNamespaces {
		return nil
	}
	r.revived = map[string]string{}
	for _, prefix := range removed {
		r.revived[prefix] = namespaceOf(r.namespaces, prefix)
		if err := r.client.SetNamespace(ctx, prefix, client.NamespaceOptions{Quota: new(uint64(0))}); err != nil {
			return fmt.Errorf("creating the removed namespace %q for its floors: %w", prefix, err)
		}
	}
	r.namespaces, err = r.client.Namespaces(ctx, "")
	return err
}

// removeRevived adds the bytes of each, in a count from before, to those of the namespace around it.
func (r *restoring) removeRevived(ctx context.Context, used map[string]uint64) error {
	for prefix, around := range r.revived {
		if used[prefix] > 0 {
			used[around] += used[prefix]
		}
		if err := r.client.RemoveNamespace(ctx, prefix, true); err != nil {
			return fmt.Errorf("removing the namespace %q again: %w", prefix, err)
		}
	}
	return nil
}
