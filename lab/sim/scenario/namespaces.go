package scenario

import (
	"time"

	"github.com/harborline/tideline/api"
)

// prefixes nest, and cover most of the users' streams, but none of those by which progress is checked.
var prefixes = []string{"o", "orders", "p", "s", "sh", "ledger"}

// changeNamespaces has an operator set or remove one now and then, whatever else is going on.
func (s *story) changeNamespaces() {
	r := &api.SetNamespaceRequest{Prefix: pick(s.Rand, prefixes...), Confirm: true}
	switch s.Rand.IntN(8) {
	case 0, 1:
		r.Remove = true
	case 2:
		r.Retention = &api.SetNamespaceRequest_Forever{Forever: true}
	case 3, 4:
		r.QuotaBytes, r.WhenFull = new(pick[uint64](s.Rand, 0, 200, 2000)), pick(s.Rand, api.WhenFull_REFUSE, api.WhenFull_TRIM, api.WhenFull_TRIM)
	case 5:
		r.Rate = new(pick[uint64](s.Rand, 0, 2, 20))
	default:
		r.Prefix = pick(s.Rand, r.Prefix, r.Prefix, "")
		r.Retention = &api.SetNamespaceRequest_RetentionMs{RetentionMs: pick[uint64](s.Rand, 200, 1000, 8000, 3_600_000)}
	}
	s.StartSettingNamespace(r)
	s.later(s.spread(20*time.Millisecond, 4*time.Second), s.changeNamespaces)
}
