package peer

import (
	"slices"
	"strings"

	"github.com/harborline/tideline/internal/protocol/record"
)

// maxSpans keeps Services small enough to go with every confirmation.
const maxSpans = 8

// Services is a set of services' names. It has all that were added, and may have some that sort between them.
type Services []Span

// A Span is the names from First to Last, with both.
type Span struct {
	_           struct{} `cbor:",toarray"`
	First, Last string
}

// Add is like append. Names that are alike up to their first slash share a span, since they tend to have one tenant.
func (s Services) Add(spans ...Span) Services {
	for _, next := range spans {
		i := slices.IndexFunc(s, func(have Span) bool { return firstPart(have.First) == firstPart(next.First) })
		if i < 0 && len(s) < maxSpans {
			s = append(s, next)
			continue
		} else if i < 0 {
			i = len(s) - 1
		}
		s[i].First, s[i].Last = min(s[i].First, next.First), max(s[i].Last, next.Last)
	}
	return s
}

func firstPart(name string) string {
	part, _, _ := strings.Cut(name, "/")
	return part
}

// Meet reports whether a filter may pick a service of the set.
func (s Services) Meet(f record.Filter) bool {
	return slices.ContainsFunc(s, func(span Span) bool {
		within := span.First <= f.Name && f.Name <= span.Last
		switch f.Class {
		case record.Service:
			return within
		case record.Prefix:
			return within || strings.HasPrefix(span.First, f.Name)
		}
		return true
	})
}
