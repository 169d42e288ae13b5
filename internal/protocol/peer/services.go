package peer

import (
	"slices"

	"github.com/harborline/tideline/internal/access"
)

// maxSpans keeps Services small enough to go with every confirmation.
const maxSpans = 8

// Services is a set of a shard's services, which only its registry can list. It has all that
// were added, and may have others of the same tenants. Beyond maxSpans tenants it may have anyone's.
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
		if i < 0 && len(s) < maxSpans {
			s = append(s, next)
			continue
		} else if i < 0 {
			i = len(s) - 1
			s[i].Tenant = access.NoTenant
		}
		s[i].First, s[i].Last = min(s[i].First, next.First), max(s[i].Last, next.Last)
	}
	return s
}
