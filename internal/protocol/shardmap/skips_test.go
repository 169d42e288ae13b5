package shardmap

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

func foundSkipping() *Map { return foundThree().atLeast(api.ClusterVersion4) }

func TestPackedSkipsAnswerAsAPlainListDoes(t *testing.T) {
	m, all := closeMany(foundSkipping(), rand.New(rand.NewPCG(1, 2)), 1000)
	m, err := Decode(m.Encode())
	if err != nil {
		t.Fatal(err)
	}
	s := m.Shards[0]
	var skips record.Ranges
	for i, next := range all[1:] {
		if next.Skipped != EpochSkip {
			t.Fatalf("epoch %d follows a skip of %d", next.Epoch, next.Skipped)
		}
		skips = skips.Add(next.Skip())
		if span := (record.Range{From: all[i].Start, To: next.PreviousEnd()}); span.From < span.To {
			if _, got, _ := s.Segment(all[i].Epoch); got != span || s.EndOf(all[i].Epoch) != span.To {
				t.Fatalf("epoch %d is at %v, want %v", all[i].Epoch, got, span)
			}
		}
	}
	if got := s.Skips(record.Range{To: NoEnd}); !slices.Equal(got, skips) || len(s.Lost)+len(s.Skipped)+len(s.Leaps) > 0 {
		t.Fatalf("the skips are %v, want %v, and in no list", got, skips)
	}
	for _, skip := range skips {
		for _, offset := range []record.Offset{skip.From, skip.From + 1, skip.To - 1} {
			if past, before := s.PastVoid(offset), s.BeforeSkips(offset+1); past != skip.To || before != skip.From {
				t.Fatalf("offset %d is skipped from %d to %d, want %v", offset, before, past, skip)
			}
		}
	}
}

func TestTheMapForgetsSkipsWithTheirEpochs(t *testing.T) {
	sizeAfter := func(epochs int) int {
		m, _ := closeMany(foundSkipping(), rand.New(rand.NewPCG(3, 4)), epochs)
		indexed := m.Shards[0].Open().Start
		return len(m.Apply(m.Version+1, m.Term, Command{Progress: []Progress{{Saved: indexed, Indexed: indexed}}}).Encode())
	}
	const longerNumbers = 32
	if few, many := sizeAfter(30), sizeAfter(3000); many > few+longerNumbers {
		t.Errorf("the map has grown from %d to %d bytes", few, many)
	}
}

func TestAHandoverAndATakeoverOpenThePlannedEpochAtOneOffset(t *testing.T) {
	for name, before := range map[string]*Map{"planned before the upgrade": foundThree(), "after it": foundSkipping()} {
		m, _ := closeMany(before, rand.New(rand.NewPCG(1, 2)), 2)
		open := m.Shards[0].Open()
		m = m.Apply(m.Version+1, m.Term, Command{Plans: []Plan{{Epoch: open.Epoch, Replicas: open.Replicas}}})
		handover := Handover{Next: m.Shards[0].PlannedFrom(open.Start + 7)}
		m = m.atLeast(api.ClusterVersion4)
		for _, c := range []Close{handover.Close(), {Epoch: open.Epoch, End: open.Start + 7, Replicas: open.Replicas}} {
			s := m.Apply(m.Version+1, m.Term, Command{Closes: []Close{c}}).Shards[0]
			if s.Open().Start != handover.Next.Start || s.EndOf(open.Epoch) != open.Start+7 {
				t.Errorf("%s: the handover began %+v, and the map has %+v", name, handover.Next, s.Open())
			}
		}
	}
}

func TestAFloorJustAboveTheEndIsFollowedByASkip(t *testing.T) {
	m, _ := closeMany(foundSkipping(), rand.New(rand.NewPCG(1, 2)), 1)
	open := m.Shards[0].Open()
	m = m.Apply(m.Version+1, m.Term, Command{Floor: 10})
	next := m.Apply(m.Version+1, m.Term, Command{Closes: []Close{{Epoch: open.Epoch, End: 7, Replicas: open.Replicas}}}).Shards[0].Open()
	if end := EndBefore(open.Epoch, next.Epoch, next.Start); end < 7 {
		t.Errorf("by the start of %+v, the epoch before ended at %d", next, end)
	}
}

func recoverStale(version api.ClusterVersion, c Close, held ...record.Stretch) *Shard {
	c.Epoch, c.Replicas = 5, []Replica{{Node: 1}, {Node: 2}}
	stale := &Map{
		Members: []Member{{ID: 1}, {ID: 2}}, Settings: Settings{Version: version},
		Shards: []*Shard{{Epochs: Epochs{Segments: []Segment{{Epoch: 5, Start: 10, Replicas: c.Replicas}}}}},
	}
	m := stale.Recover(Recovery{}).WithFound([][]record.Stretch{held}).atLeast(api.ClusterVersion4)
	return m.Apply(m.Version+1, m.Term, Command{Closes: []Close{c}}).Shards[0]
}

func TestARecoveryTellsSkipsFromLostRecords(t *testing.T) {
	const k = EpochSkip
	s := recoverStale(api.ClusterVersion4, Close{End: 17, Sure: 12},
		stretch(5, 10, 17),         // It ended at 15.
		stretch(6, 15+k, 19+k),     // A close dropped all of these.
		stretch(7, 15+2*k, 20+2*k), // The next three are lost.
		stretch(8, 23+3*k, 30+3*k))
	if s.EndOf(5) != 15 || s.SegmentAt(15+k).Epoch != 7 {
		t.Errorf("the segments are %+v", s.Segments)
	}
	unsure := record.Ranges{{From: 12, To: 20 + 2*k}, {From: 23 + 3*k, To: 30 + 3*k}}
	lost := record.Ranges{{From: 20 + 2*k, To: 23 + 3*k}, {From: 30 + 3*k, To: s.Open().Start}}
	if !slices.Equal(s.Unsure, unsure) || !slices.Equal(s.Lost, lost) {
		t.Errorf("%v is unsure, and %v is lost", s.Unsure, s.Lost)
	}
}

func TestARecoveryCutsNoSkipFromEpochsThatHadNone(t *testing.T) {
	s := recoverStale(api.ClusterVersionCertain, Close{End: 2 * EpochSkip, Sure: 12}, stretch(5, 10, 2*EpochSkip), stretch(6, 2*EpochSkip, 2*EpochSkip+5))
	if end := s.EndOf(5); end != 2*EpochSkip {
		t.Errorf("the epoch ends at %d", end)
	}
}

func TestACheckpointJustAfterASkipAddsNothingUnsure(t *testing.T) {
	const start = 15 + EpochSkip
	applied := []record.Stretch{stretch(5, 10, 15), stretch(6, start, start)}
	s := recoverStale(api.ClusterVersion4, Close{End: start, Sure: 12, Checkpointed: applied}, stretch(5, 10, 17))
	if s.EndOf(5) != 15 || len(s.Unsure) > 0 || s.Lost[0].From != start {
		t.Errorf("the epoch ends at %d, %v is unsure, and %v is lost", s.EndOf(5), s.Unsure, s.Lost)
	}
}

func TestTheDisksTellForgottenSkips(t *testing.T) {
	const k = EpochSkip
	recallable := func(lastOfFirst record.Offset) *Shard {
		whole := []record.Stretch{stretch(2, k, k+4), stretch(4, 3*k+5, 3*k+9)}
		held := [][]record.Stretch{
			append(slices.Clone(whole), stretch(2, k+4, k+7), stretch(3, 2*k+5, 2*k+6)), // With two deposed writers' tails.
			append(slices.Clone(whole), stretch(2, k+4, k+5)),
			append(slices.Clone(whole), stretch(2, k, lastOfFirst+1)),
		}
		m := &Map{Shards: []*Shard{{Epochs: Epochs{Segments: []Segment{{Epoch: 5, Start: 4*k + 9, Skipped: k}}}}}}
		m.recall(Recall{Epochs: m.Shards[0].Recallable(held, 0)})
		return m.Shards[0]
	}
	want := record.Ranges{{To: k}, {From: k + 5, To: 3*k + 5}, {From: 3*k + 9, To: 4*k + 9}}
	if s := recallable(k + 4); s.Start() != 0 || !slices.Equal(s.Skips(record.Range{To: NoEnd}), want) {
		t.Errorf("the map begins at %d, and skips %v", s.Start(), s.Skips(record.Range{To: NoEnd}))
	}
	if s := recallable(k + 3); s.Start() != 3*k+5 {
		t.Errorf("though a record is on too few disks, the map begins at %d", s.Start())
	}
}

// A recovery that heard the writer may have kept more, and old disks may have forgotten its close.
func TestTheSkipOfAnAgreedTakeoverIsALeapIfTheDisksMayBeOld(t *testing.T) {
	for _, leapTo := range []record.Offset{0, 1 << 40} {
		m, _ := closeMany(foundSkipping(), rand.New(rand.NewPCG(1, 2)), 1)
		open := m.Shards[0].Open()
		m = m.Apply(m.Version+1, m.Term, Command{Closes: []Close{{Epoch: open.Epoch, End: 7, Replicas: open.Replicas[1:], Agreed: true, LeapTo: leapTo}}})
		_, diverges := m.Diverges(0, 0, 8)
		if halfway := m.Shards[0].IsHalfwayThroughLeap(); diverges != (leapTo != 0) || halfway != diverges {
			t.Errorf("with a leap to %d, a cursor in the skip diverges: %t, and the epoch is sealed: %t", leapTo, diverges, halfway)
		}
	}
}
