package nameserver

import (
	"context"
	"time"

	"github.com/harborline/tideline/api"
)

// A caller who asks for OrderService.shop or api.v2.web probably means shop/OrderService or
// web/api.v2, whose names in DNS are escaped. It must get neither their addresses, since it may
// mean shop/orderservice, nor an empty answer, which it would take for theirs. So before the zone
// says that a service is empty, it looks for such a live lookalike, and fails the query if there is one.

// lookalikes is what one listing of every published service showed. Queries share it while it
// is fresh, so a flood of unknown names costs a listing or two a second.
type lookalikes struct {
	// byName has each live service that has an escaped label, by its unescapedName.
	byName map[string]string
	asOf   time.Time
}

// lookalike returns a live service other than this one that the name could be meant for, or "".
func (z *zone) lookalike(ctx context.Context, name, service string) (string, error) {
	for {
		if known := z.lookalikes.Load(); known != nil && time.Since(known.asOf) <= maxStaleness {
			if other := known.byName[name]; other != service {
				return other, nil
			}
			return "", nil
		}
		if _, err := shared(ctx, &z.listing, "", z.listLookalikes); err != nil {
			return "", err
		}
	}
}

func (z *zone) listLookalikes(ctx context.Context) (*lookalikes, error) {
	found := &lookalikes{byName: make(map[string]string), asOf: time.Now()}
	for _, prefix := range z.prefixes {
		listing, err := z.registry.Discover(ctx, &api.DiscoverRequest{Source: &api.DiscoverRequest_Prefix{Prefix: prefix}})
		if err != nil {
			return nil, err
		}
		seen := make(map[string]bool)
		for _, in := range listing.Instances {
			if seen[in.Service] {
				continue
			}
			seen[in.Service] = true
			if name := unescapedName(in.Service); name != nameOf(in.Service) {
				found.byName[name] = in.Service
			}
		}
	}
	z.lookalikes.Store(found)
	return found, nil
}
