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
	holed := disk{in(1, 0, 10), in(3, 4, 5), in(3, 6, 10)}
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
		{"a loss", []disk{whole, whole, whole}, record.Ranges{{From: 2, To: 4}}, whole[1:]},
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
