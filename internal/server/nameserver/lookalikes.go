package nameserver

import (
	"context"
	"fmt"
	"slices"
	"strings"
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

// mayMeanPublished reports whether a name is above or below the plain spelling of a prefix that has an escaped label.
func (z *zone) mayMeanPublished(name string) bool {
	return slices.ContainsFunc(z.prefixes, func(prefix string) bool {
		whole := strings.TrimSuffix(prefix, "/")
		if whole == "" || nameOf(whole) == unescapedName(whole) {
			return false
		}
		// What follows the prefix's last slash is only the start of a part.
		parents, start := "", prefix
		if slash := strings.LastIndex(prefix, "/"); slash >= 0 {
			parents, start = "."+unescapedName(prefix[:slash]), prefix[slash+1:]
		}
		rest, below := strings.CutSuffix("."+name, parents)
		return below && strings.Contains(rest, "."+unescapedName(start)) || strings.HasSuffix("."+unescapedName(whole), "."+name)
	})
}

// checkLookalike fails if the name could be meant for a live service other than this one.
func (z *zone) checkLookalike(ctx context.Context, name, service string) error {
	for {
		if known := z.lookalikes.Load(); known != nil && time.Since(known.asOf) <= maxStaleness {
			if other := known.byName[name]; other != "" && other != service {
				return fmt.Errorf("%s has no published instances. For %s, ask for %s.%s", service, other, nameOf(other), z.domain)
			}
			return nil
		}
		if _, err := z.listing.share(ctx, "", z.listLookalikes); err != nil {
			return errNoAnswer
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
