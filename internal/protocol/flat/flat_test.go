package flat

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/protocol/record"
)

func appendTo(name string, events ...[]byte) *api.Request {
	return &api.Request{Id: 7, Shard: 3, Epoch: 2, Write: &api.Write{Producer: 1, Sequence: 9, Floor: 8, Name: name, Events: events}}
}

func FuzzDecodeAppend(f *testing.F) {
	rich := appendTo("orders", []byte("a"), nil, make([]byte, 900))
	rich.Write.IdempotencyKey, rich.Write.IfNext, rich.Write.Headers = []byte("key"), new(uint64(4)), []byte{1}
	relayed := appendTo("s", []byte("x"))
	relayed.To = "other:1"
	for _, r := range []*api.Request{rich, relayed, appendTo("s", []byte("x")), appendTo("none"), {Id: 1, Ping: true}} {
		f.Add(frame.Marshal(nil, r))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var d Decoder
		d.Decode(frame.Marshal(nil, rich)) // Nothing of this may show in the next use.
		borrowed := bytes.Clone(encoded)
		if d.Decode(borrowed) == nil {
			return
		}
		copied := d.Copy(borrowed)
		clear(borrowed)
		got := d.Decode(copied.Encoded)
		if want := new(api.Request); want.UnmarshalVT(encoded) != nil || !bytes.Equal(canonical(got), canonical(want)) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

func TestAKeptRequestOutlastsItsBytesAndTheNext(t *testing.T) {
	want := appendTo("orders", []byte("a"), []byte("b"))
	want.Write.IdempotencyKey, want.Write.Headers = []byte("key"), []byte{1}
	var d Decoder
	encoded := frame.Marshal(nil, want)
	got := d.Decode(encoded)
	d.Keep()
	clear(encoded)
	if d.Decode(frame.Marshal(nil, appendTo("s", []byte("x")))); !proto.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// canonical encodes a request with its maps in order. One with a name that isn't UTF-8 gives what it can.
func canonical(r *api.Request) []byte {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(r)
	return encoded
}

func TestOnlyPlainAppendsAreDecodedInPlace(t *testing.T) {
	for name, change := range map[string]func(*api.Request){
		"fenced": func(r *api.Request) { r.Write.Fence = &api.Fence{Lock: "l", Token: 1} },
		"tokens": func(r *api.Request) { r.Tokens = new(api.Tokens) },
		"hello":  func(r *api.Request) { r.Hello = new(api.Hello) },
		"large":  func(r *api.Request) { r.Write.Events[0] = make([]byte, maxAppendBytes) },
		"cursor": func(r *api.Request) { r.Write.Events, r.Write.Cursor = nil, []byte("c") },
	} {
		r := appendTo("s", []byte("x"))
		if change(r); new(Decoder).Decode(frame.Marshal(nil, r)) != nil {
			t.Errorf("%s: the request was taken", name)
		}
	}
}

func TestANameOutlastsItsRequest(t *testing.T) {
	var got, addrs, want []string
	var d Decoder
	for i := range 200 {
		want = append(want, string(bytes.Repeat([]byte{'a' + byte(i%26)}, 1+i%40)))
		sent := appendTo(want[i], []byte("x"))
		sent.To, sent.Hedge = want[i], i%3 == 0
		encoded := frame.Marshal(nil, sent)
		r := d.Decode(encoded)
		got, addrs = append(got, r.Write.Name), append(addrs, r.To)
		clear(encoded)
	}
	for i := range want {
		if got[i] != want[i] || addrs[i] != want[i] {
			t.Fatalf("the name and address %q have become %q and %q", want[i], got[i], addrs[i])
		}
	}
}

func FuzzSummaries(f *testing.F) {
	f.Add(frame.Marshal(nil, &api.Response{Id: 1, Code: api.Code_BUSY, Message: "m", History: 5}))
	f.Add(frame.Marshal(nil, &api.Response{Id: 1 << 40, StalenessUs: 7, More: true, Entries: []*api.Entry{{}}}))
	f.Add([]byte{8, 0x80})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		got, r := Summarize(encoded), new(api.Response)
		if proto.Unmarshal(encoded, r) != nil || len(r.ProtoReflect().GetUnknown()) > 0 {
			return
		}
		if want := (Summary{r.Id, r.StalenessUs, r.Code, r.More, len(r.Entries) > 0}); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
		if err := proto.Unmarshal(SetStaleness(bytes.Clone(encoded), 9), r); err != nil || r.StalenessUs != 9 {
			t.Errorf("the staleness has become %d: %v", r.StalenessUs, err)
		}
	})
}

func FuzzAnswers(f *testing.F) {
	f.Add(uint64(0), uint64(0), "", []byte{}, []byte{})
	f.Add(uint64(1<<40), uint64(300), "orders", make([]byte, 200), []byte("headers"))
	f.Fuzz(func(t *testing.T, a, b uint64, name string, data, headers []byte) {
		name = name[:min(len(name), api.MaxNameBytes)]
		fields := record.Fields{}.WithTime(int64(b>>2)+1).With(record.TagHeaders, headers)
		event := record.Parts{Name: name, Origin: record.Origin{Producer: a, Sequence: b}, Fields: fields, Data: data}.Encode()
		change := record.New(record.Expired, name, record.Origin{}, false, data)
		delivery := &Delivery{ID: a, Next: b, Part: uint32(2 * b), Entries: []*Entry{
			{Entry: record.Entry{Epoch: record.Epoch(a), Offset: record.Offset(b), Record: event}}, {Entry: record.Entry{Record: change}},
		}}
		for _, answer := range []Answer{&Ack{ID: a, Offset: b, Epoch: 2 * a, WriterBoot: 3 * a, Next: 2 * b, Writer: name}, delivery} {
			answer.SetHistory(5 * a)
			if got, want := answer.Encode([]byte("before")), frame.Marshal([]byte("before"), answer.Response()); !bytes.Equal(got, want) {
				t.Errorf("%v is encoded as %x, want %x", answer.Response(), got, want)
			}
			if got, want := answer.Size(), len(answer.Encode(nil)); got != want {
				t.Errorf("%v has the size %d, want %d", answer.Response(), got, want)
			}
		}
		converted := delivery.Response().Entries[0]
		if cost := delivery.Entries[0].Cost(); cost != converted.Cost() {
			t.Errorf("the entry costs %d, and its client gives back %d", cost, converted.Cost())
		}
		if clear(event); converted.Name != name || !bytes.Equal(converted.Data, data) || !bytes.Equal(converted.Headers, headers) {
			t.Errorf("the converted entry %v is wrong, or points into the record", converted)
		}
	})
}
