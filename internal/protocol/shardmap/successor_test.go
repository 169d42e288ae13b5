package shardmap

import "testing"

func TestTheSuccessorIsTheFirstHomeAmongTheFollowers(t *testing.T) {
	for _, test := range []struct {
		name     string
		replicas []NodeID
		want     NodeID
	}{
		{"the first home writes", []NodeID{1, 3, 2}, 2},
		{"the first home follows", []NodeID{2, 3, 1}, 1},
		{"a stand-in comes last", []NodeID{1, 4, 3}, 3},
		{"a former member is passed over", []NodeID{1, 9, 4}, 4},
		{"epoch 0", nil, 0},
	} {
		var open Segment
		for _, id := range test.replicas {
			open.Replicas = append(open.Replicas, Replica{Node: id, Boot: 1})
		}
		m := &Map{
			Members: []Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}},
			Shards:  []*Shard{{Epochs: Epochs{Segments: []Segment{open}}, Homes: []NodeID{1, 2, 3}}},
		}
		if got := m.Successor(0); got != test.want {
			t.Errorf("%s: the successor is %d, want %d", test.name, got, test.want)
		}
	}
}
