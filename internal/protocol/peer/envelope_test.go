package peer

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/reuse"
)

func TestLargeAnswersGoInEnvelopesOfTheirOwn(t *testing.T) {
	const answers = 2 * MaxEnvelopeBytes / fullBulkBytes
	var outbox Outbox
	checkpoint := make([]byte, fullBulkBytes)
	for range answers {
		e := outbox.To("peer", Bulk)
		e.Fetched = append(e.Fetched, Fetched{Checkpoint: checkpoint})
	}
	sent := 0
	outbox.Flush(func(_ string, _ Lane, e *Envelope) {
		sent += len(e.Fetched)
		if e.Weight()-len(checkpoint)+MaxCheckpointBytes > MaxEnvelopeBytes {
			t.Errorf("an envelope of %d bytes would not fit if its last checkpoint were the largest", e.Weight())
		}
	})
	if sent != answers {
		t.Errorf("%d of %d answers were sent", sent, answers)
	}
}

func sample() *Envelope {
	at := At{Shard: 3, Epoch: 2}
	event := record.New(record.Event, "orders", record.Origin{Producer: 9, Sequence: 4, Floor: 2}, false, []byte("hello"))
	e := &Envelope{From: Sender{Cluster: 1, Node: 2, Boot: 3, Addr: "a:1"}}
	e.Heartbeat = &Heartbeat{Sequence: 1, MapVersion: 5, Health: Health{Leads: true}}
	e.AddReplicate(Replicate{Run: record.Run{Shard: 3, Epoch: 2, First: 7, Records: []record.Record{event}}, Commit: 6, Poll: true})
	e.Acks = []Ack{{At: at, Synced: 7, Gap: true, Tail: 8}}
	e.ReadIndexes = []ReadIndex{{At: at, Stamp: 11}}
	e.ReadIndexAcks = []ReadIndexAck{{ReadIndex: ReadIndex{At: at, Stamp: 12}, Applied: 6, Saved: 4, Ready: true}}
	e.Timers = []Timers{{At: at, Age: 12, DelayedBy: "paused", Leases: []Timer{{Incarnation: 1, Lapse: Countdown{-2, 5}, Expiry: Countdown{9, 10}, Among: 11, Silence: Silence{3, 4, 6, true, true, true}}}, Usual: []Usual{{7, 8}}}}
	e.Sealed = []Sealed{{At: at, Held: record.Ranges{{From: 1, To: 8}}}}
	e.Fetched = []Fetched{{ID: 1, Page: record.Page{Entries: []record.Entry{{Epoch: 2, Offset: 7, Record: event}}, Next: 8}}}
	return e
}

func forwardingSample() *Envelope {
	request, answer := &api.Request{Id: 1, To: "b:1", Ping: true}, &api.Response{Id: 1, Next: 2}
	encoded, _ := answer.MarshalVT()
	write, _ := (&api.Request{Id: 2, Shard: 3, To: "b:1", Write: &api.Write{Producer: 4, Events: [][]byte{{5}}}}).MarshalVT()
	return &Envelope{From: sample().From, ForwardMessages: ForwardMessages{Batches: []Batch{{
		Lane: ForwardedReads, From: 1, To: 2, Number: 3, Received: 4, SentAt: 5, Messages: []Forwarded{
			{Stream: 1, Request: request, Bytes: request.SizeVT(), Token: 2, Tenant: 3},
			{Stream: 2, Encoded: encoded, Bytes: len(encoded), MadeAfter: 4},
			{Stream: 1, Append: flat.Append{Encoded: write, Producer: 4, Shard: 3}, Bytes: len(write)},
			{Stream: 3, Read: 5},
			{Stream: 4, Close: true},
		},
	}, {Lane: ForwardedWrites, From: 6, To: 7, Reset: true}}}}
}

func TestAnEnvelopeSurvivesEncoding(t *testing.T) {
	for _, e := range []*Envelope{sample(), forwardingSample()} {
		got, err := Decode(e.Encode(nil))
		if err != nil || !reflect.DeepEqual(got, e) {
			t.Fatalf("got %+v, %v", got, err)
		}
	}
}

func TestADecodedEnvelopeKeepsNothingOfItsBytes(t *testing.T) {
	for _, e := range []*Envelope{sample(), forwardingSample()} {
		encoded := e.Encode(nil)
		got, err := Decode(encoded)
		if clear(encoded); err != nil || !bytes.Equal(got.Encode(nil), e.Encode(nil)) {
			t.Fatalf("got %+v, %v", got, err)
		}
	}
}

func TestARecycledEnvelopeIsEmptyAndItsRecordsLast(t *testing.T) {
	t.Cleanup(func() { envelopes = reuse.Pool[Envelope]{} })
	whole := sample()
	sent := &Envelope{From: whole.From}
	sent.Replicates, sent.Acks, sent.ReadIndexes, sent.ReadIndexAcks, sent.Timers = whole.Replicates, whole.Acks, whole.ReadIndexes, whole.ReadIndexAcks, whole.Timers
	got, err := Decode(sent.Encode(nil))
	if err != nil {
		t.Fatal(err)
	}
	kept := got.Replicates[0].Run.Records[0]
	if got.Recycle(); !bytes.Equal(got.Encode(nil), new(Envelope).Encode(nil)) {
		t.Errorf("the next user would find %+v", got)
	}
	if !bytes.Equal(kept, whole.Replicates[0].Run.Records[0]) {
		t.Errorf("the record is now %q", kept)
	}
	if whole.Recycle(); whole.Heartbeat == nil {
		t.Error("an envelope with other messages was recycled, though their handlers may keep it")
	}
}

func TestMessagesOfALaterReleaseAreSkipped(t *testing.T) {
	want := &Envelope{From: sample().From, ShardMessages: ShardMessages{Seals: []At{{Shard: 3, Epoch: 2}}}}
	later := map[int]map[int]any{4: {2: want.Seals, 99: "a new message"}, 99: {1: "a new part"}}
	if got, err := Decode(codec.Append(want.pack(nil), later)); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(sample().Encode(nil))
	f.Add(forwardingSample().Encode(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		e, err := Decode(b)
		if err != nil {
			return
		}
		for _, m := range e.Replicates {
			for _, r := range m.Run.Records {
				_, _, _ = r.Name(), r.Origin(), r.Data()
			}
		}
		// An answer may have a map, which has no fixed order.
		if again, err := Decode(e.Encode(nil)); err != nil || (len(e.Batches) == 0 && !bytes.Equal(again.Encode(nil), e.Encode(nil))) {
			t.Fatalf("the envelope doesn't survive encoding: %v", err)
		}
	})
}

// A struct that is encoded as an array can't gain a field within a version.
func TestWhatOlderNodesOfThisVersionSendCanBeRead(t *testing.T) {
	sent, err := hex.DecodeString(map[int]string{
		13: "0100020303613a31000000000000a103a209818201f50a818501028103f604",
	}[Version])
	if err == nil {
		_, err = Decode(sent)
	}
	if err != nil {
		t.Errorf("a report of silent clients from a node of version %d: %v", Version, err)
	}
}

func BenchmarkEncodeAndDecode(b *testing.B) {
	whole := sample()
	replication, heartbeat := &Envelope{From: whole.From}, &Envelope{From: whole.From}
	replication.Replicates, replication.Acks, heartbeat.Heartbeat = whole.Replicates, whole.Acks, whole.Heartbeat
	for name, e := range map[string]*Envelope{"replication": replication, "heartbeat": heartbeat} {
		b.Run(name, func(b *testing.B) {
			var encoded []byte
			for b.Loop() {
				encoded = e.Encode(encoded[:0])
				if _, err := Decode(encoded); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
	}
}
