package shardmap

import (
	"cmp"
	"fmt"

	"github.com/harborline/tideline/api"
)

// Resolve returns the entry that a request asks for. danger, unless it is empty,
// says why the change needs confirming: events would be dropped sooner than before.
func (t Namespaces) Resolve(r *api.SetNamespaceRequest) (to Namespace, danger string, err error) {
	if err := api.CheckNamespace(r); err != nil {
		return to, "", err
	}
	at, listed := t.Find(r.Prefix)
	was := t[t.Of(r.Prefix)]
	switch {
	case r.Remove && was.Prefix != r.Prefix:
		return to, "", fmt.Errorf("there is no namespace %q: `tideline namespace list` shows them", r.Prefix)
	case r.Remove:
		enclosing := t[t.Of(t[t.parent(at)].Prefix)]
		return Namespace{Prefix: r.Prefix, Removed: true}, dangerOf(r.Prefix, was, enclosing), nil
	case !listed && len(t) >= api.MaxNamespaces:
		return to, "", errTooManyNamespaces
	case was.Prefix == r.Prefix:
		to = was
	default:
		to = Namespace{Prefix: r.Prefix, Retention: was.Retention}
	}
	if r.Retention != nil {
		to.Retention = api.RetentionOf(r)
	}
	if r.QuotaBytes != nil {
		to.Quota = *r.QuotaBytes
	}
	if r.Rate != nil {
		to.Rate = *r.Rate
	}
	to.WhenFull = cmp.Or(r.WhenFull, to.WhenFull)
	return to, dangerOf(r.Prefix, was, to), nil
}

var errTooManyNamespaces = fmt.Errorf("the cluster has %d namespaces, which is the limit."+
	" One that was removed counts until the enclosing namespace's retention has caught up with it", api.MaxNamespaces)

// dangerOf says how the streams under a prefix could lose events by going from one namespace's settings to another's.
func dangerOf(prefix string, was, to Namespace) string {
	switch {
	case to.Retention < was.Retention:
		return fmt.Sprintf("this shortens the retention of the streams under %q from %s to %s, and their older events are then gone for good",
			prefix, api.FormatRetention(was.Retention), api.FormatRetention(to.Retention))
	case to.Trims() && (!was.Trims() || to.Quota < was.Quota || to.Prefix != prefix):
		return fmt.Sprintf("the oldest events under %q are then gone for good whenever their namespace has over %d bytes", prefix, to.Quota)
	}
	return ""
}

// HasLimits reports whether the namespace has a quota or a rate.
func (n Namespace) HasLimits() bool { return n.Quota > 0 || n.Rate > 0 }

// Trims reports whether the namespace keeps to a quota by dropping its oldest events.
func (n Namespace) Trims() bool { return n.Quota > 0 && n.WhenFull == api.WhenFull_TRIM }

// Wire returns the settings as the API has them.
func (n Namespace) Wire() *api.Namespace {
	wire := &api.Namespace{Prefix: n.Prefix, Forever: n.Retention == api.Forever, QuotaBytes: n.Quota, Rate: n.Rate, WhenFull: n.WhenFull}
	if !wire.Forever {
		wire.RetentionMs = uint64(n.Retention.Milliseconds())
	}
	return wire
}
