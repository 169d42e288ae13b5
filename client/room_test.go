package client_test

import (
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/access"
)

// A room has so many bytes left.
type room int

func (r *room) Give(bytes int) { *r += room(bytes) }

func (r *room) Take(bytes int) bool {
	if room(bytes) > *r {
		return false
	}
	*r -= room(bytes)
	return true
}

func TestALookUpByPrefixIsChargedForEveryShard(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	left := room(testShards * 512)
	ctx = access.WithRoom(ctx, &left)
	must(c.DiscoverPrefix(ctx, newName(), client.DiscoverOptions{}))
	if _, err := c.DiscoverPrefix(ctx, newName(), client.DiscoverOptions{}); err == nil {
		t.Error("a look-up went ahead without room")
	}
}
