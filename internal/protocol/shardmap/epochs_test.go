package shardmap

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// closeMany closes epochs of shard 0, some of them empty, and returns all that there have been.
func closeMany(m *Map, random *rand.Rand, epochs int) (*Map, []Segment) {
	var all []Segment
	for range epochs {
		open, writer := m.Shards[0].Open(), random.IntN(3)
		c := Close{Epoch: open.Epoch, End: open.Start, Reason: Reason(random.IntN(int(FollowerLost) + 1))}
		if open.Epoch > 0 {
			c.End += record.Offset(random.IntN(3) * random.IntN(100_000))
		}
		for i := range Copies {
			c.Replicas = append(c.Replicas, Replica{Node: m.Members[(writer+i)%3].ID, Boot: Boot(1 + open.Epoch/500)})
		}
		m = m.Apply(m.Version+1, m.Term, Command{Closes: []Close{c}})
		all = append(all, m.Shards[0].Open())
	}
	return m, all
}

func foundThree() *Map {
	members := []Member{{ID: 1, Addr: "10.0.0.1:7400"}, {ID: 2, Addr: "10.0.0.2:7400"}, {ID: 3, Addr: "10.0.0.3:7400"}}
	return Found(1, members, 1, Settings{Retention: time.Hour})
}

func TestPackedSegmentsAnswerAsAPlainListDoes(t *testing.T) {
	m, all := closeMany(foundThree(), rand.New(rand.NewPCG(1, 2)), 1000)
	horizon := all[400].Start + 1
	m = m.Apply(m.Version+1, m.Term, Command{Progress: []Progress{{Saved: horizon, Excess: horizon}}})
	m, err := Decode(m.Encode())
	if err != nil {
		t.Fatal(err)
	}
	s := m.Shards[0]
	for i, want := range all[:len(all)-1] {
		span := record.Range{From: want.Start, To: all[i+1].Start}
		if span.To <= max(span.From, horizon) {
			continue
		}
		got, gotSpan, found := s.Segment(want.Epoch)
		if !found || gotSpan != span || got.Writer() != want.Writer() || got.WriterAddr != want.WriterAddr || got.Reason != want.Reason {
			t.Fatalf("epoch %d is %+v at %v, want %+v at %v", want.Epoch, got, gotSpan, want, span)
		}
		for _, offset := range []record.Offset{span.From, span.To - 1} {
			if epoch, located, _ := s.Locate(offset); epoch != want.Epoch || located != span {
				t.Fatalf("offset %d is in epoch %d at %v, want %d at %v", offset, epoch, located, want.Epoch, span)
			}
		}
		if start := s.EndOf(want.Epoch); start != span.To {
			t.Fatalf("what follows epoch %d starts at %d, want %d", want.Epoch, start, span.To)
		}
	}
	if _, _, found := s.Segment(all[10].Epoch); found {
		t.Error("an epoch far below the horizon is still in the map")
	}
}

func TestAClosedEpochTakesAFewBytes(t *testing.T) {
	const epochs = 3400
	before := foundThree()
	m, _ := closeMany(before, rand.New(rand.NewPCG(3, 4)), epochs)
	packed := 0
	for _, b := range m.Shards[0].Past {
		packed += b.Count
	}
	if each := (len(m.Encode()) - len(before.Encode())) / packed; each > 7 {
		t.Errorf("a closed epoch takes %d bytes", each)
	}
	if !slices.Equal(before.Encode(), foundThree().Encode()) {
		t.Error("closing epochs has changed an earlier map")
	}
}

func TestTheMapForgetsTheEpochsThatCheckpointsHave(t *testing.T) {
	m, all := closeMany(foundThree(), rand.New(rand.NewPCG(3, 4)), 3400)
	indexed := all[3000].Start
	m = m.Apply(m.Version+1, m.Term, Command{Progress: []Progress{{Saved: indexed, Indexed: indexed}}})
	if start := m.Shards[0].Start(); start > indexed || start < all[3000-2*blockSegments].Start {
		t.Errorf("with checkpoints at %d, the map's epochs begin at %d", indexed, start)
	}
	indexed = m.Shards[0].Open().Start
	m = m.Apply(m.Version+1, m.Term, Command{Progress: []Progress{{Saved: indexed, Indexed: indexed}}})
	if s := m.Shards[0]; len(s.Past) != 0 || len(s.Segments) != recentSegments {
		t.Errorf("the map still has %d blocks and %d segments", len(s.Past), len(s.Segments))
	}
}

func TestABlockIsDecodedWholeOrRefused(t *testing.T) {
	m, _ := closeMany(foundThree(), rand.New(rand.NewPCG(1, 2)), 2*blockSegments)
	want := m.Shards[0].Past[0]
	data, _ := want.MarshalBinary()
	got := new(Block)
	if err := got.UnmarshalBinary(data); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
	for cut := range len(data) - len(want.Packed) {
		if got.UnmarshalBinary(data[:cut]) == nil {
			t.Errorf("its first %d bytes were taken for a block", cut)
		}
	}
}

func TestAnAbsentHomeKeepsOnlySoManyEpochsInTheMap(t *testing.T) {
	s := &Shard{Homes: []NodeID{1}}
	m := &Map{Members: []Member{{ID: 1}}}
	const epochs = 2 * mostKeptBlocks * blockSegments
	for i := range epochs {
		s.Add(Segment{Epoch: record.Epoch(i), Start: record.Offset(i)}, 0)
		s.ForgetBelow(m.Forgettable(s, record.Offset(i), func(NodeID) record.Offset { return 0 }))
		if isRoomy := i < mostKeptBlocks*blockSegments; isRoomy && s.Start() > 0 || len(s.Past) > mostKeptBlocks {
			t.Fatalf("after %d epochs, the map has %d blocks from offset %d", i, len(s.Past), s.Start())
		}
	}
}
