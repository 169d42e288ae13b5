package operation

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A kind of request that is added to the protocol must be given a right, or be listed here.
func TestEveryKindOfRequestNeedsARight(t *testing.T) {
	harmless := []protoreflect.Name{"id", "shard", "epoch", "hello", "credit", "cancel", "informants", "hedge", "drop_parts", "acks", "ping", "want", "routes_version", "to", "names_leaps"}
	harmless = append(harmless, "notice_exchange") // It needs no token at all: a node believes only what another has signed.
	fields := new(api.Request).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); !slices.Contains(harmless, field.Name()) {
			r := &api.Request{Ping: true}
			r.ProtoReflect().Set(field, r.ProtoReflect().NewField(field))
			if Authorize(new(access.Rights), r) == nil {
				t.Errorf("%s needs no right", field.Name())
			}
		}
	}
}

func TestANameDoesNotNarrowAFilterThatIgnoresIt(t *testing.T) {
	rights := access.Rights{Read: []string{"app/"}}
	for _, kind := range []api.Filter_Kind{api.Filter_SHARD, api.Filter_CURSORS, 99} {
		if Authorize(&rights, &api.Request{Scan: &api.Scan{Filter: &api.Filter{Kind: kind, Name: "app/s"}}}) == nil {
			t.Errorf("a filter of kind %v was allowed", kind)
		}
	}
}

// Authorize judges only one of a request's operations, so the node must serve none of them.
func TestARequestForTwoOperationsIsInvalid(t *testing.T) {
	m := &shardmap.Map{Shards: make([]*shardmap.Shard, 1)}
	write := func(w *api.Write) *api.Write {
		w.Name, w.Producer, w.Sequence = "a", 1, 1
		return w
	}
	if err := Check(&api.Request{Write: write(&api.Write{Cursor: []byte{}})}, m); err != nil {
		t.Fatal(err)
	}
	for _, r := range []*api.Request{
		{Renew: &api.Renew{Service: "a"}, Scan: &api.Scan{}},
		{Write: write(&api.Write{Cursor: []byte{}}), Lookup: &api.Lookup{Filter: &api.Filter{Kind: api.Filter_CURSORS}}},
		{Write: write(&api.Write{Cursor: []byte{}, Command: &api.Command{}})},
	} {
		if Check(r, m) == nil {
			t.Errorf("%v is valid", r)
		}
	}
}

// Such a client would make cursors that name no history, and backups without headers.
func TestAClientFromBeforeHeadersIsRefusedItsReadsAndWatches(t *testing.T) {
	m := &shardmap.Map{Shards: make([]*shardmap.Shard, 1)}
	for _, filter := range []*api.Filter{{Kind: api.Filter_STREAM, Name: "orders"}, {Kind: api.Filter_SHARD}} {
		for current, want := range map[bool]error{false: errOldClient, true: nil} {
			for _, r := range []*api.Request{
				{Scan: &api.Scan{Filter: filter, KnowsHeaders: current}},
				{Subscribe: &api.Subscribe{Filter: filter, CountsHeaders: current}},
			} {
				if err := Check(r, m); err != want {
					t.Errorf("%v gave %v, want %v", r, err, want)
				}
			}
		}
	}
}
