package client

import (
	"slices"

	"github.com/harborline/tideline/api"
)

// A Subset is a caller's share of a large service: the first Size instances after Key on a ring of hashes,
// of those that are Offered and not draining. It changes only where an instance joins or leaves that stretch of the
// ring, so the caller keeps its connections, and is sent only what concerns it. The zero Subset is the whole service.
//
// A subset spares the caller a list that can have 50 MB. It is off because it spreads callers less evenly: set it
// for a service with thousands of instances (journal/large-services.md).
type Subset struct {
	// Key is the caller's own name, such as its host's. Different keys spread evenly over the instances.
	Key string
	// Size is 1 to api.MaxSubset.
	Size int
}

// subsetSource is that of a subset's cursors. No watch of the whole service may resume from one.
var subsetSource = serviceSource("")

// arc returns nil for the whole service.
func (s Subset) arc(filter *api.Filter) (*api.Arc, error) {
	if s == (Subset{}) {
		return nil, nil
	}
	if filter.Kind != api.Filter_SERVICE {
		return nil, invalid("only a single service has subsets")
	}
	if err := api.CheckSubsetSize(s.Size); err != nil {
		return nil, invalid("%v", err)
	}
	return &api.Arc{Start: api.RingPoint(s.Key), Size: uint32(s.Size)}, nil
}

// of cuts the subset out of a list of offered instances, as a node would.
func (s Subset) of(offered []Instance) []Instance {
	serving := slices.DeleteFunc(offered, func(in Instance) bool { return in.Draining })
	return api.OnArc(&api.Arc{Start: api.RingPoint(s.Key), Size: uint32(s.Size)}, serving, func(in Instance) string { return in.Name })
}
