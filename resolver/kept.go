package resolver

import (
	"errors"
	"slices"
	"sync"

	"github.com/harborline/tideline/client"
)

// maxKept bounds the views in kept. The one that was left longest ago gives way.
const maxKept = 1024

// kept has the view that a resolver last left, for each client and service. It stays current.
//
// gRPC closes the resolver of a connection that is idle, just as it does that of one that
// is closed, and builds another at the next call. In an outage, this is all that one has.
var kept keptViews

type keptViews struct {
	mu    sync.Mutex
	views []keptView
}

type keptView struct {
	source
	view *client.View
}

// A source is a service, as one client sees it.
type source struct {
	client  *client.Client
	service string
	subset  client.Subset
}

// add takes over a view.
func (k *keptViews) add(s source, view *client.View) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.views = slices.DeleteFunc(k.views, func(old keptView) bool {
		if old.source == s {
			old.view.Close()
			return true
		}
		return errors.Is(old.view.Err(), client.ErrClosed)
	})
	if len(k.views) == maxKept {
		k.views[0].view.Close()
		k.views = slices.Delete(k.views, 0, 1)
	}
	k.views = append(k.views, keptView{s, view})
}

// find returns a view, or nil. It may be closed at any time, which leaves it its list.
func (k *keptViews) find(s source) *client.View {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, v := range k.views {
		if v.source == s {
			return v.view
		}
	}
	return nil
}
