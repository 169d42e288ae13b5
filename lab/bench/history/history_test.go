package history

import (
	"bytes"
	"io"
	"reflect"
	"testing"
	"time"
)

func TestRecordsSurviveRecordingAndMerging(t *testing.T) {
	want := []Record{
		{Op: Detach},
		{
			Op: Write, Kind: Expired, Outcome: NoLease, Role: Silenced, Shard: 1, Topic: Service(2, 3), Reader: 4,
			Due: -5, Sent: 6, Got: Never, Epoch: 7, Offset: 8, Hash: 9, Incarnation: 10, Node: 11, Boot: 12, Bytes: 13,
			TTL: 14, Staleness: 15, Held: 1, Timeout: 2, Members: []uint64{16, 0}, Text: "seventeen",
		},
	}
	var files [2]bytes.Buffer
	for i := range files {
		recorder := NewRecorder(&files[i], NewClock(OriginAt(time.Now())))
		for _, r := range want {
			r.Shard += uint32(10 * i)
			recorder.Lane(i).Add(&r)
		}
		if err := recorder.Close(); err != nil {
			t.Fatal(err)
		}
	}
	whole := files[0].Bytes()

	var got [2][]Record
	last := -Never
	err := Merge([]io.Reader{&files[0], &files[1]}, 1<<20, func(f Frame) error {
		if f.At < last {
			t.Errorf("time went back from %v to %v", last, f.At)
		}
		last = f.At
		return f.Each(func(r *Record) {
			file := r.Shard / 10
			r.Shard %= 10
			got[file] = append(got[file], *r)
		})
	})
	if err != nil || !reflect.DeepEqual(got, [2][]Record{want, want}) {
		t.Errorf("got %+v, %v", got, err)
	}

	for length := range len(whole) {
		if Merge([]io.Reader{bytes.NewReader(whole[:length])}, 1<<20, func(Frame) error { return nil }) == nil {
			t.Fatalf("a history cut to %d of %d bytes passed for whole", length, len(whole))
		}
	}
}

func TestTopics(t *testing.T) {
	service := Service(3, 1<<30)
	if service.GroupIndex() != 3 || service.Index() != 1<<30 {
		t.Errorf("got %v", service)
	}
	for topic, want := range map[Topic]bool{
		service: true, Group(3): true, Everything: true, Group(2): false, Service(3, 0): false, Stream(1 << 30): false,
	} {
		if topic.Contains(service) != want {
			t.Errorf("%v contains %v: want %v", topic, service, want)
		}
	}
}
