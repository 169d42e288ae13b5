package shardmap

import (
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
)

func stretch(epoch record.Epoch, from, to record.Offset) record.Stretch {
	return record.Stretch{Epoch: epoch, Range: record.Range{From: from, To: to}}
}

func TestAFoundEpochEndsAtTheFirstRecordOfALaterOne(t *testing.T) {
	replicas := []Replica{{Node: 1}, {Node: 2}}
	stale := &Map{
		Members: []Member{{ID: 1}, {ID: 2}},
		Shards:  []*Shard{{Epochs: Epochs{Segments: []Segment{{Epoch: 5, Start: 10, Replicas: replicas}}}}},
	}
	m := stale.Recover(Recovery{}).WithFound([][]record.Stretch{{
		stretch(9, 30, 33), stretch(9, 35, 40), // Damage has left a gap.
		stretch(8, 31, 36),                     // A close dropped all of these.
		stretch(6, 15, 20), stretch(6, 18, 25), // Nothing is left from there to epoch 9.
		stretch(5, 10, 17), stretch(4, 0, 12),
	}})
	m = m.Apply(m.Version+1, m.Term, Command{Closes: []Close{{Epoch: 5, End: 17, Sure: 12, Replicas: replicas}}})

	s := m.Shards[0]
	for offset, want := range map[record.Offset]record.Epoch{14: 5, 15: 6, 24: 6, 30: 9, 39: 9} {
		if epoch, _, _ := s.Locate(offset); epoch != want {
			t.Errorf("offset %d is in epoch %d, want %d", offset, epoch, want)
		}
	}
	unsure := record.Ranges{{From: 12, To: 25}, {From: 30, To: 33}, {From: 35, To: 40}}
	lost := record.Ranges{{From: 25, To: 30}, {From: 33, To: 35}, {From: 40, To: s.Open().Start}}
	if !slices.Equal(s.Unsure, unsure) || !slices.Equal(s.Lost, lost) || s.Found != nil {
		t.Errorf("%v is unsure, %v is lost, and %v is left over", s.Unsure, s.Lost, s.Found)
	}
}

func TestACheckpointMakesForgottenEpochsSure(t *testing.T) {
	replicas := []Replica{{Node: 1}, {Node: 2}}
	stale := &Map{
		Members: []Member{{ID: 1}, {ID: 2}},
		Shards:  []*Shard{{Epochs: Epochs{Segments: []Segment{{Epoch: 5, Start: 10, Replicas: replicas}}}}},
	}
	m := stale.Recover(Recovery{}).WithFound([][]record.Stretch{{stretch(5, 10, 17), stretch(6, 15, 19), stretch(7, 16, 25)}})
	applied := []record.Stretch{stretch(5, 10, 15), stretch(7, 15, 22)}
	m = m.Apply(m.Version+1, m.Term, Command{Closes: []Close{{Epoch: 5, End: 22, Sure: 12, Replicas: replicas, Checkpointed: applied}}})

	s := m.Shards[0]
	for offset, want := range map[record.Offset]record.Epoch{14: 5, 15: 7, 24: 7} {
		if epoch, _, _ := s.Locate(offset); epoch != want {
			t.Errorf("offset %d is in epoch %d, want %d", offset, epoch, want)
		}
	}
	if !slices.Equal(s.Unsure, record.Ranges{{From: 22, To: 25}}) || s.Lost[0].From != 25 || s.Branches[0].From != 22 {
		t.Errorf("%v is unsure, %v is lost, and the history parts at %v", s.Unsure, s.Lost, s.Branches)
	}
}
