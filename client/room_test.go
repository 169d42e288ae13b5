package client_test

import (
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/request"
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

func TestEachCallThatAsksEveryShardIsChargedAndChangesNothingWithoutRoom(t *testing.T) {
	ctx, unbounded := connect(t, client.Config{})
	name := newName()
	for call, try := range map[string]func(*client.Client) (any, error){
		"KeyMark":       func(c *client.Client) (any, error) { return c.KeyMark(ctx, "") },
		"Fences":        func(c *client.Client) (any, error) { return c.Fences(ctx, name) },
		"Values":        func(c *client.Client) (any, error) { return c.Values(ctx, name) },
		"ListStreams":   func(c *client.Client) (any, error) { return c.ListStreams(ctx, name, "", 0) },
		"GroupStatuses": func(c *client.Client) (any, error) { return c.GroupStatuses(ctx, name) },
		"CreateGroup": func(c *client.Client) (any, error) {
			return nil, c.CreateGroup(ctx, client.Group{Name: name}, client.Start{})
		},
	} {
		if _, err := try(client.OnBehalfOf(unbounded, request.Origin{Room: new(room(testShards * 512))})); err == nil {
			t.Errorf("%s went ahead without room", call)
		}
	}
	if made := must(unbounded.Groups(ctx, name)); len(made) > 0 {
		t.Errorf("a call without room made %v", made)
	}
}

func TestALookUpByPrefixIsChargedForEveryShard(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	left := room(testShards << 10)
	c = client.OnBehalfOf(c, request.Origin{Room: &left})
	must(c.DiscoverPrefix(ctx, newName(), client.DiscoverOptions{}))
	if _, err := c.DiscoverPrefix(ctx, newName(), client.DiscoverOptions{}); err == nil {
		t.Error("a look-up went ahead without room")
	}
}

func TestAWatchSinceATimeKeepsNoRoomForItsSearch(t *testing.T) {
	ctx, c := connect(t, client.Config{})
	name, left := newName(), room(1<<20)
	must(c.Append(ctx, name, []byte("earlier")))
	watcher := must(client.OnBehalfOf(c, request.Origin{Room: &left}).WatchStream(ctx, name, client.WatchOptions{Since: time.Now().Add(time.Hour)}))
	watcher.Close()
	if left != 1<<20 {
		t.Errorf("it has kept %d bytes", 1<<20-left)
	}
}
