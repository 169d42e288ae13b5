package peer

import (
	"slices"
	"unicode/utf8"

	"github.com/harborline/tideline/internal/access"
)

// maxNamedSpans keeps Services small enough to go with every confirmation. Later
// spans cover all of their tenant's services, which takes about ten bytes each.
const maxNamedSpans = 8

// Services is a set of a shard's services, which only its registry can list. It has all that
// were added, and may have others of the same tenants.
type Services []Span

// A Span is the services from First to Last, with both, in which Tenant has registered an instance.
// With access.NoTenant, it is all of those names.
type Span struct {
	_           struct{} `cbor:",toarray"`
	Tenant      access.Tenant
	First, Last string
}

// Add is like append. Each tenant has one span.
func (s Services) Add(spans ...Span) Services {
	for _, next := range spans {
		i := slices.IndexFunc(s, func(have Span) bool { return have.Tenant == next.Tenant })
		if i < 0 {
			if len(s) >= maxNamedSpans && next.Tenant != access.NoTenant {
				next.First, next.Last = "", max(next.Last, string(utf8.MaxRune))
			}
			s = append(s, next)
			continue
		}
		s[i].First, s[i].Last = min(s[i].First, next.First), max(s[i].Last, next.Last)
	}
	return s
}
