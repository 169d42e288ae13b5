package client_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harborline/tideline/client"
)

func TestAValueIsReplacedOnlyAtTheRevisionThatIsNamed(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	key, absent := newName(), client.PutOptions{IfRevision: new(uint64)}
	empty := must(c.Put(ctx, key, nil, absent))
	if v := must(c.Get(ctx, key)); len(v.Data) != 0 || v.Revision != empty.Revision {
		t.Errorf("the empty value is %+v", v)
	}
	_, err := c.Put(ctx, key, []byte("rival"), absent)
	if conflict, _ := errors.AsType[*client.ConflictError](err); conflict == nil || conflict.Revision != empty.Revision {
		t.Errorf("a second creation got %v", err)
	}
	must(c.Put(ctx, key, []byte("next"), client.PutOptions{IfRevision: &empty.Revision}))
	if _, err := c.Delete(ctx, key, client.PutOptions{IfRevision: &empty.Revision}); !errors.Is(err, client.ErrConflict) {
		t.Errorf("a stale deletion got %v", err)
	}
	must(c.Delete(ctx, key, client.PutOptions{}))
	if _, err := c.Get(ctx, key); !errors.Is(err, client.ErrNoValue) {
		t.Errorf("after the deletion, got %v", err)
	}
}

func TestAWatchOfValuesAddsUpToTheirList(t *testing.T) {
	t.Parallel()
	ctx, c := connect(t, client.Config{})
	prefix := newName()
	put := func(key, value string) { must(c.Put(ctx, prefix+key, []byte(value), client.PutOptions{})) }
	put("kept", "1")
	put("deleted", "2")
	held := map[string]string{}
	apply := func(e client.Event) {
		for _, v := range e.Values {
			if held[v.Key] = fmt.Sprint(v); e.Type == client.ValueDeleted {
				delete(held, v.Key)
			}
		}
	}
	w := must(c.WatchValues(ctx, prefix, client.WatchOptions{}))
	for snapshots := 0; snapshots < testShards; snapshots++ {
		apply(next(ctx, w))
	}
	w.Close()
	put("empty", "")
	must(c.Delete(ctx, prefix+"deleted", client.PutOptions{}))
	w = must(c.WatchValues(ctx, prefix, client.WatchOptions{After: w.Cursor()}))
	apply(next(ctx, w))
	apply(next(ctx, w))
	put("kept", "3")
	apply(next(ctx, w))

	values := must(c.Values(ctx, prefix))
	if len(values) != 2 || len(held) != 2 || held[prefix+"empty"] != fmt.Sprint(values[0]) || held[prefix+"kept"] != fmt.Sprint(values[1]) {
		t.Errorf("the watch has %v, and the list %v", held, values)
	}
}
