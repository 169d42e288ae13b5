package shardmap

import (
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
)

func TestEpochsAreRecalledOnlyAsFarAsThreeDisksAgree(t *testing.T) {
	type disk = []record.Stretch
	in := func(epoch record.Epoch, from, to record.Offset) record.Stretch {
		return record.Stretch{Epoch: epoch, Range: record.Range{From: from, To: to}}
	}
	whole, tail := disk{in(1, 0, 4), in(3, 4, 10)}, disk{in(1, 0, 10), in(3, 6, 10)}
	holed, forked := disk{in(1, 0, 10), in(3, 4, 5), in(3, 6, 10)}, disk{in(1, 0, 2), in(2, 2, 7), in(3, 4, 10)}
	for _, test := range []struct {
		name string
		held []disk
		lost record.Ranges
		want disk
	}{
		{"whole", []disk{whole, whole, whole}, nil, whole},
		{"tails past their ends", []disk{whole, whole, {in(1, 0, 7), in(3, 4, 12), in(5, 10, 20)}}, nil, whole},
		{"two copies", []disk{whole, whole, nil}, nil, nil},
		{"a tail that only a fourth disk shows up", []disk{tail, tail, tail, whole}, nil, disk{in(3, 6, 10)}},
		{"a tail in a later epoch's hole", []disk{holed, holed, holed}, nil, disk{in(3, 6, 10)}},
		{"a loss", []disk{whole, whole, whole}, record.Ranges{{From: 2, To: 4}}, whole},
		{"a loss inside an epoch", []disk{holed, holed, holed}, record.Ranges{{From: 5, To: 6}}, whole},
		{"a tail in a hole after a loss", []disk{holed, holed, holed}, record.Ranges{{From: 4, To: 5}}, disk{in(3, 6, 10)}},
		{"another history's records in a loss", []disk{forked, forked, forked}, record.Ranges{{From: 2, To: 4}}, whole},
		{"two copies before a loss", []disk{whole, whole, whole[1:]}, record.Ranges{{From: 2, To: 4}}, disk{in(1, 2, 4), in(3, 4, 10)}},
		{"an epoch that committed nothing", []disk{whole, whole, whole, {in(2, 4, 6), in(4, 10, 11)}}, nil, whole},
	} {
		s := Shard{Epochs: Epochs{Segments: []Segment{{Epoch: 5, Start: 10}}}, Lost: test.lost}
		if got := s.Recallable(test.held, 0); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v, want %v", test.name, got, test.want)
		}
	}
}

func TestEpochsAreRecalledAcrossSkippedOffsets(t *testing.T) {
	skipped := record.Ranges{{From: 4, To: 100}}
	s := Shard{Epochs: Epochs{Segments: []Segment{{Epoch: 9, Start: 110}}}, Lost: skipped, Skipped: skipped}
	first, last := record.Stretch{Epoch: 1, Range: record.Range{To: 4}}, record.Stretch{Epoch: 4, Range: record.Range{From: 100, To: 110}}
	disk := []record.Stretch{first, {Epoch: 2, Range: record.Range{From: 4, To: 6}}, last}
	want := []record.Stretch{first, {Epoch: 3, Range: skipped[0]}, last}
	if got := s.Recallable([][]record.Stretch{disk, disk, disk}, 0); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestNoEpochIsRecalledWhereTwoHistoriesHaveUnsureRecords(t *testing.T) {
	s := Shard{Epochs: Epochs{Segments: []Segment{{Epoch: 20, Start: 110}}}, Unsure: record.Ranges{{From: 2, To: 6}}, Lost: record.Ranges{{From: 6, To: 100}}}
	last := record.Stretch{Epoch: 19, Range: record.Range{From: 100, To: 110}}
	disk := []record.Stretch{{Epoch: 1, Range: record.Range{To: 6}}, last}
	want := []record.Stretch{{Epoch: 1, Range: record.Range{To: 100}}, last}
	if got := s.Recallable([][]record.Stretch{disk, disk, disk}, 0); !slices.Equal(got, want) {
		t.Errorf("with one history, got %v, want %v", got, want)
	}
	disk = append(disk, record.Stretch{Epoch: 2, Range: record.Range{From: 4, To: 9}})
	if got := s.Recallable([][]record.Stretch{disk, disk, disk}, 0); !slices.Equal(got, want[1:]) {
		t.Errorf("with two, got %v, want %v", got, want[1:])
	}
}

func TestASecondRecallTakesNoTailForWhatTheFirstLeftOut(t *testing.T) {
	s := Shard{Epochs: Epochs{Segments: []Segment{{Epoch: 3, Start: 6}}}}
	disk := []record.Stretch{{Epoch: 1, Range: record.Range{To: 10}}, {Epoch: 3, Range: record.Range{From: 4, To: 5}}}
	if got := s.Recallable([][]record.Stretch{disk, disk, disk}, 0); len(got) > 0 {
		t.Errorf("got %v", got)
	}
}
