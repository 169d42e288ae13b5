package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
)

// ErrNoValue means that a key has no value.
var ErrNoValue = errors.New("no such key")

// A Value is what a key has. It stays until it is replaced or deleted, whatever the retention.
//
// A saved cursor is a value too, whose key is its name.
type Value struct {
	Key  string
	Data []byte
	// Revision rises with every change to the key.
	Revision uint64
	// Unsure says that it may have gone back in a loss that is yet to be confirmed, or that its write may have been refused.
	Unsure bool
}

// PutOptions adjusts Put and Delete. The zero value is fine. For why they are off, see SaveOptions.
type PutOptions struct {
	// IfRevision, unless it is nil, refuses with ErrConflict unless the key has this revision. That of an absent key is 0.
	IfRevision *uint64
	// Fence, unless it is zero, refuses with ErrFenced once a later holder of its lock has written the key.
	Fence Fence
}

// Put gives a key a value of up to 64 KiB, which may be empty. The Ack has its Revision.
// A call that fails never undoes one that is made after it has returned.
func (c *Client) Put(ctx context.Context, key string, data []byte, o PutOptions) (Ack, error) {
	if len(data) > api.MaxInstanceBytes {
		return Ack{}, refused(invalid("a value of %d bytes is over the limit of %d", len(data), api.MaxInstanceBytes))
	}
	return c.store(ctx, "key", key, data, true, SaveOptions{IfRevision: o.IfRevision, Fence: o.Fence})
}

// Delete removes a key's value, if it has one.
func (c *Client) Delete(ctx context.Context, key string, o PutOptions) (Ack, error) {
	return c.store(ctx, "key", key, nil, false, SaveOptions{IfRevision: o.IfRevision, Fence: o.Fence})
}

// Get returns a key's value, or ErrNoValue. It is linearizable. If a loss may have undone a write,
// it fails with ErrLost until the key is written again, or an operator confirms what is left.
func (c *Client) Get(ctx context.Context, key string) (Value, error) {
	if err := checkName("key", key); err != nil {
		return Value{}, err
	}
	v, err := c.load(ctx, key)
	if err == nil && v.Revision == 0 {
		err = fmt.Errorf("%w: %q", ErrNoValue, key)
	}
	return v, err
}

// load returns the revision 0 for a key without a value.
func (c *Client) load(ctx context.Context, key string) (Value, error) {
	deadline, err := c.begin(ctx)
	if err != nil {
		return Value{}, err
	}
	r := c.lookUp(ctx, deadline, &api.Lookup{Filter: &api.Filter{Kind: api.Filter_CURSOR, Name: key}})
	if r.Err != nil {
		return Value{}, r.Err
	}
	return Value{key, append([]byte{}, r.Response.Cursor...), r.Response.Revision, r.Response.Unsure}, nil
}

// Values returns those whose keys start with prefix, in order of key. It reflects every write that was
// acknowledged before the call, but is no snapshot of one moment. It fails if a shard doesn't answer.
func (c *Client) Values(ctx context.Context, prefix string) ([]Value, error) {
	return c.values(ctx, prefix, false)
}

// ValuesWithUnsure is Values, but lists what a loss has left where that would fail with ErrLost. Keys may then be missing.
func (c *Client) ValuesWithUnsure(ctx context.Context, prefix string) ([]Value, error) {
	return c.values(ctx, prefix, true)
}

func (c *Client) values(ctx context.Context, prefix string, includeUnsure bool) ([]Value, error) {
	filter := &api.Filter{Kind: api.Filter_STATE_PREFIX, Machine: api.ValuesMachine, Name: prefix}
	answers, err := c.askEveryShard(ctx, &api.Lookup{Filter: filter, IncludeUnsure: includeUnsure})
	if err != nil {
		return nil, err
	}
	var encoded [][]byte
	for _, answer := range answers {
		encoded = append(encoded, answer.Snapshot...)
	}
	values, err := decodeValues(encoded)
	slices.SortFunc(values, func(a, b Value) int { return cmp.Compare(a.Key, b.Key) })
	return values, err
}

// WatchValues watches the values whose keys start with prefix. Each shard begins with a Snapshot, which has
// Values, and so has a Resync. Changes are ValuePut and ValueDeleted.
func (c *Client) WatchValues(ctx context.Context, prefix string, o WatchOptions) (*Watcher, error) {
	if err := checkPrefix(prefix); err != nil {
		return nil, err
	}
	return c.WatchState(ctx, api.ValuesMachine, prefix, true, o)
}

func decodeValues(snapshot [][]byte) (values []Value, _ error) {
	for _, encoded := range snapshot {
		var list api.Values
		if err := list.UnmarshalVT(encoded); err != nil {
			return nil, fmt.Errorf("malformed values: %w", err)
		}
		for _, v := range list.Values {
			values = append(values, Value{v.Key, v.Value, v.Revision, v.Unsure})
		}
	}
	return values, nil
}
